package fleet

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

var (
	seedFlag     = flag.Uint64("seed", 1, "the seed of the simulation")
	timelineFlag = flag.Bool("timeline", false, "log every second of each run")
)

// The fleets are full at joinDuration, and their faults begin at faultTime.
const joinDuration, faultTime = 18 * time.Second, 22 * time.Second

// runAndLog returns the result of s, and its events from the given time on.
func runAndLog(t testing.TB, s scenario, from time.Duration) (*result, second) {
	t.Helper()
	r := runScenario(s)
	if *timelineFlag {
		t.Log("\n" + r.formatTimeline())
	}
	total := r.sum(from)
	t.Logf("result: seed %d: %s", s.seed, r.formatSecond(total))
	return r, total
}

// newFilledFleet returns 12 edges of one core, or 100 of four in long mode, that bitrateScale fills to usedShare.
func newFilledFleet(usedShare, bitrateScale float64, duration time.Duration) scenario {
	s := newScenario(testutil.SelectByMode(3, 10), testutil.SelectByMode(4, 10), 0)
	s.coreCounts, s.bitrateScale, s.duration = []float64{testutil.SelectByMode(1.0, 4)}, bitrateScale, faultTime+duration
	s.cohortSize = int(s.computeCapacity()) / (s.zoneCount * s.edgesPerZone * 400)
	s.fillTo(usedShare, joinDuration)
	return s
}

// runWithBothLoads runs test for phones, whose CPU time is mostly for requests, and for the reference load.
func runWithBothLoads(t *testing.T, test func(t *testing.T, bitrateScale float64)) {
	t.Parallel()
	for name, bitrateScale := range map[string]float64{"Phones": 0.1, "Reference": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, bitrateScale)
		})
	}
}

func requireNoHarm(t *testing.T, total second) {
	t.Helper()
	if total.stallCount+total.refusedJoinCount+total.refusedSessionCount+total.waitingCount > 0 {
		t.Error("expected no stall, no refusal and no viewer who still waits")
	}
}

// The edge can keep 0.8 of its remaining capacity.
func TestSlowEdgeMovesOnlyItsExcessAndIsUsedAgain(t *testing.T) {
	runWithBothLoads(t, func(t *testing.T, bitrateScale float64) {
		const usedShare, lostShare, faultDuration = 0.5, 0.6, 8 * time.Second
		s := newFilledFleet(usedShare, bitrateScale, 21*time.Second)
		s.scheduleFaults = func(f *fleet) {
			f.slowDown(f.edges[:1], lostShare, faultTime+f.drawDuration(time.Second), faultDuration)
			f.addViewers(faultTime+faultDuration+4*time.Second, s.viewerCount/10, float64(s.viewerCount)/50)
		}
		r, total := runAndLog(t, s, faultTime)
		counts := r.listViewerCounts(0, faultTime-time.Second)
		before, least, last := counts[0], slices.Min(counts), counts[len(counts)-1]
		excess := float64(before) - 0.8*(1-lostShare)*s.computeCapacity()/float64(len(total.edgeViewerCounts)*s.cohortSize)
		t.Logf("result: the edge went from %d to %d cohorts, and back to %d; it moved %.2f times its excess", before, least, last, float64(before-least)/excess)
		if requireNoHarm(t, total); float64(total.moveCount) > 1.5*excess+float64(before-least) || float64(before-least) > 1.5*excess || last < least+before/20 {
			t.Error("expected moves of at most 1.5 times the excess, at most one return for each, and half of an even share of the later joins")
		}
	})
}

func TestSlowMachinesStallNobody(t *testing.T) {
	runWithBothLoads(t, func(t *testing.T, bitrateScale float64) {
		s := newFilledFleet(0.6, bitrateScale, 25*time.Second)
		s.scheduleFaults = func(f *fleet) { f.slowDownInBursts(0.1, faultTime, s.duration) }
		_, total := runAndLog(t, s, faultTime)
		requireNoHarm(t, total)
	})
}

// Three in ten of them lose their backup too. They continue only because their page joins again, which has no bound here.
func TestViewersOfCrashedEdgesContinueWithinFiveSeconds(t *testing.T) {
	runWithBothLoads(t, func(t *testing.T, bitrateScale float64) {
		s := newFilledFleet(0.4, bitrateScale, 25*time.Second)
		s.scheduleFaults = func(f *fleet) { f.crash(f.drawEdges(0.3), faultTime, 10*time.Second) }
		_, total := runAndLog(t, s, faultTime)
		if total.longestFailoverGap > 5*time.Second || total.bystanderStallCount+total.stalledCount > 0 {
			t.Errorf("expected a segment within 5 s and no stall of other viewers, got %v and %d", total.longestFailoverGap, s.cohortSize*total.bystanderStallCount)
		}
	})
}

