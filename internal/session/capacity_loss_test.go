package session

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestSuddenLossOfMostCapacityStallsNobody(t *testing.T) {
	for name, limitEdge := range bottlenecks {
		runSeeds(t, name, 1, func(t *testing.T, e *simulatedEdge) {
			e.controller.SetLimits(admission.Limits{IsMeasured: true, ReserveRatio: 0.05})
			limitEdge(e, 400)
			e.addViewers(viewerGroup{count: 280, joinRate: 50, canMove: true})
			e.runFor(15 * time.Second)
			requirePromise(t, e, minUsedShare)
			e.runFor(e.nextSegmentAt.Sub(e.now))
			limitEdge(e, 100)
			e.runFor(15 * time.Second)
			testutil.ExpectFailure(t, "K18", e.checkPromise(0))
		})
	}
}
