package admission

import (
	"time"
)

// Behind a proxy, the requests of most players show the end of a download only once they fall behind. A burst probe makes them
// download together, and so late that the next request follows at once. That measures the path.
const (
	// Probes are needed if more than minUntimedShare of the demand has such players.
	minUntimedShare = 0.25
	// A burst that has slowed no downloads lets the demand grow by at least minProbedGrowthRatio, so that an audience on slow lines grows too.
	minProbedGrowthRatio = 1.2
	// A burst that timed minConclusiveCount downloads, and ran at conclusiveRatio times the demand, does not need that rule.
	minConclusiveCount, conclusiveRatio = 12, 1.6
	// Fast lines would show a higher rate if the path had it, so that rule lets them fill only maxBurstRateShare of the highest one.
	maxBurstRateShare = 0.8
	// Up to minProbedViewerCount viewers are too few for the probes to hold back a join.
	minProbedViewerCount = 2 * minViewerCount
	// The next probe starts at probeThresholdShare of the demand that the previous one allows, so that it holds back no gradual joins.
	probeThresholdShare = 0.8
	// While the probes show nothing new, their interval grows by half and by probeIntervalStep, up to maxProbeInterval.
	probeIntervalStep, maxProbeInterval = 250 * time.Millisecond, time.Minute
)

// Burst is the result of a probe. Its rates are in bytes a second.
type Burst struct {
	// DemandRate is what the sessions needed at their measured rates.
	DemandRate float64
	// Rate is a lower bound of the path's capacity, from TimedCount downloads. It is 0 if they are too few.
	Rate       float64
	TimedCount int
	// IsContended is true if the downloads took much longer than on the viewers' own lines, so that Rate is the capacity.
	// IsSlowed is true if they took somewhat longer, which lossy lines can explain too.
	IsContended, IsSlowed bool
	// HasFastLines is true if most bytes went to viewers whose own lines have been much faster than their renditions.
	HasFastLines bool
}

// probedCapacity is what the bursts have shown.
type probedCapacity struct {
	// rate is the capacity in bytes a second if isLimit. Otherwise it is only assumed to fit.
	rate    float64
	isLimit bool
	// peak is the latest burst that was clearly faster than the earlier ones, or that confirmed the limit. It ended age ago.
	peak Burst
	age  time.Duration
	// maxBurstRate is the highest Burst.Rate.
	maxBurstRate float64
	// calmCount is the number of bursts since one was slowed, and emptyCount that since one had a Rate.
	calmCount, emptyCount int
	// isNeeded is true while the audience's requests would not show a full path.
	isNeeded bool
	// The next probe may start after delay, which the latest one set to interval.
	delay, interval time.Duration
}

// addSample takes a tick of length elapsed, in which demandRate was reserved.
func (p *probedCapacity) addSample(audience Audience, demandRate float64, elapsed time.Duration) {
	if p.delay -= elapsed; audience.IsPlaying {
		p.isNeeded = audience.UntimedShare > minUntimedShare
	}
	if p.age += elapsed; p.age > retestInterval {
		*p = probedCapacity{rate: min(p.rate, 2*demandRate), isNeeded: p.isNeeded}
	}
	if audience.Burst != nil {
		p.addBurst(*audience.Burst)
	}
}

func (p *probedCapacity) addBurst(burst Burst) {
	if p.calmCount++; burst.IsSlowed {
		p.calmCount = 0
	}
	if p.emptyCount++; burst.Rate > 0 {
		p.emptyCount = 0
	}
	p.maxBurstRate = max(p.maxBurstRate, burst.Rate)
	previousRate, isFaster := p.rate, burst.Rate > provenRateMargin*p.peak.Rate
	if isFaster && !p.isLimit || burst.IsContended {
		p.peak, p.age = burst, 0
	}
	// An audience that has shown a rate far above its demand would show a higher one after its growth, if the path had it.
	isConclusive := p.peak.TimedCount >= minConclusiveCount && (p.isLimit || p.peak.Rate > conclusiveRatio*p.peak.DemandRate)
	switch {
	case burst.IsContended && p.isLimit && max(burst.Rate, p.rate) < plateauRatio*min(burst.Rate, p.rate):
		p.rate = (p.rate + burst.Rate) / 2 // Refused viewers would fill the highest of the measurements.
	case burst.IsContended:
		p.rate, p.isLimit = burst.Rate, true
	case p.isLimit && burst.Rate < plateauRatio*p.rate && (isConclusive || p.calmCount < 3):
	case p.isLimit:
		p.rate, p.isLimit, p.peak = max(p.rate, burst.Rate), false, burst
	case isConclusive || p.calmCount < 2 && p.peak.TimedCount >= minConclusiveCount || burst.IsSlowed || p.emptyCount == 1:
		p.rate = max(p.rate, burst.Rate)
	case burst.HasFastLines:
		p.rate = max(p.rate, min(minProbedGrowthRatio*burst.DemandRate, maxBurstRateShare*p.maxBurstRate)/joinShare)
	default:
		p.rate = max(p.rate, burst.Rate, minProbedGrowthRatio*burst.DemandRate/joinShare)
	}
	if max(p.rate, previousRate) > provenRateMargin*min(p.rate, previousRate) {
		p.interval = 0
	}
	p.delay, p.interval = p.interval, min(p.interval*3/2+probeIntervalStep, maxProbeInterval)
}

// allowsDemand reports whether demandRate, in measured bytes a second, needs no further probe.
func (p *probedCapacity) allowsDemand(demandRate float64) bool {
	return !p.isNeeded || demandRate <= joinShare*p.rate
}

// ShouldProbe reports whether the caller must start a burst probe, and pass its result to Tick. measuredShare is the ratio
// of the rate that the encoders produce to the reserved one.
func (c *Controller) ShouldProbe(measuredShare float64) bool {
	m, evidence := c.getMeasurements(), &c.latest.Load().evidence
	limits, reserved := &m.Limits, m.Load
	probed, demandRate := &evidence.probed, reserved.sumDemand().ByteRate/probeThresholdShare
	if !limits.needsEvidence() || reserved.Count < minViewerCount || evidence.isDistant || c.IsLate() || probed.delay > 0 {
		return false
	} else if probed.isLimit {
		return demandRate > m.getJoinPriority().measuredShare*probed.rate
	}
	return measuredShare*demandRate > max(assumedRate, joinShare*evidence.provenRate) && !probed.allowsDemand(measuredShare*demandRate)
}

// GetDemandRate returns the bytes a second that the sessions which have requested a rendition have reserved.
func (c *Controller) GetDemandRate() float64 { return c.reserved.load().Watching.ByteRate }
