package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
)

func TestGrantSkipsOnlyIfARelayAnswersAndTheClaimantAcceptsIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ hasEdge, acceptsSkips, expectsSkip bool }{
		"one failed node per tier": {true, true, true}, "isolated origin": {false, true, false}, "publisher of the earlier release": {true, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			target, _ := f.startOriginAboveEdge(f.signSegment("publisher", writerEpoch, 10))
			// The origin's own address fails the handshake for every other name.
			describeFailed := func(name string, isOrigin bool, tierCount int) Neighbor {
				return Neighbor{replica.Neighbor{Name: name, IsOrigin: isOrigin}, tierCount, target.address, f.bundles[target.name].ClientTLS(name)}
			}
			neighbors := []Neighbor{describeFailed("origin-2", true, 0), describeFailed("shield", false, 0), describeFailed("edge-2", false, 1)}
			if test.hasEdge {
				neighbors = append(neighbors, target.listNeighbors(1)[0].Neighbor)
			}
			target.SetNeighbors(neighbors)
			target.update(func(now time.Time) { target.replica.ObservePublisher(writerEpoch.Publisher, nil, nil, now) })
			grant := target.decideClaim(t.Context(), "final", replication.Claim{Epoch: standbyEpoch, IsForced: true, AcceptsSkips: test.acceptsSkips})
			if grant.Refusal != "" || (grant.Skipped != nil) != test.expectsSkip {
				t.Errorf("got the refusal %q and the skip %+v, expected a skip: %t", grant.Refusal, grant.Skipped, test.expectsSkip)
			}
		})
	}
}
