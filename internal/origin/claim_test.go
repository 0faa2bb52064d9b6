package origin

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

var writerEpoch, standbyEpoch = segment.Epoch{Counter: 1, Publisher: "writer"}, segment.Epoch{Counter: 2, Publisher: "standby"}

// expireLease uploads one segment of writerEpoch, after uploadedAt, and waits until its lease of 2 s has ended.
func (f *fixture) expireLease(target testOrigin) (uploadedAt time.Time) {
	uploadedAt = time.Now()
	target.update(func(now time.Time) {
		target.replica.AcceptUpload(replication.UploadHeader{Epoch: writerEpoch}, f.sealSegment(writerEpoch, 10, "body"), now)
	})
	f.waitUntil("the lease has ended", func() (hasEnded bool) {
		target.update(func(now time.Time) {
			hasEnded = target.replica.CheckClaim("final", replication.Claim{Epoch: standbyEpoch}, now).Refusal == ""
		})
		return hasEnded
	})
	return uploadedAt
}

func TestDelayOfAClaimDoesNotCountAgainstTheWriter(t *testing.T) {
	const clockOffset, delay = 5 * time.Minute, time.Second
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	target.update(func(now time.Time) { target.clocks.addSample(standbyEpoch.Publisher, now.Add(clockOffset), now) })
	uploadedAt := f.expireLease(target)
	f.waitUntil("the stream is granted", func() bool {
		return target.decideClaim(t.Context(), "final", replication.Claim{Epoch: standbyEpoch, SentAt: time.Now().Add(clockOffset - delay)}).Refusal == ""
	})
	if actual, expected := time.Since(uploadedAt), 2*time.Second+delay; actual < expected {
		t.Errorf("granted %v after the last upload, expected at least %v", actual, expected)
	}
}

func TestOriginThatNobodyAnswersKeepsARunningWriter(t *testing.T) {
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	// The origin's own address fails the handshake for the name "shield".
	target.SetNeighbors([]Neighbor{{Neighbor: replica.Neighbor{Name: "shield"}, Address: target.address, TLS: f.bundles[target.name].ClientTLS("shield")}})
	f.expireLease(target)
	target.update(func(now time.Time) { target.replica.ObservePublisher(writerEpoch.Publisher, nil, nil, now) })
	claim := replication.Claim{Epoch: standbyEpoch}
	if refusal := target.decideClaim(t.Context(), "final", claim).Refusal; !strings.Contains(refusal, "the writer") {
		t.Fatalf("expected a refusal while the writer reports, got %q", refusal)
	}
	// The writer's reports cross the same slow link, so their absence shows nothing.
	time.Sleep(2 * time.Second)
	if refusal := target.decideClaim(t.Context(), "final", claim).Refusal; !strings.Contains(refusal, "no other node has answered") {
		t.Fatalf("expected a refusal after the writer's reports have stopped, got %q", refusal)
	}
	shield, err := peer.Listen(peer.ServerOptions{Address: "127.0.0.1:0", TLS: f.bundles["shield"].ServerTLS(), Store: cache.NewStore(target.options.Store.Limits()), Logger: discardLogger})
	testutil.Must(t, err)
	t.Cleanup(shield.Close)
	shield.Start(target)
	target.SetNeighbors([]Neighbor{{Neighbor: replica.Neighbor{Name: "shield"}, Address: shield.Addr().String(), TLS: f.bundles[target.name].ClientTLS("shield")}})
	if refusal := target.decideClaim(t.Context(), "final", claim).Refusal; refusal != "" {
		t.Errorf("expected a grant as soon as a relay answers, got %q", refusal)
	}
}
