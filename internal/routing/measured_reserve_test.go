package routing

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/testutil"
)

const testByteRate = 500_000

// describeLinkReserve returns the reserve of an edge whose link could take over viewerCount viewers of testByteRate, with the slack of a measurement.
func describeLinkReserve(viewerCount float64) admission.Resources {
	return admission.Resources{ViewerCount: math.Inf(1), ByteRate: 1.25 * viewerCount * testByteRate, WorkRate: math.Inf(1)}
}

// newUnequalNetwork returns the edge "0" with 30 viewers of testByteRate and room for 110 more, beside others that report load and reserve.
func newUnequalNetwork(load Load, reserve admission.Resources, hasMeasuredSize bool, zones ...string) *testNetwork {
	n := newTestNetwork(load, zones...)
	var otherNames []string
	for index := range n.edges {
		if n.edges[index].HasMeasuredSize = hasMeasuredSize; index > 0 {
			otherNames = append(otherNames, n.edges[index].Name)
			n.table.SetOwnReserve(n.edges[index].Name, reserve, n.now)
		}
	}
	n.applyEdges()
	n.routers["0"].SetViewerDemand(admission.Resources{ViewerCount: 1, ByteRate: testByteRate, WorkRate: testByteRate})
	n.setLoad(Load{Viewers: 30, JoinRoom: 110, SessionRoom: 250, IsHealthy: true}, "0")
	n.repeatLoad(time.Second, load, otherNames...)
	return n
}

func TestLargeEdgeAdmitsOnlyWhatTheOthersCanTakeOver(t *testing.T) {
	load, reserve := Load{Viewers: 15, JoinRoom: 25, SessionRoom: 65, IsHealthy: true}, describeLinkReserve(40)
	for name, test := range map[string]struct {
		network      *testNetwork
		expectedRoom int
	}{
		"SameZone":        {newUnequalNetwork(load, reserve, true, "a", "a"), 20},
		"OtherZone":       {newUnequalNetwork(load, reserve, true, "a", "b"), 20},
		"Exceeded":        {newUnequalNetwork(load, describeLinkReserve(20), true, "a", "a"), 0},
		"Equal":           {newUnequalNetwork(load, describeLinkReserve(140), true, "a", "a"), 110},
		"Configured":      {newUnequalNetwork(load, reserve, false, "a", "a"), 110},
		"Failed":          {newUnequalNetwork(Load{}, reserve, true, "a", "a"), 110},
		"OnlyOneHasLimit": {newUnequalNetwork(load, admission.Resources{ViewerCount: 40, ByteRate: math.Inf(1), WorkRate: math.Inf(1)}, true, "a", "a"), 10},
		"PreviousRelease": {newUnequalNetwork(load, admission.Resources{}, true, "a", "a"), 110},
	} {
		router := test.network.routers["0"]
		if actual := router.GetOwnLoad().JoinRoom; actual != test.expectedRoom || router.IsRestoringReserve() != (actual == 0) {
			t.Errorf("%s: expected room for %d joins and refusals only without any, got %d and %t", name, test.expectedRoom, actual, router.IsRestoringReserve())
		}
	}
}

func TestLargeEdgeAdmitsOnlyWhatAnotherZoneCanTakeOver(t *testing.T) {
	n := newUnequalNetwork(Load{Viewers: 15, JoinRoom: 5, SessionRoom: 25, IsHealthy: true}, describeLinkReserve(20), true, "a", "b", "b")
	if limit := n.routers["0"].GetOwnLoad().GetJoinLimit(); limit != 50 {
		t.Errorf("expected a join limit of 50, got %d", limit)
	}
}

// An edge with under ten viewers and no limit reports an infinite reserve, even if its link is for 20 viewers.
func TestLargeEdgeAdmitsOnlyWhatAnIdleEdgeCanTakeOver(t *testing.T) {
	reserve := admission.NewController(admission.Limits{IsMeasured: true, ReserveRatio: 1}).GetReserve()
	n := newUnequalNetwork(Load{JoinRoom: minAssumedRoom, SessionRoom: minAssumedRoom, IsHealthy: true}, reserve, true, "a", "a")
	var violation error
	if limit := n.routers["0"].GetOwnLoad().GetJoinLimit(); limit == 140 {
		violation = fmt.Errorf("expected a join limit that depends on the idle edge, got the edge's own, %d", limit)
	}
	testutil.ExpectFailure(t, "N168", violation)
}

func TestReserveTravelsWithTheURL(t *testing.T) {
	n := newUnequalNetwork(Load{IsHealthy: true}, describeLinkReserve(40), true, "a", "b")
	for _, expectedCount := range []float64{40, 80} {
		n.table.SetOwnReserve("1", describeLinkReserve(expectedCount), n.now)
		n.table.SetOwnReserve("1", describeLinkReserve(expectedCount+1), n.now) // This change is too small to report.
		view := n.table.getView(n.now)
		if running, _ := view.FindMember(hashEdgeName("1")); view.getReserve(hashEdgeName("1")) != describeLinkReserve(expectedCount) || running.URL != "1" {
			t.Errorf("expected the URL 1 and a reserve for %v viewers, got %+v", expectedCount, running)
		}
	}
}
