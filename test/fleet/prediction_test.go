package fleet

import (
	"flag"
	"strings"
	"testing"
	"time"
)

// plan holds the flags of BenchmarkPlan. Those that bench/scale has too have its names.
var plan = struct {
	scenario
	edgeCount, microsecondsPerViewer *int
	coreCount                        *float64
	holdDuration                     *time.Duration
	faults                           *string
}{
	edgeCount:             flag.Int("edges", 60, "the number of edges"),
	coreCount:             flag.Float64("cores", 4, "each edge's cores"),
	microsecondsPerViewer: flag.Int("viewer-cost", 0, "the measured busy µs per viewer-second, to which all costs are scaled"),
	holdDuration:          flag.Duration("hold", 20*time.Second, "the time between the last join and the first fault"),
	faults:                flag.String("faults", "", "a list of slow, bursts, correlated, demand and zone"),
}

func init() {
	flag.IntVar(&plan.zoneCount, "zones", 10, "the number of zones")
	flag.IntVar(&plan.continentCount, "continents", 1, "the number of groups of zones that share their load")
	flag.Float64Var(&plan.generatorCostRatio, "generator-cost", 0, "the CPU time of a load generator on the edge's cores, as a ratio to the edge's")
	flag.DurationVar(&plan.meanExtraRoundTrip, "round-trip", 0, "the mean of a viewer's round trip beyond 25 ms")
	flag.IntVar(&plan.viewerCount, "viewers", 540_000, "the number of viewers")
	flag.IntVar(&plan.cohortSize, "cohort", 40, "the viewers that one simulated viewer stands for; at most a 200th of an edge's")
	flag.IntVar(&plan.maxViewers, "max-viewers", 0, "each edge's configured limit")
	flag.Float64Var(&plan.joinRate, "join-rate", 15_000, "the joins a second")
	flag.Float64Var(&plan.hotShare, "popular-share", 0.5, "the share of the joins that are for the first zone")
	flag.Float64Var(&plan.partShare, "part-share", 0, "the share of the viewers that ask for parts")
	flag.Float64Var(&plan.bitrateScale, "bitrate-scale", 0.1, "the factor for the reference bitrates")
	flag.Float64Var(&plan.stealShare, "steal", 0, "the share of each CPU that is always stolen")
	flag.Float64Var(&plan.noiseShare, "noise", 0, "the mean of stolen time over the sum of stolen and busy time; it varies among the machines")
	flag.DurationVar(&plan.segmentDuration, "segment-duration", time.Second, "the duration of a segment")
	flag.DurationVar(&plan.costs.handshake, "handshake-cost", measuredCosts.handshake, "the CPU time of a TLS handshake")
}

// planFaultDuration and planRecoveryDuration are the defaults of bench/scale.
const planFaultDuration, planRecoveryDuration = 15 * time.Second, 20 * time.Second

func (f *fleet) schedulePlanFault(b *testing.B, name string, at time.Duration) {
	switch name {
	case "slow":
		f.slowDown(f.drawEdges(0.05), 0.5, at, planFaultDuration)
	case "bursts":
		f.slowDownInBursts(0.1, at, at+planFaultDuration)
	case "correlated":
		f.crash(f.drawEdges(0.3), at, time.Second)
	case "demand":
		f.addViewers(at, f.viewerCount*3/10, f.joinRate)
	case "zone":
		for index := 0; index < len(f.edges); index += f.zoneCount {
			f.schedule(at, f.edges[index].endProcess)
		}
	default:
		b.Fatalf("-faults: expected slow, bursts, correlated, demand or zone, got %q", name)
	}
}

// BenchmarkPlan predicts a run of bench/scale, phase by phase:
//
//	go test ./test/fleet -run '^$' -bench Plan -edges 1000 -viewers 10000000 -join-rate 100000 -segment-duration 4s -faults bursts,zone
func BenchmarkPlan(b *testing.B) {
	s := newScenario(plan.zoneCount, *plan.edgeCount/plan.zoneCount, plan.viewerCount)
	s.coreCounts, s.cohortSize, s.maxViewers, s.hasZoneReserve = []float64{*plan.coreCount}, plan.cohortSize, plan.maxViewers, true
	s.joinRate, s.partShare, s.bitrateScale, s.segmentDuration = plan.joinRate, plan.partShare, plan.bitrateScale, plan.segmentDuration
	s.continentCount, s.meanExtraRoundTrip = plan.continentCount, plan.meanExtraRoundTrip
	s.hotShare = max(plan.hotShare*float64(s.zoneCount)-1, 0) / float64(max(s.zoneCount-1, 1)) // The other joins include that zone.
	if s.costs.handshake = plan.costs.handshake; *plan.microsecondsPerViewer > 0 {
		factor := float64(*plan.microsecondsPerViewer) / 1e6 * s.computeCapacity() / (*plan.coreCount * float64(s.zoneCount*s.edgesPerZone))
		s.costs.request, s.costs.nanosecondsPerByte = time.Duration(factor*float64(s.costs.request)), factor*s.costs.nanosecondsPerByte
	}
	s.stealShare, s.noiseShare, s.generatorCostRatio = plan.stealShare, plan.noiseShare, plan.generatorCostRatio

	names := append([]string{"join", "peak"}, strings.FieldsFunc(*plan.faults, func(letter rune) bool { return letter == ',' })...)
	joinEnd := time.Duration(float64(s.viewerCount)/s.joinRate+3) * time.Second
	starts := []time.Duration{0, joinEnd, joinEnd + *plan.holdDuration}
	for range names[2:] {
		starts = append(starts, starts[len(starts)-1]+planFaultDuration+planRecoveryDuration)
	}
	s.duration = starts[len(names)]
	s.scheduleFaults = func(f *fleet) {
		for index, name := range names[2:] {
			f.schedulePlanFault(b, name, starts[2+index]+f.drawDuration(time.Second))
		}
	}
	for b.Loop() {
		r, _ := runAndLog(b, s, 0)
		for index, name := range names {
			untilEnd := result{scenario: s, seconds: r.seconds[:starts[index+1]/time.Second]}
			b.Logf("result: %s: %s", name, r.formatSecond(untilEnd.sum(starts[index])))
		}
	}
}
