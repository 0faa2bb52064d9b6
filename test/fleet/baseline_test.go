//go:build fleet

package fleet

import (
	"flag"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

var (
	seedFlag     = flag.Uint64("seed", 1, "the seed of the simulation")
	timelineFlag = flag.Bool("timeline", false, "log every second of each run")
)

// runAndLog logs the events from the given time on.
func runAndLog(t *testing.T, s scenario, from time.Duration) *result {
	t.Helper()
	r := runScenario(s)
	if *timelineFlag {
		t.Log("\n" + r.formatTimeline())
	}
	t.Logf("result: seed %d: %s", s.seed, r.formatSecond(r.sum(from)))
	return r
}

// newSharedMachineScenario has the machines of the measured runs. An edge reported 37% with 11,337 phones, which makes
// its eight virtual cores 3.8 of measuredCosts. Its load generator used as much of them.
func newSharedMachineScenario(zoneCount, viewerCount int, joinRate float64) scenario {
	s := newScenario(zoneCount, 6, viewerCount)
	s.coreCounts, s.generatorCostRatio, s.joinRate = []float64{3.8}, 1, joinRate
	return s
}

func TestEdgeThatLosesHalfOfItsCPUEvacuates(t *testing.T) {
	s := newSharedMachineScenario(1, 6*11_337, 2500)
	s.cohortSize, s.duration = 4, 50*time.Second
	s.scheduleFaults = func(f *fleet) { f.slowDown(f.edges[:1], 0.5, 32*time.Second, 8*time.Second) }
	r := runAndLog(t, s, 32*time.Second)
	before, after := r.seconds[31].edgeViewerCounts[0], r.seconds[49].edgeViewerCounts[0]
	if t.Logf("result: the edge went from %d to %d viewers", s.cohortSize*before, s.cohortSize*after); 5*after > before {
		t.Error("expected the measured evacuation")
	}
}

func TestSurgeCollapsesSixtyEdges(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, s := range []scenario{newSharedMachineScenario(10, 540_000, 15_000), newSharedMachineScenario(10, 840_000, 20_000)} {
		s.hotShare, s.stealShare, s.duration = 0.5, 0.1, 200*time.Second
		r := runAndLog(t, s, 0)
		last := r.sum(s.duration - 10*time.Second)
		if t.Logf("result: in the last 10 s: %s", r.formatSecond(last)); last.stallCount > 0 != (s.viewerCount == 840_000) {
			t.Error("expected lasting stalls only with 840,000 viewers")
		}
	}
}
