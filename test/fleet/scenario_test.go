package fleet

import (
	"time"
)

// costs is the CPU time of an edge's work on one core.
type costs struct {
	handshake, request time.Duration
	nanosecondsPerByte float64
}

// measuredCosts fit Zen 3 cores on the household path: 125 µs for a viewer-second at 46 kB/s, and 600 µs at 462 kB/s.
var measuredCosts = costs{handshake: 520 * time.Microsecond, request: 36 * time.Microsecond, nanosecondsPerByte: 1.14}

// referenceLadder holds the bytes a second of the reference load's renditions, and referenceLevels the choices of ten viewers.
var (
	referenceLadder = []float64{1e5, 2e5, 3.75e5, 7.5e5}
	referenceLevels = []int{3, 2, 1, 3, 2, 3, 0, 1, 2, 3}
)

// scenario describes one run. Equal scenarios give equal results, on any number of cores.
type scenario struct {
	seed                    uint64
	zoneCount, edgesPerZone int
	// The zones of one continent share their load. bench/scale has one.
	continentCount int
	// coreCounts is repeated over the edges of each zone.
	coreCounts []float64
	costs      costs
	// stealShare of every CPU goes to other tenants.
	stealShare float64
	// noiseShare more is lost on average, unevenly over the edges and the time. It is stolen time over the sum of stolen and busy time.
	noiseShare float64
	// generatorCostRatio is the CPU time that a load generator on the edge's cores spends for each second of the edge's.
	generatorCostRatio float64
	// maxViewers is each edge's configured limit, or 0.
	maxViewers int
	// hasZoneReserve is routing.reserve: zone.
	hasZoneReserve bool
	// linkDelay is the time that a load report needs from one tier to the next.
	linkDelay time.Duration

	// One simulated viewer stands for cohortSize real ones, and costs that many times as much.
	viewerCount, cohortSize int
	// hotShare of the joins are for the first zone, and the rest for all zones.
	joinRate, hotShare float64
	// forgetfulShare of the players request their listed edge again at each reload after a redirect, as all but Shaka Player do.
	forgetfulShare float64
	// A round trip takes two steps, and an exponentially distributed time with this mean.
	meanExtraRoundTrip time.Duration
	// partShare of the viewers ask for parts.
	partShare       float64
	bitrateScale    float64
	segmentDuration time.Duration

	duration time.Duration
	// scheduleFaults may be nil.
	scheduleFaults func(*fleet)
}

// newScenario returns phones on four-core edges, who join within 20 s.
func newScenario(zoneCount, edgesPerZone, viewerCount int) scenario {
	return scenario{
		seed: *seedFlag, zoneCount: zoneCount, edgesPerZone: edgesPerZone, continentCount: 3,
		coreCounts: []float64{4}, costs: measuredCosts,
		linkDelay: 20 * time.Millisecond, viewerCount: viewerCount, cohortSize: 40, joinRate: float64(viewerCount) / 20,
		meanExtraRoundTrip: 25 * time.Millisecond, bitrateScale: 0.1, segmentDuration: time.Second, duration: time.Minute,
	}
}

// computeViewerCost returns the cores that one viewer of level needs, if the encoder produces its declared rate.
func (s *scenario) computeViewerCost(level int) float64 {
	requestRate := 2 * ((1-s.partShare)/s.segmentDuration.Seconds() + s.partShare/partDuration.Seconds())
	return s.bitrateScale*referenceLadder[level]*s.costs.nanosecondsPerByte/1e9 + requestRate*s.costs.request.Seconds()
}

// computeCapacity returns the number of viewers that would keep every core busy.
func (s *scenario) computeCapacity() float64 {
	var coreCount, meanCost float64
	for index := range s.edgesPerZone {
		coreCount += float64(s.zoneCount) * s.coreCounts[index%len(s.coreCounts)] * (1 - s.stealShare) * (1 - s.noiseShare) / (1 + s.generatorCostRatio)
	}
	for _, level := range referenceLevels {
		meanCost += s.computeViewerCost(level) / float64(len(referenceLevels))
	}
	return coreCount / meanCost
}

// fillTo sets the audience to share of the capacity, and lets it join within joinDuration.
func (s *scenario) fillTo(share float64, joinDuration time.Duration) {
	s.viewerCount = int(share * s.computeCapacity())
	s.joinRate = float64(s.viewerCount) / joinDuration.Seconds()
}
