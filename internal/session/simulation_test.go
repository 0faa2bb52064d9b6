package session

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
)

var (
	measuredLimits = admission.Limits{IsMeasured: true}
	audioLadder    = []float64{8e3}
	localLines     = emulator.Profile{MedianRoundTrip: 100 * time.Microsecond, MedianBitsPerSecond: 1e9, MinimumBitsPerSecond: 1e9}
	distantLines   = emulator.Profile{MedianRoundTrip: 100 * time.Millisecond, MedianBitsPerSecond: 80e6, MinimumBitsPerSecond: 20e6}
	slowLines      = emulator.Profile{MedianRoundTrip: time.Millisecond, MedianBitsPerSecond: 1, MinimumBitsPerSecond: 15e6}
	lossyLines     = emulator.Profile{MedianRoundTrip: 30 * time.Millisecond, MedianBitsPerSecond: 50e6, MinimumBitsPerSecond: 20e6, LossProbability: 0.015}
)

// runSeeds runs simulate as a subtest for seedCount seeds. SEGRELAY_SEED_FACTOR multiplies that for a
// sweep, whose failure rates are in journal/reservations.md.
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
	if reducedCount := countViewers(e.viewers, func(v *simulatedViewer) bool { return v.wasReduced }); reducedCount > 0 {
		return fmt.Errorf("expected no viewer to be shed, got %d", reducedCount)
	}
	return nil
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
			minUsedShare := 0.8
			if isChosen() { // Short bursts can prove less than the link's rate.
				e.bitrateFraction, minUsedShare = 0.4, 0.65
			}
			if isChosen() {
				e.addViewers(viewerGroup{count: 100, ladder: audioLadder})
				e.runFor(3 * time.Second)
			}
			group := viewerGroup{count: 3 * capacity, joinRate: []float64{100, 1000}[e.random.IntN(2)], retryWithoutPause: isChosen()}
			t.Logf("capacity %d, bitrate fraction %g, %d audio viewers, %+v", capacity, e.bitrateFraction, len(e.viewers), group)
			e.addViewers(group)
			e.runFor(15 * time.Second)
			events := []func(){
				func() { e.encoderResumesAt = e.now.Add(time.Duration(1+e.random.IntN(60)) * time.Second) },
				func() { e.edgeResumesAt = e.now.Add(time.Duration(1+e.random.IntN(8)) * time.Second) },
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
			e.runFor(max(e.encoderResumesAt.Sub(e.now), e.edgeResumesAt.Sub(e.now), 0) + 15*time.Second)
			requirePromise(t, e, minUsedShare)
			e.bitrateFraction = 1
			e.runFor(15 * time.Second)
			requirePromise(t, e, 0.8)
		})
	}
}

func TestPauseOfAFullEdgeLeavesTimeForARetransmission(t *testing.T) {
	for name, limitEdge := range bottlenecks {
		for _, pause := range []time.Duration{1500 * time.Millisecond, 2 * time.Second, 2500 * time.Millisecond, 3 * time.Second, 5 * time.Second} {
			runSeeds(t, fmt.Sprint(name, "/", pause), 2, func(t *testing.T, e *simulatedEdge) {
				limitEdge(e, 200)
				e.addViewers(viewerGroup{count: 600})
				e.runFor(15*time.Second + time.Duration(e.random.IntN(1000))*time.Millisecond)
				e.addViewers(viewerGroup{count: 8, areDisplaced: true})
				e.runFor(3 * time.Second)
				for _, viewer := range e.viewers {
					viewer.minBuffer = time.Hour
				}
				playing := slices.DeleteFunc(slices.Clone(e.viewers), func(v *simulatedViewer) bool { return v.bufferEnd.IsZero() })
				e.edgeResumesAt = e.now.Add(pause)
				e.runFor(pause + 10*time.Second)
				requirePromise(t, e, 0.8)
				shortest := slices.MinFunc(playing, func(a, b *simulatedViewer) int { return cmp.Compare(a.minBuffer, b.minBuffer) })
				if t.Log("shortest buffer", shortest.minBuffer); shortest.minBuffer < retransmissionTime {
					t.Errorf("expected every buffer to hold at least %v, got %v", retransmissionTime, shortest.minBuffer)
				}
			})
		}
	}
}

