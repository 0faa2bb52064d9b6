package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

// A survey that included the peer would await its timeout, descend to the edges, and skip MSNs for the one that has failed.
func TestShieldsCoverTheTreeWithoutThePeerOrigin(t *testing.T) {
	t.Parallel()
	const heldMSN = 10
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	f.setTiers(target, []uint64{heldMSN, heldMSN}, []uint64{heldMSN, 0})
	time.Sleep(time.Second) // A shield's uptime must exceed the age of the upload when its answer is evaluated.
	target.update(func(now time.Time) {
		target.replica.AcceptUpload(replication.UploadHeader{Epoch: writerEpoch}, f.sealSegment(writerEpoch, heldMSN, "body"), now)
		target.replica.ObservePublisher(writerEpoch.Publisher, nil, nil, now)
	})
	grant := target.decideClaim(t.Context(), "final", replication.Claim{Epoch: standbyEpoch, IsForced: true, AcceptsSkips: true})
	if grant.Refusal != "" || grant.Skipped != nil {
		t.Errorf("got the refusal %q and the skip %+v, expected neither", grant.Refusal, grant.Skipped)
	}
}
