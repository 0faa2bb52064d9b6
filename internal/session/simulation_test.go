package session

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
)

// minUsedShare of its capacity is what a lone edge must admit.
const minUsedShare = 0.65

var (
	measuredLimits = admission.Limits{IsMeasured: true}
	audioLadder    = []float64{8e3}
	distantLines   = emulator.Profile{MedianRoundTrip: 100 * time.Millisecond, MedianBitsPerSecond: 80e6, MinimumBitsPerSecond: 20e6}
	slowLines      = emulator.Profile{MedianRoundTrip: time.Millisecond, MedianBitsPerSecond: 1, MinimumBitsPerSecond: 15e6}
	loopbackLines  = emulator.Profile{MedianRoundTrip: time.Millisecond, MedianBitsPerSecond: 5e9, MinimumBitsPerSecond: 5e9}
	mobileLines    = emulator.Profile{MedianRoundTrip: 60 * time.Millisecond, MedianBitsPerSecond: 1.5e6, MinimumBitsPerSecond: 3e5, LossProbability: 0.005}
	lossyLines     = emulator.Profile{MedianRoundTrip: 30 * time.Millisecond, MedianBitsPerSecond: 50e6, MinimumBitsPerSecond: 20e6, LossProbability: 0.015}
)

// runSeeds runs simulate as a subtest for seedCount seeds. SEGRELAY_SEED_FACTOR multiplies that for a
// sweep, whose failure rates are in journal/design/capacity/reservations.md.
func runSeeds(t *testing.T, name string, seedCount uint64, simulate func(*testing.T, *simulatedEdge)) {
	if factor, err := strconv.ParseUint(os.Getenv("SEGRELAY_SEED_FACTOR"), 10, 32); err == nil {
		seedCount *= factor
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint(name, "/Seed", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, newSimulatedEdge(seed, measuredLimits))
		})
	}
}

func countViewers(viewers []*simulatedViewer, matches func(*simulatedViewer) bool) int {
	return len(viewers) - len(slices.DeleteFunc(slices.Clone(viewers), matches))
}

func hasStalled(v *simulatedViewer) bool {
	v.checkBuffer()
	return v.hasStalled
}

// computeUsedShare returns the share of the link or the CPU, whichever is greater, that the playing viewers need at their declared rates.
func (e *simulatedEdge) computeUsedShare() float64 {
	var rate, requestCost float64
	for _, viewer := range e.viewers {
		if !viewer.bufferEnd.IsZero() {
			rate, requestCost = rate+viewer.ladder[viewer.level], requestCost+requestsPerSegment*simulatedRequestCost
		}
	}
	return max(rate/e.linkRate, (rate+requestCost)/e.cpuRate)
}

// checkPromise returns an error if a viewer stalled or lost its session, or less than minUsedShare of the capacity is in use.
func (e *simulatedEdge) checkPromise(minUsedShare float64) error {
	lostSessionCount := countViewers(e.viewers, func(v *simulatedViewer) bool { return v.session != nil && v.session.hasExpired })
	if stalledCount, usedShare := countViewers(e.viewers, hasStalled), e.computeUsedShare(); stalledCount > 0 || lostSessionCount > 0 || usedShare < minUsedShare || usedShare > 1 {
		return fmt.Errorf("expected no stall, no lost session and a used share of %.2f to 1, got %d, %d and %.2f", minUsedShare, stalledCount, lostSessionCount, usedShare)
	}
	return nil
}

func requireNobodyReduced(t *testing.T, e *simulatedEdge) {
	t.Helper()
	if count := countViewers(e.viewers, func(v *simulatedViewer) bool { return v.wasReduced }); count > 0 {
		t.Errorf("expected no viewer to move or step down, got %d", count)
	}
}

func requirePromise(t *testing.T, e *simulatedEdge, minUsedShare float64) {
	t.Helper()
	if err := e.checkPromise(minUsedShare); err != nil {
		t.Error(err)
	}
}