func TestReconnectionsAfterAPauseShedNobody(t *testing.T) {
	e := newSimulatedEdge(1, measuredLimits)
	e.limitCPU(200)
	e.addViewers(viewerGroup{count: 600})
	e.runFor(15 * time.Second)
	e.edgeResumesAt = e.now.Add(8 * time.Second)
	e.runFor(8*time.Second - simulationStep)
	for range 1400 * time.Millisecond / simulationStep { // Handshakes take all of the CPU.
		e.cpuBudget = 0
		e.spendCPU(e.cpuRate * simulationStep.Seconds())
		e.runFor(simulationStep)
	}
	e.runFor(10 * time.Second)
	if count := countViewers(e.viewers, func(v *simulatedViewer) bool { return v.wasReduced }); count > 0 {
		t.Errorf("expected no viewer to be shed, got %d", count)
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
	requirePromise(t, e, 0.8)
}

func TestSlowdownOfTheCPUAfterAPauseStallsNobody(t *testing.T) {
	e := newSimulatedEdge(1, measuredLimits)
	e.limitCPU(200)
	e.addViewers(viewerGroup{count: 600})
	e.runFor(15 * time.Second)
	e.edgeResumesAt = e.now.Add(2 * time.Second)
	e.limitCPU(160)
	e.runFor(25 * time.Second)
	if count := countViewers(e.viewers, hasStalled); count > 0 {
		t.Errorf("expected no stall, got %d", count)
	}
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
		audio.RequestSegment(describeVariant(audioLadder, 0, msn), 8e3, 30*time.Millisecond, e.now, e.now)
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
		name         string
		capacity     int
		group        viewerGroup
		hasProxy     bool
		minUsedShare float64
	}{
		{"SmallLink", 50, viewerGroup{}, false, 0.78},
		{"HarshLines", 200, viewerGroup{lines: network.HarshLines}, false, 0.78},
		{"DistantLines", 200, viewerGroup{lines: distantLines}, false, 0.78},
		{"Polling", 200, viewerGroup{arePolling: true}, false, 0.8},
		{"PollingSlowArrival", 200, viewerGroup{arePolling: true, joinRate: 10}, false, 0.75},
		{"OneRendition", 200, viewerGroup{ladder: []float64{referenceRate}}, false, 0.8},
		{"Proxy", 50, viewerGroup{lines: localLines}, true, 0.7},
		{"ProxyHouseholds", 200, viewerGroup{}, true, 0.7},
		{"ProxyPolling", 100, viewerGroup{lines: localLines, arePolling: true}, true, 0.6},
	} {
		runSeeds(t, test.name, 2, func(t *testing.T, e *simulatedEdge) {
			bottlenecks["Link"](e, float64(test.capacity))
			group := test.group
			group.count, e.hasProxy = 3*test.capacity, test.hasProxy
			e.addViewers(group)
			e.runFor(40 * time.Second)
			requirePromise(t, e, test.minUsedShare)
		})
	}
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
		{"ProxySlowLines", viewerGroup{count: 1000, joinRate: 50, lines: slowLines}, 1, true, 0},
	} {
		runSeeds(t, test.name, 2, func(t *testing.T, e *simulatedEdge) {
			e.linkRate, e.bitrateFraction, e.hasProxy = 25e9/8, test.bitrateFraction, test.hasProxy
			e.addViewers(test.group)
			e.runFor(e.viewers[len(e.viewers)-1].requestAt.Sub(e.now) + 8*time.Second)
			if count := countViewers(e.viewers, func(v *simulatedViewer) bool { return v.wasRefused || v.wasReduced }); count > 0 {
				t.Errorf("expected no refusal, got %d", count)
			}
			slices.SortFunc(e.viewers, func(a, b *simulatedViewer) int { return int(a.startupTime - b.startupTime) })
			startupTime := e.viewers[len(e.viewers)*99/100].startupTime
			if t.Log("startup p99", startupTime); test.maxStartupTime > 0 && startupTime > test.maxStartupTime {
				t.Errorf("expected a startup p99 of at most %v, got %v", test.maxStartupTime, startupTime)
			}
		})
	}
}

func TestDelayInTheViewersNetworksLimitsNothing(t *testing.T) {
	for _, ownDelay := range []time.Duration{12 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond, 200 * time.Millisecond} {
		for _, count := range []int{35, 300} {
			runSeeds(t, fmt.Sprint(ownDelay, "/", count), 2, func(t *testing.T, e *simulatedEdge) {
				e.addViewers(viewerGroup{count: count, ownDelay: ownDelay})
				e.runFor(30 * time.Second)
				requirePromise(t, e, 0)
				if refusedCount := countViewers(e.viewers, func(v *simulatedViewer) bool { return v.wasRefused }); refusedCount > 0 || e.sendRate != 0 {
					t.Errorf("expected no refusal and no send rate, got %d and %d", refusedCount, e.sendRate)
				}
			})
		}
	}
}

func TestSmallNearbyAudienceKeepsItsRenditions(t *testing.T) {
	e := newSimulatedEdge(1, measuredLimits)
	e.hasProxy = true
	e.addViewers(viewerGroup{count: 30, lines: localLines})
	e.runFor(5 * time.Second)
	e.limitCPU(15)
	e.runFor(5 * time.Second)
	e.addViewers(viewerGroup{count: 5, lines: localLines, areDisplaced: true})
	e.runFor(time.Second)
	if count := countViewers(e.viewers, func(v *simulatedViewer) bool { return v.wasRefused || v.wasReduced }); count > 0 || !e.controller.GetStatus().IsFull {
		t.Errorf("expected a full edge that refuses no watching viewer, got %d with %+v", count, e.controller.GetStatus())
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
				limitEdge(e, 200)
				lostAt := e.now
				e.runFor(20 * time.Second)
				newestKept, oldestReduced := e.start, e.now
				for _, viewer := range e.viewers {
					if viewer.wasReduced && viewer.joinedAt.Before(oldestReduced) {
						oldestReduced = viewer.joinedAt
					} else if !viewer.wasReduced && viewer.level > 0 && viewer.joinedAt.After(newestKept) && viewer.joinedAt.Before(lostAt) {
						newestKept = viewer.joinedAt
					}
				}
				maxUsedShare := map[bool]float64{false: 0.93, true: 0.96}[canMove]
				if stalledCount, usedShare := countViewers(e.viewers, hasStalled), e.computeUsedShare(); stalledCount > 0 || usedShare < 0.8 || usedShare > maxUsedShare || newestKept.Sub(oldestReduced) > time.Second {
					t.Errorf("expected no stall, a used share of 0.8 to %g and only the newest reduced, got %d, %.2f and an overlap of %v", maxUsedShare, stalledCount, usedShare, newestKept.Sub(oldestReduced))
				}
			})
		}
	}
}
