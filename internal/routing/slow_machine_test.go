package routing

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestSlowMachineOfASmallNetworkMovesSessionsAtOnce(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(50, 60), "a", "a", "a", "a", "b", "b", "b", "b")
	n.repeatLoad(time.Second, newSlowLoad(-1, 0), "0", "1", "2")
	var violation error
	if _, hasMoved := n.routers["0"].MoveExcess(newTestSession(1, "0", "1", "a"), true, n.now); !hasMoved {
		violation = errors.New("expected a move, because most of the network is on time")
	}
	testutil.ExpectFailure(t, "K18", violation)
}
