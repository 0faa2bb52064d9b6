package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

func TestSurveyReachesADistantNodeWithoutAConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	target, store := f.startOriginAboveEdge(f.signSegment("publisher", writerEpoch, 10))
	store.Insert(f.signSegment("publisher", writerEpoch, 11))
	// The TLS handshake and the request take 700 ms together, like a TCP handshake and both with a round trip of 233 ms.
	edge := target.listNeighbors(1)[0].Neighbor
	edge.Address = networktest.Proxy{
		Target: edge.Address, QueueLength: 64, GetResponseCondition: func() networktest.Condition { return networktest.Condition{Delay: 350 * time.Millisecond} },
	}.Start(t)
	target.SetNeighbors([]Neighbor{target.listNeighbors(0)[0].Neighbor, edge})
	if actual := f.forceGrant(target).Inventory.Earlier.MSN; actual != 11 {
		t.Errorf("the grant continues after MSN %d, expected 11", actual)
	}
}
