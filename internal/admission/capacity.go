package admission

import (
	"math"
	"time"
)

const (
	// minSignificantLoad is the load below which a measurement is mostly fixed cost and sets no limit.
	minSignificantLoad = 0.15
	// From highLoad on, the capacity is the lowest estimate of the last one or two lowestRatePeriods.
	highLoad         = 0.6
	highCPULoad      = 0.78
	lowestRatePeriod = 2 * time.Second
	saturatedLoad    = 0.9
	// startupDiscount reduces the CPU's capacity when all of the measured bytes belong to startups.
	startupDiscount = 0.4
	// From reliableCPULoad on, fixed costs no longer distort the CPU's estimate.
	reliableCPULoad = 0.45
	// maxSessionlessLoad is the most CPU that is kept for clients who have not been admitted. The
	// transport serves them last, so viewers may take whatever they use beyond it.
	maxSessionlessLoad = 0.15
	// smoothingTime is the time constant of the estimator's moving averages for 1 s segments.
	smoothingTime = 1500 * time.Millisecond

	// fastLinkFactor times the highest rendition's rate is a fast link.
	fastLinkFactor = 6
	// minEvidenceCount is the least number of fast viewers whose transfer times show a load. Fewer may
	// have slowed down by themselves, and while the encoder is down they are the only samples.
	minEvidenceCount = 4
	// maxWaitFactor times the CPU's load is the longest burst that waiting for the CPU can explain.
	// The rest of the waits' spread is that of the viewers' round trips.
	maxWaitFactor = 2
	// maxWeightFactor times the mean rate bounds one viewer's weight, so that no single transfer decides.
	maxWeightFactor = 2
	// maxSizeFactor bounds the extrapolation from a small segment's transfer to the burst.
	maxSizeFactor = 4

	// A shareHistogram covers 0 to maxDurationShare segment durations.
	maxDurationShare = 2
	shareBucketCount = 256
)

// shareHistogram is a weighted histogram of times as shares of the segment duration.
type shareHistogram struct {
	weights     [shareBucketCount]float64
	total       float64
	sampleCount int
}

func (h *shareHistogram) add(share, weight float64) {
	h.weights[min(max(int(share*shareBucketCount/maxDurationShare), 0), shareBucketCount-1)] += weight
	h.total += weight
	h.sampleCount++
}

func (h *shareHistogram) findQuantile(quantile float64) float64 {
	remaining := quantile * h.total
	for index, weight := range h.weights {
		if remaining -= weight; remaining <= 0 {
			return float64(index) * maxDurationShare / shareBucketCount
		}
	}
	return maxDurationShare
}

// deliveryStatistics summarizes the latest delivery of each session, weighted by its rate.
type deliveryStatistics struct {
	// fastThroughput selects the viewers whose transfer times count: those who have once received
	// this many bytes a second. The others' times may be due to their own links.
	fastThroughput float64
	// meanRate is the demand per viewer.
	meanRate float64
	// queueing is the part of each transfer time above that viewer's best.
	waits, transfers, queueing shareHistogram
	// parallelRate is the part of servedRate that goes to players that block on a reload beside their downloads.
	// pollingRate is the part that goes to players that do not block.
	parallelRate, pollingRate, servedRate float64
	// capableCount is the number of viewers whose links have carried their renditions with ease.
	// lateCount is the number of those who now receive slower than they play.
	capableCount, lateCount int
	longestDuration         time.Duration
}

func (s *deliveryStatistics) add(t *transfer, duration time.Duration) {
	sample := &t.latest
	rate := float64(sample.byteCount) / duration.Seconds()
	s.servedRate += rate
	if sample.wasAwaited && !sample.isConfirmed {
		s.parallelRate += rate
	} else if !sample.isConfirmed && t.releasedAt.IsZero() {
		s.pollingRate += rate
	}
	if sample.wasAwaited {
		s.waits.add(sample.waitTime.Seconds()/duration.Seconds(), rate)
	}
	if t.bestThroughput >= max(s.fastThroughput, 1) {
		bestShare := rate / t.bestThroughput
		if sample.isConfirmed { // Its time includes a round trip, whatever its size.
			bestShare = max(bestShare, t.shortestConfirmedTime.Seconds()/duration.Seconds())
		}
		// On a shared link a small segment finishes early in the burst, in proportion to its size.
		queueingShare := sample.transferTime.Seconds()/duration.Seconds() - bestShare
		weight := min(rate, maxWeightFactor*s.meanRate)
		s.transfers.add(bestShare+queueingShare*min(max(s.meanRate/rate, 1), maxSizeFactor), weight)
		s.queueing.add(queueingShare, weight)
	}
	s.longestDuration = max(s.longestDuration, duration)
}

// isParallel reports whether most bytes go to players that cause a burst but confirm it late.
func (s *deliveryStatistics) isParallel() bool { return 2*s.parallelRate > s.servedRate }

// isPolling reports whether most bytes go to players that do not block.
func (s *deliveryStatistics) isPolling() bool { return 2*s.pollingRate > s.servedRate }

