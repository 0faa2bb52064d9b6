package admission

import (
	"math"
	"time"
)

const (
	// A rate that has changed by less than plateauRatio counts as the same.
	plateauRatio = 1.25
	// Workers that are busy for cpuBoundShare of a tick explain a constant rate by themselves.
	cpuBoundShare = 0.6
)

// plateauDetector finds a full link even if every connection is new, and cannot tell it from its own line. Its rates are in bytes a second.
type plateauDetector struct {
	// The rate has stayed near its smoothedRate since flowCount flows delivered firstRate.
	smoothedRate, firstRate, flowCount float64
	// These fields describe the previous tick.
	wasLow, wasDetected bool
}

// countFlows returns a number of connections that slow lines hardly raise, and retransmissions and delays do.
func countFlows(increase Usage) float64 {
	// equalCount is the number of equal connections that have the same sum and sum of squares. It also omits the
	// connections that TCP treats unfairly, so the actual number has more weight.
	byteCount := float64(max(increase.DistantBytes, 1))
	equalCount := byteCount * byteCount / float64(max(increase.DistantByteSquares, 1))
	flowCount := math.Pow(equalCount, 0.25) * math.Pow(float64(increase.PathSamples), 0.75)
	congestion := float64(increase.BytesRetransmitted)/byteCount + float64(increase.DelayedSamples)/float64(max(increase.PathSamples, 1))
	return max(flowCount*(1+congestion), minRemoteQueueSamples)
}

// detectPlateau takes a tick of length elapsed that delivered rate. It reports whether each flow delivers half as much as
// before, while their sum has not fallen.
func (d *plateauDetector) detectPlateau(increase Usage, rate float64, elapsed time.Duration) bool {
	isLow := rate < d.smoothedRate/plateauRatio
	if isLow && !d.wasLow { // A worker that samples late reports its bytes with the next tick.
		d.wasLow = true
		return false
	}
	flowCount := countFlows(increase)
	isCPUBound := increase.BusyTime.Seconds() > cpuBoundShare*elapsed.Seconds()*float64(increase.StartedWorkerCount)
	isPaced := increase.HasLinkWaiters && float64(increase.BytesSent) < plateauRatio*d.smoothedRate*elapsed.Seconds()
	// The link may have filled late in the plateau's first tick, so the rate may rise further than it may fall.
	if isLow || rate >= 2*d.smoothedRate || isCPUBound || isPaced && !d.wasDetected {
		*d = plateauDetector{smoothedRate: rate, firstRate: rate, flowCount: flowCount}
		return false
	}
	flowCount /= max(rate/d.firstRate, 1)
	// An audience whose lines become slower over several seconds is no evidence.
	d.flowCount += (flowCount - d.flowCount) * elapsed.Seconds() / averagingTime.Seconds()
	if !d.wasLow {
		d.smoothedRate = (d.smoothedRate + rate) / 2
	}
	d.wasLow, d.wasDetected = false, flowCount > 2*d.flowCount
	return d.wasDetected
}
