package routing

import (
	"testing"
	"time"

	"fmt"
	"github.com/segrelay/segrelay/internal/testutil"
)

// newUnequalNetwork returns the edge "0" with 30 viewers and room for 110 more, beside one that reports small.
func newUnequalNetwork(small Load, hasMeasuredSize bool, zones ...string) *testNetwork {
	n := newTestNetwork(small, zones...)
	for index := range n.edges {
		n.edges[index].HasMeasuredSize = hasMeasuredSize
	}
	n.applyEdges()
	n.setLoad(Load{Viewers: 30, JoinRoom: 110, SessionRoom: 250, IsHealthy: true}, "0")
	n.repeatLoad(time.Second, small, "1")
	return n
}

func TestLargeEdgeAdmitsOnlyWhatTheOthersCanTakeOver(t *testing.T) {
	measured := Load{Viewers: 15, JoinRoom: 25, SessionRoom: 65, IsHealthy: true}
	for name, test := range map[string]struct {
		network      *testNetwork
		expectedRoom int
	}{
		"SameZone":   {newUnequalNetwork(measured, true, "a", "a"), 20},
		"OtherZone":  {newUnequalNetwork(measured, true, "a", "b"), 20},
		"Exceeded":   {newUnequalNetwork(Load{Viewers: 15, JoinRoom: 5, SessionRoom: 25, IsHealthy: true}, true, "a", "a"), 0},
		"Equal":      {newUnequalNetwork(Load{Viewers: 15, JoinRoom: 125, SessionRoom: 265, IsHealthy: true}, true, "a", "a"), 110},
		"Configured": {newUnequalNetwork(measured, false, "a", "a"), 110},
		"Failed":     {newUnequalNetwork(Load{}, true, "a", "a"), 110},
	} {
		router := test.network.routers["0"]
		if actual := router.GetOwnLoad().JoinRoom; actual != test.expectedRoom || router.IsRestoringReserve() != (actual == 0) {
			t.Errorf("%s: expected room for %d joins and refusals only without any, got %d and %t", name, test.expectedRoom, actual, router.IsRestoringReserve())
		}
	}
}

// A zone's summary does not tell whether each of its edges has measured itself.
func TestLargeEdgeAdmitsOnlyWhatAnotherZoneCanTakeOver(t *testing.T) {
	small := Load{Viewers: 15, JoinRoom: 5, SessionRoom: 25, IsHealthy: true}
	n := newUnequalNetwork(small, true, "a", "b", "b")
	n.repeatLoad(time.Second, small, "1", "2")
	var violation error
	if limit := n.routers["0"].GetOwnLoad().getJoinLimit(); limit > 50 {
		violation = fmt.Errorf("expected a join limit of at most 50, got %d", limit)
	}
	testutil.ExpectFailure(t, "N168", violation)
}
