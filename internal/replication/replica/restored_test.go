package replica

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
)

func TestGrantIsRestoredUnlessANodeHasRunThroughout(t *testing.T) {
	for name, test := range map[string]struct {
		hasPeerRun, hasOwnRelay, hasPeerRelay, expected bool
	}{
		"the whole cluster restarted":         {expected: true},
		"a relay started between the origins": {hasOwnRelay: true, expected: true},
		"a relay kept running":                {hasOwnRelay: true, hasPeerRelay: true},
		"the peer kept running":               {hasPeerRun: true},
	} {
		r, other := newRestartedReplica(), newRestartedReplica()
		r.recoverFrom(other)
		if other.recoverFrom(r); test.hasPeerRun {
			other.uploadSegment(replicationtest.SealSegment(epochA, 101))
			other.ObservePublisher(epochA.Publisher, nil, nil, other.now)
		}
		for observer, hasRelay := range map[*testReplica]bool{r: test.hasOwnRelay, other: test.hasPeerRelay} {
			if hasRelay {
				inventory := replication.Inventory{HeldDuration: time.Hour}
				inventory.AddEntry("720p", replication.DescribeSegment(replicationtest.SealSegment(epochA, 100)))
				observer.ObserveInventory(Neighbor{Name: "shield"}, "final", inventory, 0, observer.now)
			}
		}
		claim := replication.Claim{Epoch: epochB, IsForced: true}
		r.ConcludeClaim("final", claim, []replication.ClaimResponse{other.AcceptClaim("final", claim, other.now)}, false, r.now)
		if grant := r.BuildGrant("final", claim, r.now); grant.Refusal != "" || grant.IsRestored != test.expected {
			t.Errorf("%s: got the refusal %q and IsRestored %t, expected a grant with %t", name, grant.Refusal, grant.IsRestored, test.expected)
		}
	}
}
