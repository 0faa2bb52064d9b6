package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestOverloadOfAProxyStallsNobody(t *testing.T) {
	for _, capacity := range []int{30, 200} {
		for _, joinRate := range []float64{5, 150, 10_000} {
			runSeeds(t, fmt.Sprint(joinRate, "JoinsPerSecondOn", capacity), 2, func(t *testing.T, e *simulatedEdge) {
				bottlenecks["Link"](e, float64(capacity))
				e.hasProxy = true
				e.addViewers(viewerGroup{count: 3 * capacity, joinRate: joinRate})
				e.addViewers(viewerGroup{count: capacity, joinRate: 2})
				e.runFor(8 * time.Minute)
				requirePromise(t, e, minUsedShare)
				requireNobodyReduced(t, e)
			})
		}
	}
}

// These players' requests do not show when a download ends, until it outlasts its segment.
func TestOverloadOfAProxyStallsNoPlayerThatReloadsIndependently(t *testing.T) {
	for name, group := range map[string]viewerGroup{"Polling": {count: 300, arePolling: true}, "Concurrent": {count: 300, reloadConcurrently: true}} {
		runSeeds(t, name, 1, func(t *testing.T, e *simulatedEdge) {
			bottlenecks["Link"](e, 100)
			e.hasProxy = true
			e.addViewers(group)
			peakShare := 0.0
			for range 60 {
				e.runFor(time.Second)
				peakShare = max(peakShare, e.computeUsedShare())
			}
			if t.Logf("peak share %.2f", peakShare); peakShare > 1.5 {
				t.Error("expected a demand of at most 1.5 times the capacity")
			}
			testutil.ExpectFailure(t, "K17", e.checkPromise(0))
		})
	}
}

func TestProxyWithRoomAdmitsEveryViewerWhoRetries(t *testing.T) {
	for name, test := range map[string]struct {
		group   viewerGroup
		timeout time.Duration
	}{
		"Households":  {viewerGroup{count: 1300}, 30 * time.Second},
		"SlowLines":   {viewerGroup{count: 1000, joinRate: 50, lines: slowLines}, 45 * time.Second},
		"MobileLines": {viewerGroup{count: 1000, joinRate: 50, lines: mobileLines}, 180 * time.Second},
		"Polling":     {viewerGroup{count: 1000, arePolling: true}, 90 * time.Second},
		"Concurrent":  {viewerGroup{count: 1000, reloadConcurrently: true}, 90 * time.Second},
	} {
		runSeeds(t, name, 2, func(t *testing.T, e *simulatedEdge) {
			e.linkRate, e.hasProxy = 25e9/8, true
			e.addViewers(test.group)
			for countViewers(e.viewers, func(v *simulatedViewer) bool { return v.session == nil }) > 0 {
				if e.runFor(time.Second); e.now.Sub(e.start) > test.timeout {
					t.Fatalf("expected every viewer to be admitted within %v, got %+v", test.timeout, e.controller.GetStatus())
				}
			}
			t.Logf("admitted after %v, %d refused at first", e.now.Sub(e.start), countViewers(e.viewers, func(v *simulatedViewer) bool { return v.wasRefused }))
			e.runFor(8 * time.Second)
			requireNobodyReduced(t, e)
		})
	}
}