// bottlenecks holds functions that limit an edge to a number of viewers of the reference load.
var bottlenecks = map[string]func(*simulatedEdge, float64){
	"Link": func(e *simulatedEdge, viewerCount float64) { e.linkRate = viewerCount * referenceRate },
	"CPU":  (*simulatedEdge).limitCPU,
}

func TestRandomCombinationsStallNobody(t *testing.T) {
	for name, limitEdge := range bottlenecks {
		runSeeds(t, name, 25, func(t *testing.T, e *simulatedEdge) {
			capacity, isChosen := 100+e.random.IntN(400), func() bool { return e.random.IntN(2) == 0 }
			limitEdge(e, float64(capacity))
			if isChosen() {
				e.bitrateFraction = 0.4
			}
			if isChosen() {
				e.addViewers(viewerGroup{count: 100, ladder: audioLadder})
				e.runFor(3 * time.Second)
			}
			group := viewerGroup{count: 3 * capacity, joinRate: []float64{100, 1000}[e.random.IntN(2)], retryWithoutPause: isChosen()}
			t.Logf("capacity %d, bitrate fraction %g, %d audio viewers, %+v", capacity, e.bitrateFraction, len(e.viewers), group)
			e.addViewers(group)
			e.runFor(15 * time.Second)
			// Only a surge can exceed a link before it is measured, and only a still picture can hide a part of the CPU's cost.
			mayStepDown := name == "Link" && group.joinRate == 1000 || e.bitrateFraction < 1
			events := []func(){
				func() { e.encoderResumesAt = e.now.Add(time.Duration(1+e.random.IntN(60)) * time.Second) },
				func() { e.bitrateFraction = 1 },
				func() { e.addViewers(viewerGroup{count: capacity / 4, areDisplaced: true}) },
				func() {
					for _, viewer := range e.viewers {
						viewer.targetLevel = len(viewer.ladder) - 1
					}
				},
			}
			for _, index := range e.random.Perm(len(events))[:1+e.random.IntN(len(events))] {
				t.Logf("event %d at %v", index, e.now.Sub(e.start))
				events[index]()
				e.runFor(time.Duration(e.random.IntN(8000)) * time.Millisecond)
			}
			e.runFor(max(e.encoderResumesAt.Sub(e.now), 0) + 15*time.Second)
			requirePromise(t, e, minUsedShare)
			e.bitrateFraction = 1
			e.runFor(15 * time.Second)
			if requirePromise(t, e, minUsedShare); !mayStepDown {
				requireNobodyReduced(t, e)
			}
		})
	}
}

func TestBuffersAbsorbAShortSlowdownOfTheCPU(t *testing.T) {
	e := newSimulatedEdge(1, measuredLimits)
	e.limitCPU(200)
	e.addViewers(viewerGroup{count: 600})
	e.runFor(15 * time.Second)
	e.limitCPU(165)
	e.runFor(8 * time.Second)
	e.limitCPU(200)
	e.runFor(5 * time.Second)
	requirePromise(t, e, minUsedShare)
	requireNobodyReduced(t, e)
}

func TestOutageOfTheLargestStreamRaisesNoCapacity(t *testing.T) {
	e := newSimulatedEdge(1, measuredLimits)
	e.limitCPU(200)
	e.addViewers(viewerGroup{count: 150})
	e.runFor(15 * time.Second)
	e.encoderResumesAt = e.now.Add(time.Hour)
	e.runFor(5 * time.Second)
	expected, audio := e.controller.GetStatus().Utilization, e.table.Adopt("audio", "radio", e.now)
	for msn := range uint64(50) {
		audio.RequestSegment(describeVariant(audioLadder, 0, msn), 8e3, 30*time.Millisecond, e.now)
		audio.RecordDelivery(Delivery{IsComplete: true, ByteCount: 8e3, ReadyAt: e.now, StartedAt: e.now, EndedAt: e.now})
		e.runFor(time.Second)
	}
	if actual := e.controller.GetStatus().Utilization; actual < expected {
		t.Errorf("expected a utilization of at least %.3f, got %.3f", expected, actual)
	}
}

