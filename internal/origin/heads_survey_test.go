package origin

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestSurveyDialsFewNodesOfALargeTierAndAwaitsNoneTwice(t *testing.T) {
	t.Parallel()
	const edgeCount = 10 * maxDirectCount
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	hung, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.Must(t, err)
	t.Cleanup(func() { hung.Close() })
	var dialCount atomic.Int64
	go func() {
		for conn, err := hung.Accept(); err == nil; conn, err = hung.Accept() {
			dialCount.Add(1)
			defer conn.Close()
		}
	}()
	buildNeighbor := func(name string, tierIndex int) Neighbor {
		return Neighbor{replica.Neighbor{Name: name}, tierIndex, hung.Addr().String(), f.bundles[target.name].ClientTLS(name)}
	}
	neighbors := []Neighbor{buildNeighbor("shield", 0)}
	for index := range edgeCount {
		neighbors = append(neighbors, buildNeighbor(fmt.Sprint("edge-", index), 1))
	}
	target.SetNeighbors(neighbors)

	tiers := target.surveyHeads(t.Context(), "final", nil, func([]replica.TierHeads) bool { return false })
	if tiers[1].UnreachableCount != edgeCount || dialCount.Load() > 1+maxDirectCount {
		t.Errorf("expected %d unreachable edges after at most %d dials, got %d after %d", edgeCount, 1+maxDirectCount, tiers[1].UnreachableCount, dialCount.Load())
	}
	target.surveyHeads(t.Context(), "final", nil, func(tiers []replica.TierHeads) bool {
		t.Errorf("expected no wait in the second survey, got one for %d shields and %d edges", tiers[0].AwaitedCount, tiers[1].AwaitedCount)
		return true
	})
}
