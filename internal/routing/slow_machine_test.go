package routing

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestSlowMachineOfASmallNetworkMovesSessionsAtOnce(t *testing.T) {
	for _, hostSize := range []int{1, 3, 8} {
		n := newTestNetwork(newHealthyLoad(50, 60), "a", "a", "a", "a", "b", "b", "b", "b")
		for index := range hostSize {
			n.edges[index].Host = "0"
		}
		n.applyEdges()
		n.repeatLoad(time.Second, newHealthyLoad(50, 60), "0", "1", "2", "3", "4", "5", "6", "7")
		n.repeatLoad(time.Second, newSlowLoad(-1, 0), "0", "1", "2")
		_, hasMoved := n.routers["0"].MoveExcess(newTestSession(1, "0", "1", "a"), true, n.now)
		var violation error
		if !hasMoved {
			violation = errors.New("expected a move, because most of the network is on time")
		}
		if hostSize == 1 {
			testutil.ExpectFailure(t, "K18", violation)
		} else if hasMoved != (hostSize == 3) {
			t.Errorf("%d edges on the first machine: expected a move only if another machine exists, got %t", hostSize, hasMoved)
		}
	}
}
