package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestEdgeWithUnderTenViewersMovesThemWhenItsLinkCollapses(t *testing.T) {
	e := newSimulatedEdge(0, admission.Limits{IsMeasured: true, ReserveRatio: 0.05})
	bottlenecks["Link"](e, 100)
	e.addViewers(viewerGroup{count: 9, joinRate: 10, canMove: true})
	e.runFor(10 * time.Second)
	requirePromise(t, e, 0)
	bottlenecks["Link"](e, 3)
	e.runFor(40 * time.Second)
	var violation error
	if count := countViewers(e.viewers, func(v *simulatedViewer) bool { return !v.wasReduced && v.nextMSN+6 < e.newestMSN }); count > 0 {
		violation = fmt.Errorf("expected no viewer to stay over 6 s behind, got %d", count)
	}
	testutil.ExpectFailure(t, "N270", violation)
}
