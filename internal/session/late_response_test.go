package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestLossOfHalfOfTheCapacityAbortsNoResponse(t *testing.T) {
	for name, limitEdge := range bottlenecks {
		runSeeds(t, name, 2, func(t *testing.T, e *simulatedEdge) {
			e.controller.SetLimits(admission.Limits{IsMeasured: true, ReserveRatio: 0.05})
			limitEdge(e, 400)
			e.addViewers(viewerGroup{count: 280, joinRate: 50, canMove: true})
			e.runFor(10 * time.Second)
			limitEdge(e, 200)
			e.runFor(10 * time.Second)
			if count := countViewers(e.viewers, func(v *simulatedViewer) bool { return !v.abortedAt.IsZero() }); count > 0 {
				t.Errorf("expected no aborted response, got %d", count)
			}
		})
	}
}

// Ingest and the runtime leave the event loop a hundredth of its capacity, so even the aborts take too long.
func TestLossOfNearlyAllCPULeavesNobodySixSecondsBehind(t *testing.T) {
	e := newSimulatedEdge(0, admission.Limits{IsMeasured: true, ReserveRatio: 0.05})
	e.limitCPU(400)
	e.addViewers(viewerGroup{count: 280, joinRate: 50, canMove: true})
	e.runFor(10 * time.Second)
	e.runFor(e.nextSegmentAt.Sub(e.now))
	requirePromise(t, e, minUsedShare)
	e.limitCPU(4)
	e.runFor(6 * time.Second)
	var violation error
	if len(e.queued) > 0 {
		violation = fmt.Errorf("expected every response to be sent or aborted after 6 s, got %d in the queue", len(e.queued))
	}
	testutil.ExpectFailure(t, "N182", violation)
}
