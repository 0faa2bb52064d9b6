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

// newNetworkWithPendingCheck returns a network in which edge 0 has started an admission check of edge 1.
func newNetworkWithPendingCheck(t *testing.T) *testNetwork {
	n := newTestNetwork(newHealthyLoad(50, 60), "a", "b")
	requireEdge(t, n.startCheckAfter(time.Minute), "")
	requireEdge(t, n.chooseJoinTarget(), "1")
	requireEdge(t, n.startCheckAfter(admissionTimeout), "")
	requireEdge(t, n.startCheckAfter(ExchangeInterval), "1")
	return n
}

func TestJoinsAvoidAnUnresponsiveEdgeUntilACheckSucceeds(t *testing.T) {
	n := newNetworkWithPendingCheck(t)
	for _, interval := range []time.Duration{5 * time.Second, 10 * time.Second, 20 * time.Second, 20 * time.Second} {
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
