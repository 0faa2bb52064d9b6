package session

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestEdgeFindsASlowedProxyBeforeViewersAreASegmentBehind(t *testing.T) {
	runSeeds(t, "Proxy", 2, func(t *testing.T, e *simulatedEdge) {
		e.hasProxy = true
		e.addViewers(viewerGroup{count: 60})
		e.runFor(20 * time.Second)
		e.runFor(e.nextSegmentAt.Sub(e.now))
		bottlenecks["Link"](e, 46)
		if e.runFor(3 * time.Second); !e.controller.IsLate() {
			t.Errorf("expected a late edge, got %+v", e.controller.GetStatus())
		}
	})
}

func TestLateEdgeMovesNoMoreViewersThanNecessary(t *testing.T) {
	e := newSimulatedEdge(0, admission.Limits{IsMeasured: true, ReserveRatio: 0.05})
	e.limitCPU(400)
	e.addViewers(viewerGroup{count: 280, joinRate: 50, canMove: true})
	e.runFor(10 * time.Second)
	e.limitCPU(170)
	e.runFor(10 * time.Second)
	requirePromise(t, e, minUsedShare)
}
