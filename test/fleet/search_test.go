package fleet

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

var seedCountFlag = flag.Int("seeds", 0, "the number of random scenarios; 0 selects it by the mode")

const (
	// The random faults begin within faultPeriod and last at most maxFaultDuration.
	faultPeriod, maxFaultDuration = 12 * time.Second, 10 * time.Second
	// recoveryDuration after them, the fleet must be on time, and stay so for observationDuration.
	recoveryDuration, observationDuration = 10 * time.Second, 8 * time.Second
)

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// drawScenario returns a fleet with two to four faults, and its description.
func drawScenario(seed uint64) (scenario, *strings.Builder) {
	random, description := rand.New(rand.NewPCG(seed, 1<<32)), &strings.Builder{}
	s := newScenario(drawElement(random, 1, 2, 4), drawElement(random, 2, 3, 5), 0)
	s.seed, s.duration = seed, faultTime+faultPeriod+maxFaultDuration+recoveryDuration+observationDuration
	s.coreCounts = drawElement(random, []float64{1}, []float64{4}, []float64{1, 2}, []float64{4, 1, 2})
	s.bitrateScale, s.segmentDuration = drawElement(random, 0.1, 1), drawElement(random, time.Second, time.Second, 2*time.Second, 4*time.Second)
	s.hotShare, s.forgetfulShare = drawElement(random, 0, 0.5), drawElement(random, 0, 0.8)
	s.partShare, s.noiseShare, s.continentCount = drawElement(random, 0, 0, 0.25), drawElement(random, 0, 0.1), drawElement(random, 1, 3)
	s.linkDelay = drawElement(random, 20*time.Millisecond, 20*time.Millisecond, 150*time.Millisecond)
	s.cohortSize = int(s.computeCapacity()) / (s.zoneCount * s.edgesPerZone * 400)
	usedShare := 0.3 + 0.6*random.Float64()
	s.fillTo(usedShare, joinDuration)
	fmt.Fprintf(description, "%d zones of %d edges with %v cores, %.0f%% offered, bitrates %g, segments of %v, hotShare %g, forgetfulShare %g, linkDelay %v",
		s.zoneCount, s.edgesPerZone, s.coreCounts, 100*usedShare, s.bitrateScale, s.segmentDuration, s.hotShare, s.forgetfulShare, s.linkDelay)
	fmt.Fprintf(description, ", partShare %g, noiseShare %g, %d continents", s.partShare, s.noiseShare, s.continentCount)
	s.scheduleFaults = func(f *fleet) {
		f.schedule(faultTime+faultPeriod+maxFaultDuration, func() { f.noiseShare = 0 })
		for range 2 + random.IntN(3) {
			fmt.Fprint(description, "; ", f.scheduleRandomFault())
		}
	}
	return s, description
}

// scheduleRandomFault returns the fault's description.
func (f *fleet) scheduleRandomFault() string {
	at, duration := faultTime+f.drawDuration(faultPeriod), time.Second+f.drawDuration(maxFaultDuration-2*time.Second)
	edges, kind := f.drawEdges(drawElement(f.random, 0.1, 0.3, 0.5, 1)), drawElement(f.random, "slow", "slow", "crash", "drain", "reset", "reports", "surge")
	switch kind {
	case "slow":
		lostShare := drawElement(f.random, 0.3, 0.5, 0.75)
		f.slowDown(edges, lostShare, at, duration)
		kind = fmt.Sprint("CPU loss ", lostShare)
	case "crash":
		edges = edges[:min(len(edges), (len(f.edges)+2)/3)]
		f.crash(edges, at, duration)
	case "drain":
		edges = edges[:min(len(edges), (len(f.edges)+2)/3)]
		f.drain(edges, at)
	case "reset":
		f.resetConnections(edges, at)
	case "reports":
		f.stopReports(at, duration)
	case "surge":
		f.addViewers(at, f.viewerCount/2, float64(f.viewerCount/2)/duration.Seconds())
	}
	return fmt.Sprintf("%s on %d at %.1f s for %.1f s", kind, len(edges), at.Seconds(), duration.Seconds())
}

// The faults may exceed every promise, so viewers may stall during them.
func TestFleetRecoversFromRandomFaults(t *testing.T) {
	t.Parallel()
	seedCount := *seedCountFlag
	if seedCount == 0 {
		seedCount = testutil.SelectByMode(6, 300)
	}
	for offset := range uint64(seedCount) {
		t.Run(fmt.Sprint("Seed", *seedFlag+offset), func(t *testing.T) {
			t.Parallel()
			s, description := drawScenario(*seedFlag + offset)
			r, total := runAndLog(t, s, 0)
			violation := r.checkRecovery(s.duration - observationDuration)
			if violation != nil {
				violation = fmt.Errorf("expected a recovery of %s\n%w\nreplay: go test ./test/fleet -run Random -seed %d -seeds 1 -timeline", description, violation, s.seed)
			}
			bound := testutil.BoundAtMost("the cohorts that are still stalled", total.stalledCount, total.playingCount/100)
			testutil.ExpectIntermittentFailure(t, "N421", violation, bound)
		})
	}
}
