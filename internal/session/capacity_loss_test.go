package session

import (
	"fmt"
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
			expectOnlyStalls(t, e, "K18")
		})
	}
}

func hasExpiredSession(v *simulatedViewer) bool { return v.session != nil && v.session.hasExpired }

// expectOnlyStalls marks stalls as the open bug bugID, and requires the rest of checkPromise.
func expectOnlyStalls(t *testing.T, e *simulatedEdge, bugID string) {
	t.Helper()
	var violation error
	if count := countViewers(e.viewers, hasStalled); count > 0 {
		violation = fmt.Errorf("expected no stall, got %d", count)
	}
	testutil.ExpectFailure(t, bugID, violation)
	lostSessionCount := countViewers(e.viewers, hasExpiredSession)
	if usedShare := e.computeUsedShare(); lostSessionCount > 0 || usedShare > 1 {
		t.Errorf("expected no lost session and a used share of at most 1, got %d and %.2f", lostSessionCount, usedShare)
	}
}

// Ingest has a fixed cost, so an edge that loses 75% of a small CPU has a tenth of it left for its viewers.
func TestSuddenLossOfMostCPULeavesNobodySixSecondsBehind(t *testing.T) {
	e := newSimulatedEdge(0, admission.Limits{IsMeasured: true, ReserveRatio: 0.05})
	e.limitCPU(400)
	e.addViewers(viewerGroup{count: 280, joinRate: 50, canMove: true})
	e.runFor(10 * time.Second)
	e.runFor(e.nextSegmentAt.Sub(e.now))
	requirePromise(t, e, minUsedShare)
	promisedMSN := e.newestMSN + 1
	e.limitCPU(40)
	e.runFor(6 * time.Second)
	isDownloading := func(v *simulatedViewer) bool { return v.remainingBytes > 0 && v.nextMSN <= promisedMSN }
	const maxFailoverDuration = 2500 * time.Millisecond // Shaka Player is the slowest.
	failsOverLate := func(v *simulatedViewer) bool { return v.abortedAt.Add(maxFailoverDuration).After(e.now) }
	if downloadCount, lateCount := countViewers(e.viewers, isDownloading), countViewers(e.viewers, failsOverLate); downloadCount > 0 || lateCount > 0 {
		t.Errorf("expected every viewer to have the segment after 6 s, got %d downloads and %d failovers in progress", downloadCount, lateCount)
	}
	e.runFor(6 * time.Second)
	if expiredCount, downloadCount := countViewers(e.viewers, hasExpiredSession), countViewers(e.viewers, isDownloading); expiredCount > 0 || downloadCount > 0 {
		t.Errorf("expected no expired session and no download of MSN %d after 12 s, got %d and %d", promisedMSN, expiredCount, downloadCount)
	}
}
