package routing

import (
	"testing"
	"time"
)

func TestOnlyAnEdgeThatHasLostCapacityRebalances(t *testing.T) {
	halved := Load{Viewers: 300, JoinRoom: 65, SessionRoom: 150, BusyRange: 165, IsHealthy: true}
	for _, test := range []struct {
		own, others   Load
		expectedCount int
	}{{halved, newMeasuredLoad(300), maxArrivalCount}, {halved, halved, 0}, {newMeasuredLoad(700), newMeasuredLoad(100), 0}} {
		n := newTestNetwork(test.others, "a", "a", "b")
		n.setLoad(test.own, "0")
		router, reload, moveCount := n.routers["0"], Reload{SegmentDuration: time.Second}, 0
		for key := range 100 {
			session := newTestSession(key, "0", "2", "a")
			hop, hasMoved := router.Rebalance(session, reload, n.now)
			if !hasMoved {
				continue
			}
			requireEdge(t, hop.Edge, "1")
			moveCount++
			_, isForwarded := router.FindForward(session, reload, n.now)
			if _, hasMovedAgain := router.Rebalance(session, reload, n.now); isForwarded || hasMovedAgain {
				t.Errorf("session %d: expected a player that forgets the redirect to stay", key)
			}
		}
		if moveCount != test.expectedCount {
			t.Errorf("%+v: got %d moves", test, moveCount)
		}
	}
}
