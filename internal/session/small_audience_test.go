package session

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestEdgeWithUnderTenViewersMovesThemWhenItsLinkCollapses(t *testing.T) {
	e := newSimulatedEdge(0, admission.Limits{IsMeasured: true, ReserveRatio: 0.05})
	bottlenecks["Link"](e, 100)
	e.addViewers(viewerGroup{count: 9, joinRate: 10, canMove: true})
	e.runFor(10 * time.Second)
	requirePromise(t, e, 0)
	bottlenecks["Link"](e, 3)
	e.runFor(40 * time.Second)
	if count := countViewers(e.viewers, func(v *simulatedViewer) bool { return !v.wasReduced && v.nextMSN+6 < e.newestMSN }); count > 0 {
		t.Errorf("expected no viewer to stay over 6 s behind, got %d", count)
	}
}
