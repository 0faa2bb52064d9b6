package routing

import (
	"testing"
	"time"
)

// The player has remembered a redirect of edge 0 to edge 1, which now drains and has sent it to the full edge 2.
func TestFullEdgeForwardsToAVisitedEdgeIfOnlyThatHasRoom(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(-60, 0), "a", "a", "a", "a")
	n.setLoad(Load{}, "1")
	n.repeatLoad(time.Second, newHealthyLoad(90, 150), "0")
	session := newTestSession(1, "0", "1", "a")
	session.Via = Via{hashEdgeName("0"), hashEdgeName("1")}
	hop, _ := n.routers["2"].Forward(session, false, n.now)
	requireEdge(t, hop.Edge, "0")

	session.Via = session.Via[:1] // Edge 0 has just refused the session, and its report may precede that.
	if hop, exists := n.routers["2"].Forward(session, false, n.now); exists {
		t.Errorf("expected no edge for Via %v, got %q", session.Via, hop.Edge.Name)
	}
}