func TestSimulationDetectsAnEdgeThatDoesNotMeasure(t *testing.T) {
	e := newSimulatedEdge(1, admission.Limits{})
	bottlenecks["Link"](e, 100)
	e.addViewers(viewerGroup{count: 130})
	if e.runFor(20 * time.Second); countViewers(e.viewers, hasStalled) == 0 || e.checkPromise(0) == nil {
		t.Error("expected stalls with 130 viewers on a link for 100")
	}
}

func TestOverloadOfUnusualPathsStallsNobody(t *testing.T) {
	for _, test := range []struct {
		name     string
		capacity int
		group    viewerGroup
	}{
		// A link is measured after about six round trips. These rates offer the capacity in 1.3 s, as 1,000 joins
		// a second do on the edge of the reference load.
		{"SmallLink", 50, viewerGroup{joinRate: 38}},
		{"HarshLines", 200, viewerGroup{lines: network.HarshLines, joinRate: 150}},
		{"DistantLines", 200, viewerGroup{lines: distantLines, joinRate: 150}},
		{"Polling", 200, viewerGroup{arePolling: true}},
		{"PollingSlowArrival", 200, viewerGroup{arePolling: true, joinRate: 10}},
		{"OneRendition", 200, viewerGroup{ladder: []float64{referenceRate}}},
	} {
		runSeeds(t, test.name, 2, func(t *testing.T, e *simulatedEdge) {
			bottlenecks["Link"](e, float64(test.capacity))
			group := test.group
			group.count = 3 * test.capacity
			e.addViewers(group)
			e.runFor(40 * time.Second)
			requirePromise(t, e, minUsedShare)
		})
	}
}

func TestEdgeAdmitsAgainAfterAPassingFaultOfItsProxy(t *testing.T) {
	runSeeds(t, "Proxy", 2, func(t *testing.T, e *simulatedEdge) {
		e.hasProxy = true
		e.addViewers(viewerGroup{count: 200})
		e.runFor(20 * time.Second)
		bottlenecks["Link"](e, 80)
		if e.runFor(8 * time.Second); !e.controller.GetStatus().IsFull {
			t.Errorf("expected a full edge during the fault, got %+v", e.controller.GetStatus())
		}
		bottlenecks["Link"](e, 5000)
		e.runFor(20 * time.Second)
		joins := e.addViewers(viewerGroup{count: 400, joinRate: 10})
		if e.runFor(45 * time.Second); slices.ContainsFunc(joins, func(v *simulatedViewer) bool { return v.wasRefused }) {
			t.Error("expected no refusal after the fault")
		}
	})
}

func TestColdEdgeWithRoomRefusesNobody(t *testing.T) {
	for _, test := range []struct {
		name            string
		group           viewerGroup
		bitrateFraction float64
		hasProxy        bool
		maxStartupTime  time.Duration
	}{
		{"Households", viewerGroup{count: 1300}, 1, false, 1500 * time.Millisecond},
		{"HarshLines", viewerGroup{count: 1300, lines: network.HarshLines}, 1, false, 0},
		{"HarshLinesStillPicture", viewerGroup{count: 1300, lines: network.HarshLines}, 0.4, false, 0},
		{"HarshLinesPolling", viewerGroup{count: 1300, lines: network.HarshLines, arePolling: true, joinRate: 40}, 1, false, 0},
		{"DistantLines", viewerGroup{count: 1300, lines: distantLines}, 1, false, 0},
		{"LossyLines", viewerGroup{count: 1300, lines: lossyLines, arePolling: true, joinRate: 40}, 1, false, 0},
		{"BlackPicture", viewerGroup{count: 1300}, 0.01, false, 0},
		{"Proxy", viewerGroup{count: 1300}, 1, true, 0},
		{"MobileLines", viewerGroup{count: 1000, joinRate: 50, lines: mobileLines}, 1, false, 0},
		{"ProxyMobileLines", viewerGroup{count: 1000, joinRate: 50, lines: mobileLines}, 1, true, 0},
		{"ProxySlowLines", viewerGroup{count: 1000, joinRate: 50, lines: slowLines}, 1, true, 0},
	} {
		runSeeds(t, test.name, 2, func(t *testing.T, e *simulatedEdge) {
			e.linkRate, e.bitrateFraction, e.hasProxy = 25e9/8, test.bitrateFraction, test.hasProxy
			e.addViewers(test.group)
			e.runFor(e.viewers[len(e.viewers)-1].requestAt.Sub(e.now) + 8*time.Second)
			requireNobodyReduced(t, e)
			var violation error
			if count := countViewers(e.viewers, func(v *simulatedViewer) bool { return v.wasRefused }); count > 0 {
				violation = fmt.Errorf("expected no refusal, got %d", count)
			}
			if test.hasProxy { // TestProxyWithRoomAdmitsEveryViewerWhoRetries limits the duration of these refusals.
				testutil.ExpectFailure(t, "K27", violation)
			} else if violation != nil {
				t.Error(violation)
			}
			slices.SortFunc(e.viewers, func(a, b *simulatedViewer) int { return int(a.startupTime - b.startupTime) })
			startupTime := e.viewers[len(e.viewers)*99/100].startupTime
			if t.Log("startup p99", startupTime); test.maxStartupTime > 0 && startupTime > test.maxStartupTime {
				t.Errorf("expected a startup p99 of at most %v, got %v", test.maxStartupTime, startupTime)
			}
		})
	}
}

