package origin

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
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
	f.waitUntil("the stream is granted once the writer's reports have stopped", func() bool {
		return target.decideClaim(t.Context(), "final", claim).Refusal == ""
	})
}