func TestExcessDemandRefusesOnlyJoins(t *testing.T) {
	runWithBothLoads(t, func(t *testing.T, bitrateScale float64) {
		s := newFilledFleet(0, bitrateScale, 14*time.Second)
		s.fillTo(1.3, 24*time.Second)
		r, total := runAndLog(t, s, 0)
		if total.stallCount+total.refusedSessionCount > 0 || r.computeUsedShare(total) < 0.6 {
			t.Error("expected no stall, no refused session, and at least 60% of the capacity in use")
		}
	})
}

func TestBitratesThatDoubleWithinTheirPeaksStallNobody(t *testing.T) {
	runWithBothLoads(t, func(t *testing.T, bitrateScale float64) {
		s := newFilledFleet(1, bitrateScale, 15*time.Second)
		s.scheduleFaults = func(f *fleet) {
			f.encodedShare = 0.5
			f.schedule(faultTime, func() { f.encodedShare = 1 })
		}
		r, total := runAndLog(t, s, 0)
		if total.stallCount+total.refusedSessionCount > 0 || r.computeUsedShare(total) < 0.55 {
			t.Error("expected no stall, no refused session, and at least 55% of the capacity in use")
		}
	})
}

// The demand is 125% of what remains.
func TestFleetRecoversWithinTenSecondsAfterAllEdgesWereSlow(t *testing.T) {
	runWithBothLoads(t, func(t *testing.T, bitrateScale float64) {
		const faultDuration = 8 * time.Second
		s := newFilledFleet(0.5, bitrateScale, faultDuration+13*time.Second)
		s.scheduleFaults = func(f *fleet) { f.slowDown(f.edges, 0.6, faultTime+f.drawDuration(time.Second), faultDuration) }
		r, total := runAndLog(t, s, faultTime)
		if err := r.checkRecovery(faultTime + faultDuration + 10*time.Second); err != nil || total.refusedSessionCount > 0 || total.moveCount > total.playingCount/5 {
			t.Errorf("expected a recovery, no refused session, and moves of at most a fifth of the viewers: %v", err)
		}
	})
}

// The edge has half of its join limit. For phones the handshakes take 1.4 s of its CPU, so a few stall, depending on the moment.
func TestHalfFullEdgeSurvivesTheResetOfAllConnections(t *testing.T) {
	runWithBothLoads(t, func(t *testing.T, bitrateScale float64) {
		s := newFilledFleet(0.34, bitrateScale, 12*time.Second)
		s.scheduleFaults = func(f *fleet) { f.resetConnections(f.edges[:1], faultTime+f.drawDuration(time.Second)) }
		r, total := runAndLog(t, s, faultTime)
		if bitrateScale == 1 {
			requireNoHarm(t, total)
		} else if err := r.checkRecovery(faultTime + 5*time.Second); err != nil || total.refusedSessionCount+total.bystanderStallCount > 0 {
			t.Errorf("expected no refusal, no stall on other edges, and a recovery within 5 s: %v", err)
		}
	})
}

func TestDrainStallsNobody(t *testing.T) {
	runWithBothLoads(t, func(t *testing.T, bitrateScale float64) {
		s := newFilledFleet(0.45, bitrateScale, 20*time.Second)
		s.scheduleFaults = func(f *fleet) { f.drain(f.drawEdges(0.25), faultTime+f.drawDuration(time.Second)) }
		_, total := runAndLog(t, s, faultTime)
		requireNoHarm(t, total)
	})
}

// Half of the joins are for one zone, whose edges would need 0.4 cores each for the handshakes alone.
func TestSurgeForOneZoneStartsWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	surges := []scenario{newSurge(3, 60_000, 2000, time.Second)}
	if surges[0].coreCounts, surges[0].cohortSize = []float64{1}, 10; testutil.IsLongMode() {
		surges = []scenario{newSurge(6, 540_000, 15_000, time.Second), newSurge(6, 840_000, 20_000, time.Second), newSurge(100, 10_000_000, 100_000, 4*time.Second)}
	}
	for _, s := range surges {
		t.Run(fmt.Sprint(s.viewerCount), func(t *testing.T) {
			_, total := runAndLog(t, s, 0)
			if requireNoHarm(t, total); computeP99(total.startupTimes) > 2*time.Second {
				t.Error("expected a startup p99 of at most 2 s")
			}
		})
	}
}

func newSurge(edgesPerZone, viewerCount int, joinRate float64, segmentDuration time.Duration) scenario {
	s := newScenario(10, edgesPerZone, viewerCount)
	s.joinRate, s.hotShare, s.stealShare, s.segmentDuration = joinRate, 0.5, 0.1, segmentDuration
	s.continentCount, s.duration = 1, time.Duration(float64(viewerCount)/joinRate)*time.Second+10*time.Second
	return s
}