func TestLostCapacityAffectsOnlyTheNewestViewers(t *testing.T) {
	for name, limitEdge := range bottlenecks {
		for _, canMove := range []bool{false, true} {
			runSeeds(t, fmt.Sprint(name, "/CanMove=", canMove), 2, func(t *testing.T, e *simulatedEdge) {
				if canMove {
					e.controller.SetLimits(admission.Limits{IsMeasured: true, ReserveRatio: 0.05})
				}
				limitEdge(e, 300)
				e.addViewers(viewerGroup{count: 900, canMove: canMove})
				e.runFor(30 * time.Second)
				playing := slices.DeleteFunc(slices.Clone(e.viewers), func(v *simulatedViewer) bool { return v.session == nil || v.level == 0 })
				slices.SortStableFunc(playing, func(a, b *simulatedViewer) int { return a.joinedAt.Compare(b.joinedAt) })
				for _, viewer := range playing {
					viewer.wasReduced = false
				}
				limitEdge(e, 180)
				e.runFor(20 * time.Second)
				requirePromise(t, e, minUsedShare)
				// The node selects enough viewers for step-downs to suffice, and is on time before all of them have moved.
				isReduced := func(v *simulatedViewer) bool { return v.wasReduced }
				reducedCount, reachedCount := countViewers(playing, isReduced), len(playing)-slices.IndexFunc(playing, isReduced)
				if reducedCount == 0 || reachedCount > 2*reducedCount {
					t.Errorf("expected only the newest viewers to be reduced, got %d among the newest %d of %d", reducedCount, reachedCount, len(playing))
				}
			})
		}
	}
}

func TestEdgeThatLosesCapacityTakesNoJoinAfterOneSecondOfWork(t *testing.T) {
	for name, limitEdge := range bottlenecks {
		runSeeds(t, name, 4, func(t *testing.T, e *simulatedEdge) {
			e.controller.SetLimits(admission.Limits{IsMeasured: true, ReserveRatio: 0.05})
			limitEdge(e, 400)
			e.addViewers(viewerGroup{count: 170, joinRate: 50, canMove: true})
			e.runFor(10 * time.Second)
			e.runFor(e.nextSegmentAt.Sub(e.now))
			limitEdge(e, 100)
			if e.runFor(time.Second); !e.controller.GetStatus().IsLate || e.controller.GetStatus().JoinRoom > 0 {
				t.Errorf("expected a late edge without room, got %+v", e.controller.GetStatus())
			}
			e.runFor(15 * time.Second)
			if requirePromise(t, e, 0.5); e.controller.GetStatus().IsLate {
				t.Errorf("expected the edge to be on time again, got %+v", e.controller.GetStatus())
			}
		})
	}
}
