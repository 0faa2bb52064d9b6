package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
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

// These players' requests do not show when a download ends, until it outlasts its segment or a probe delays it.
func TestOverloadOfAProxyStallsNoPlayerThatReloadsIndependently(t *testing.T) {
	for name, groups := range map[string][]viewerGroup{
		"Polling":           {{count: 300, arePolling: true}},
		"Concurrent":        {{count: 300, reloadConcurrently: true}},
		"GradualPolling":    {{count: 300, joinRate: 3, arePolling: true}},
		"GradualConcurrent": {{count: 300, joinRate: 3, reloadConcurrently: true}},
		"Mixed":             {{count: 100, arePolling: true}, {count: 100, reloadConcurrently: true}, {count: 100}},
	} {
		runSeeds(t, name, 1, func(t *testing.T, e *simulatedEdge) {
			bottlenecks["Link"](e, 100)
			e.hasProxy = true
			for _, group := range groups {
				e.addViewers(group)
			}
			e.runFor(60 * time.Second)
			requirePromise(t, e, minUsedShare)
			requireNobodyReduced(t, e)
		})
	}
}

// A probe can delay and time too few of these viewers, whose polls all have the same phase.
func TestOverloadOfASmallProxyStallsNoPlayerThatPolls(t *testing.T) {
	requirePromise(t, fillSmallProxy(t, 0), minUsedShare)
}

// With these seeds, a probe of a few timed downloads once overstated the proxy's rate.
func TestOverstatedProbeOfASmallProxyStallsNobody(t *testing.T) {
	for _, seed := range []uint64{7, 13, 31} {
		requirePromise(t, fillSmallProxy(t, seed), minUsedShare)
	}
}

// Each kind of player downloads at another time in a probe, so none of them sees the whole load.
func TestSurgeOfMixedPlayersBehindAProxyStallsNobody(t *testing.T) {
	for name, lines := range map[string]emulator.Profile{"Households": network.HouseholdLines, "Harsh": network.HarshLines} {
		runSeeds(t, name, 6, func(t *testing.T, e *simulatedEdge) {
			bottlenecks["Link"](e, 100)
			e.hasProxy = true
			for _, group := range []viewerGroup{{arePolling: true}, {reloadConcurrently: true}, {}} {
				group.count, group.lines = 100, lines
				e.addViewers(group)
			}
			e.runFor(time.Minute)
			requirePromise(t, e, minUsedShare)
		})
	}
}

// A queue that drops packets gives some connections several times the rate of others, so most downloads end long before their burst.
func TestSurgeBehindAProxyWhoseLinkIsSharedUnequallyStaysWithinItsCapacity(t *testing.T) {
	runSeeds(t, "Blocking", 6, func(t *testing.T, e *simulatedEdge) {
		bottlenecks["Link"](e, 100)
		e.hasProxy, e.linkWeightDeviation = true, 1
		e.addViewers(viewerGroup{count: 300, lines: loopbackLines})
		e.runFor(time.Minute)
		if usedShare := e.computeUsedShare(); usedShare < minUsedShare || usedShare > 0.85 {
			t.Errorf("expected a used share of %.2f to 0.85, got %.2f", minUsedShare, usedShare)
		}
		var violation error
		stalledCount := countViewers(e.viewers, hasStalled)
		if stalledCount > 0 {
			violation = fmt.Errorf("expected no stall, got %d", stalledCount)
		}
		testutil.ExpectIntermittentFailure(t, "K17", violation, testutil.BoundAtMost("the stalled viewers", stalledCount, 10))
	})
}

func TestProbeOfMixedPlayersBehindASmallProxyStallsNobody(t *testing.T) {
	for seed := range uint64(12) {
		e := newSimulatedEdge(seed, measuredLimits)
		bottlenecks["Link"](e, 30)
		e.hasProxy = true
		for _, group := range []viewerGroup{{arePolling: true}, {reloadConcurrently: true}, {}} {
			group.count, group.lines = 30, network.HarshLines
			e.addViewers(group)
		}
		if e.runFor(2 * time.Minute); countViewers(e.viewers, hasStalled) > 0 || seed == 11 {
			if expectOnlyStalls(t, e, "K17"); countViewers(e.viewers, hasStalled) > 10 {
				t.Errorf("seed %d: expected at most 10 stalled viewers, got %d", seed, countViewers(e.viewers, hasStalled))
			}
			return
		}
	}
}

func fillSmallProxy(t *testing.T, seed uint64) *simulatedEdge {
	e := newSimulatedEdge(seed, measuredLimits)
	bottlenecks["Link"](e, 30)
	e.hasProxy = true
	e.addViewers(viewerGroup{count: 90, joinRate: 1, arePolling: true})
	for range 110 {
		if e.runFor(time.Second); e.computeUsedShare() > 1.5 {
			t.Fatalf("expected a demand of at most 1.5 times the capacity, got %.2f", e.computeUsedShare())
		}
	}
	return e
}

func TestProxyWithRoomAdmitsEveryViewerWhoRetries(t *testing.T) {
	for name, test := range map[string]struct {
		group   viewerGroup
		timeout time.Duration
	}{
		"Households":  {viewerGroup{count: 1300}, 10 * time.Second},
		"Loopback":    {viewerGroup{count: 1300, lines: loopbackLines}, 3 * time.Second}, // The edge has run for 1 s.
		"SlowLines":   {viewerGroup{count: 1000, joinRate: 50, lines: slowLines}, 45 * time.Second},
		"MobileLines": {viewerGroup{count: 1000, joinRate: 50, lines: mobileLines}, 180 * time.Second},
		"Polling":     {viewerGroup{count: 1000, arePolling: true}, 45 * time.Second},
		"Concurrent":  {viewerGroup{count: 1000, reloadConcurrently: true}, 60 * time.Second},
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