// estimateBurstShare returns the share of each segment duration that it takes to serve every viewer.
// Viewers that share a link finish together just before the end of the burst, or with packet loss
// some of them at its end. Viewers that wait for a CPU are served in turn, so their waits are
// spread evenly over the burst, on top of a round trip.
func (s *deliveryStatistics) estimateBurstShare(maxWaitShare float64) float64 {
	waitShare := min((s.waits.findQuantile(0.5)-s.waits.findQuantile(0.1))/0.4, maxWaitShare)
	if s.queueing.sampleCount < minEvidenceCount {
		return waitShare
	}
	if queueingShare := s.queueing.findQuantile(0.85); queueingShare < minQueueingShare {
		return waitShare + queueingShare // The rest of the transfer time does not depend on the load.
	}
	// A full link slows every viewer. Loss on the viewers' own paths slows only some at a time.
	endShare := max(1.1*s.transfers.findQuantile(0.6), s.transfers.findQuantile(0.85))
	return waitShare + min(endShare, 2.5*s.transfers.findQuantile(0.25))
}

// resourceAverage is a moving average of the rate that a resource served and of its load.
type resourceAverage struct {
	rate, load float64
}

func (a *resourceAverage) add(rate, load, weight float64) {
	a.rate += weight * (rate - a.rate)
	a.load += weight * (load - a.load)
}

// extrapolate returns the rate at which the load would be 1.
func (a *resourceAverage) extrapolate() float64 {
	if a.load < minSignificantLoad {
		return math.Inf(1)
	}
	return a.rate / a.load
}

// capacityEstimator derives the node's capacity from the CPU's busy time and from the length of the burst.
type capacityEstimator struct {
	// rate is the capacity in bytes a second. It is infinite while the load is insignificant.
	rate float64
	// load is the greater of the two loads.
	load float64
	// isSaturated is true if the CPU, or the transfers of at least minLinkLimit viewers, show saturatedLoad.
	isSaturated bool

	// cpu is busy without the part of sessionlessLoad above maxSessionlessLoad.
	cpu, busy, burst resourceAverage
	sessionlessLoad  float64
	// recentViewerLoad is the CPU's load without sessionlessLoad. It rises at once and falls slowly.
	recentViewerLoad float64
	// lowestRates holds the lowest estimate of the present and of the previous lowestRatePeriod.
	lowestRates     [2]float64
	periodStartedAt time.Time
	usage           Usage
	updatedAt       time.Time
}

// update takes one tick's measurements. provenRate is a rate that viewers are known to have received.
func (e *capacityEstimator) update(now time.Time, usage Usage, deliveries *deliveryStatistics, provenRate float64, includesCPU bool) {
	elapsed := now.Sub(e.updatedAt).Seconds()
	if elapsed <= 0 {
		return
	}
	if !e.updatedAt.IsZero() {
		timeConstant := smoothingTime.Seconds() * max(deliveries.longestDuration.Seconds(), 1)
		weight := 1 - math.Exp(-elapsed/timeConstant)
		// The CPU's load comes in bursts, so it needs the longer average.
		busyLoad, sessionlessLoad := (usage.BusyTime-e.usage.BusyTime).Seconds()/elapsed, (usage.SessionlessTime-e.usage.SessionlessTime).Seconds()/elapsed
		e.busy.add(float64(usage.BytesSent-e.usage.BytesSent)/elapsed, busyLoad, weight/2)
		e.sessionlessLoad += weight / 2 * (sessionlessLoad - e.sessionlessLoad)
		e.recentViewerLoad = max(min(busyLoad-sessionlessLoad, 1), e.recentViewerLoad*(1-weight))
		e.cpu = resourceAverage{e.busy.rate, e.busy.load - max(e.sessionlessLoad-maxSessionlessLoad, 0)}
		var maxWaitShare float64
		if includesCPU {
			maxWaitShare = maxWaitFactor * e.busy.load
		}
		burstShare := deliveries.estimateBurstShare(maxWaitShare)
		if e.burst.load < minSignificantLoad && burstShare >= minSignificantLoad {
			weight = 1 // Joins are not limited until this average is significant, so it must not lag.
		}
		e.burst.add(deliveries.servedRate, burstShare, weight)
	}
	e.usage, e.updatedAt = usage, now
	e.rate, e.load = e.burst.extrapolate(), max(e.cpu.load, e.burst.load)
	e.isSaturated = e.cpu.load > saturatedLoad || e.burst.load > saturatedLoad && deliveries.queueing.sampleCount >= minLinkLimit
	cpuRate := math.Inf(1)
	if includesCPU {
		// Downloads without pause cost less per byte than playback does, so a surge flatters the CPU.
		startupShare := max(1-e.burst.rate/max(e.cpu.rate, 1), 0)
		cpuRate = e.cpu.extrapolate() * (1 - startupDiscount*startupShare)
	}
	e.rate = min(e.rate, cpuRate)
	if now.Sub(e.periodStartedAt) >= lowestRatePeriod {
		e.lowestRates, e.periodStartedAt = [2]float64{e.rate, e.lowestRates[0]}, now
	}
	if e.load < highLoad {
		// Round trips and the viewers' own links add a load that does not grow with their number.
		e.rate = max(e.rate, provenRate)
		if e.cpu.load > reliableCPULoad {
			e.rate = min(e.rate, cpuRate) // A CPU under a quota proves more in a moment than it sustains.
		}
	}
	// The CPU's estimate is steady, and in a surge already low. It is followed closely until the CPU is nearly full.
	if isCPUBound := includesCPU && e.cpu.load > reliableCPULoad; e.load < highLoad || isCPUBound && e.cpu.load < highCPULoad {
		e.lowestRates = [2]float64{math.Inf(1), math.Inf(1)}
	} else {
		// An admission cannot be undone, so a crowd of waiting joins would fill every peak of the noise.
		e.lowestRates[0] = min(e.lowestRates[0], e.rate)
		e.rate = min(e.lowestRates[0], e.lowestRates[1])
	}
}
