package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// congestionRetention is how long a congestion limits the capacity after its last evidence.
	congestionRetention = 5 * time.Minute
	// surgeRetention is how long a surge lasts after the ramp last deferred a join.
	surgeRetention = 2 * time.Second
	// minQueueingShare is the least added transfer time, in segment durations, that shows a queue.
	minQueueingShare = 0.12
	// localLinkFactor times the highest rendition's rate is a segment in 20 ms.
	localLinkFactor = 50
	// startupSampleCount is the number of sessions whose first transfers are compared with each other.
	startupSampleCount = 16
)

// congestionDetector notices when a surge of joins saturates the link. The highest proven throughput
// is then the link's rate, which is more exact than the length of the burst, and needs no burst.
//
// Slow transfers alone are no evidence, because viewers' own links differ a hundredfold.
type congestionDetector struct {
	// samples holds the throughputs of the latest sessions' first transfers, in bytes a second.
	samples []float64
	// highestRate is the highest sample so far, and highestQuartile the highest upper quartile of samples.
	highestRate, highestQuartile float64
	// slowdown is how many times slower new viewers are than earlier ones were.
	slowdown float64
	// recentRate is the upper quartile of samples.
	recentRate float64

	congestedUntil time.Time
	// linkRate is the highest proven throughput since the congestion began.
	linkRate float64
}

// update takes one tick's measurements. highestRenditionRate is in bytes a second.
func (d *congestionDetector) update(now time.Time, isSurge bool, deliveries *deliveryStatistics, startupRates []float64, highestRenditionRate, provenRate float64) {
	hasFairShares := false
	for _, rate := range startupRates {
		d.highestRate = max(d.highestRate, rate)
		d.samples = append(d.samples[max(len(d.samples)+1-startupSampleCount, 0):], rate)
	}
	if len(startupRates) > 0 && len(d.samples) >= minStartingCount {
		sorted := slices.Sorted(slices.Values(d.samples))
		slow, fast := sorted[len(sorted)/4], sorted[len(sorted)*3/4-1]
		d.highestQuartile = max(d.highestQuartile, fast)
		d.recentRate = fast
		d.slowdown = d.highestQuartile / fast
		// New viewers who all get the same rate, far below an earlier one, are sharing a link. This
		// holds behind a buffering proxy too, where the sockets show nothing.
		// Loss makes the shares unequal, but then the first viewers may have been too fast for their own
		// links to explain the rest. Viewers who cannot keep up at all are crawling.
		isEqual := sorted[len(sorted)-2] < 1.7*slow && 4*fast < d.highestRate
		hasFairShares = len(sorted) == startupSampleCount && (isEqual || d.hasLocalViewers(highestRenditionRate) && d.slowdown > 5) &&
			highestRenditionRate/fast > minQueueingShare && fast > highestRenditionRate/2
	}
	// Viewers who have been fast before and are slow now are waiting for this node.
	// Packet loss slows some of them at any time, so it takes most of them. Few samples, or half and
	// slower startups, are enough only if a handful of viewers could have produced the whole throughput.
	queueing, isSmallLink := &deliveries.queueing, 5*d.highestRate > provenRate
	hasQueue := queueing.findQuantile(0.25) > minQueueingShare && (queueing.sampleCount >= 8 || queueing.sampleCount >= 3 && isSmallLink) ||
		queueing.findQuantile(0.5) > minQueueingShare && queueing.sampleCount >= 2 && isSmallLink && d.slowdown > 2
	if isSurge && (hasFairShares || hasQueue) {
		if !now.Before(d.congestedUntil) {
			d.linkRate = 0
		}
		d.congestedUntil = now.Add(congestionRetention)
	}
	d.linkRate = max(d.linkRate, provenRate)
}

// hasLocalViewers reports whether a first transfer was faster than slow start allows across the internet.
func (d *congestionDetector) hasLocalViewers(highestRenditionRate float64) bool {
	return d.highestRate > localLinkFactor*highestRenditionRate
}

// getCapacity returns the link's rate in bytes a second, or infinity if it is unknown.
func (d *congestionDetector) getCapacity(now time.Time) float64 {
	if now.Before(d.congestedUntil) {
		return d.linkRate
	}
	return math.Inf(1)
}
