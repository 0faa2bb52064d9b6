package routing

import (
	"cmp"
	"testing"
	"time"
)

func (n *testNetwork) chooseJoinTarget() Edge {
	return cmp.Or(n.routers["0"].ChooseForJoin("b", nil, 0).Hop, &Hop{}).Edge
}

func (n *testNetwork) startCheckAfter(duration time.Duration) Edge {
	n.advanceTime(duration)
	edge, _ := n.routers["0"].StartAdmissionCheck(n.now)
	return edge
}

// newNetworkWithPendingCheck returns a network in which edge 0 has started a second admission check of edge 1, after a failed one.
func newNetworkWithPendingCheck(t *testing.T) *testNetwork {
	n := newTestNetwork(newHealthyLoad(50, 60), "a", "b")
	requireEdge(t, n.startCheckAfter(time.Minute), "")
	requireEdge(t, n.chooseJoinTarget(), "1")
	requireEdge(t, n.startCheckAfter(admissionTimeout), "")
	requireEdge(t, n.startCheckAfter(ExchangeInterval), "1")
	n.routers["0"].RecordAdmissionCheck(n.edges[1], true)
	requireEdge(t, n.chooseJoinTarget(), "1")
	requireEdge(t, n.startCheckAfter(reportDelay), "1")
	return n
}

func TestJoinsAvoidAnUnresponsiveEdgeUntilACheckSucceeds(t *testing.T) {
	n := newNetworkWithPendingCheck(t)
	for _, interval := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second, 16 * time.Second, 16 * time.Second} {
		n.routers["0"].RecordAdmissionCheck(n.edges[1], true)
		requireEdge(t, n.startCheckAfter(interval-ExchangeInterval), "")
		requireEdge(t, n.startCheckAfter(ExchangeInterval), "1")
		requireEdge(t, n.chooseJoinTarget(), "0")
	}
	n.routers["0"].RecordAdmissionCheck(n.edges[1], false)
	requireEdge(t, n.startCheckAfter(time.Minute), "")
	requireEdge(t, n.chooseJoinTarget(), "1")
}

func TestReportedAdmissionOverridesAnAdmissionCheck(t *testing.T) {
	n := newNetworkWithPendingCheck(t)
	n.setLoad(newHealthyLoad(49, 59), "1")
	n.routers["0"].RecordAdmissionCheck(n.edges[1], true)
	requireEdge(t, n.chooseJoinTarget(), "1")
}

func TestUnresponsiveEdgeGetsJoinsIfNoOtherHasRoom(t *testing.T) {
	n := newNetworkWithPendingCheck(t)
	n.routers["0"].RecordAdmissionCheck(n.edges[1], true)
	n.setLoad(newHealthyLoad(0, 10), "0")
	requireEdge(t, n.chooseJoinTarget(), "1")
}

func TestEdgeIsStarvedOnlyWhileItAdmitsNobody(t *testing.T) {
	router, now := newTestNetwork(newHealthyLoad(5, 10), "a").routers["0"], testStart.Add(admissionTimeout)
	router.RecordDeferredJoin(testStart)
	if router.RecordDeferredJoin(now); !router.IsStarved(now) {
		t.Error("expected IsStarved after deferrals for admissionTimeout")
	}
	router.RecordAdmittedJoin()
	if router.RecordDeferredJoin(now); router.IsStarved(now) {
		t.Error("expected an admission to reset IsStarved")
	}
}
