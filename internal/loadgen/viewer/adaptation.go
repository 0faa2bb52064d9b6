package viewer

import (
	"math"
	"time"
)

// The values are the defaults of hls.js 1.7 for live streams, with its configuration keys.
const (
	fastHalfLife       = 3    // abrEwmaFastLive, in seconds of transfer
	slowHalfLife       = 9    // abrEwmaSlowLive
	minInitialEstimate = 5e5  // abrEwmaDefaultEstimate
	maxInitialEstimate = 5e6  // abrEwmaDefaultEstimateMax
	bandwidthFactor    = 0.95 // abrBandWidthFactor
	upSwitchFactor     = 0.7  // abrBandWidthUpFactor
	initialLatency     = 100 * time.Millisecond
)

// movingAverage is an exponentially weighted mean.
type movingAverage struct{ weightedSum, weightSum float64 }

func (a *movingAverage) addSample(value, halfLifeCount float64) {
	decay := math.Exp2(-halfLifeCount)
	a.weightedSum, a.weightSum = a.weightedSum*decay+value*(1-decay), a.weightSum*decay+1-decay
}

// getMean returns initialValue until there is a sample.
func (a movingAverage) getMean(initialValue float64) float64 {
	if a.weightSum == 0 {
		return initialValue
	}
	return a.weightedSum / a.weightSum
}

// transfer is the progress of one segment request.
type transfer struct {
	// latency and elapsed run from the request to its response header and to the present.
	latency, elapsed          time.Duration
	receivedBytes, totalBytes int
}

// adaptation chooses a viewer's level from its throughput and its buffer. It performs no I/O.
type adaptation struct {
	initialEstimate     float64
	fast, slow, latency movingAverage
}

// chooseFirstLevel returns the level at which playback starts.
func (a *adaptation) chooseFirstLevel(levels []level, firstListedBandwidth int) int {
	a.initialEstimate = min(max(float64(firstListedBandwidth), minInitialEstimate), maxInitialEstimate)
	index := len(levels) - 1
	for index > 0 && float64(levels[index].bandwidth) > a.initialEstimate {
		index--
	}
	return index
}

func (a *adaptation) estimateLatency() time.Duration {
	return time.Duration(a.latency.getMean(float64(initialLatency)))
}

// recordTransfer samples a completed transfer. A wait beyond the usual latency counts as transfer time.
func (a *adaptation) recordTransfer(completed transfer) {
	latencyWeight := math.Sqrt2 * math.Exp(-completed.latency.Seconds()*completed.latency.Seconds()/2)
	a.latency.addSample(float64(completed.latency), latencyWeight/slowHalfLife)
	seconds := max(completed.elapsed-min(completed.latency, a.estimateLatency()), time.Millisecond).Seconds()
	bitsPerSecond := 8 * float64(completed.receivedBytes) / seconds
	a.fast.addSample(bitsPerSecond, seconds/fastHalfLife)
	a.slow.addSample(bitsPerSecond, seconds/slowHalfLife)
}

// chooseLevel returns the highest level that the throughput sustains and that is not refused at now.
func (a *adaptation) chooseLevel(levels []level, currentIndex int, now time.Time) int {
	estimate := min(a.fast.getMean(a.initialEstimate), a.slow.getMean(a.initialEstimate))
	for index := len(levels) - 1; index > 0; index-- {
		factor := bandwidthFactor
		if index > currentIndex {
			factor = upSwitchFactor
		}
		if factor*estimate >= float64(levels[index].bandwidth) && !now.Before(levels[index].retryTime) {
			return index
		}
	}
	return 0
}

// abandonTransfer reports whether partial, a segment of duration at currentIndex, would outlast
// bufferLength while a lower level would take less than half as long. If so, the estimate restarts
// at a value for which chooseLevel returns that level.
func (a *adaptation) abandonTransfer(levels []level, currentIndex int, partial transfer, duration, bufferLength time.Duration) bool {
	latency := a.estimateLatency()
	if currentIndex == 0 || partial.elapsed <= max(latency, duration/2) {
		return false
	}
	secondsPerByte := (partial.elapsed - partial.latency).Seconds() / float64(partial.receivedBytes)
	remainingSeconds := float64(partial.totalBytes-partial.receivedBytes) * secondsPerByte
	if remainingSeconds <= max(bufferLength, 0).Seconds() {
		return false
	}
	// A switch needs one request for the playlist and one for the segment.
	estimateSeconds := func(index int) float64 {
		return 2*latency.Seconds() + float64(levels[index].bandwidth)/8*duration.Seconds()*secondsPerByte
	}
	index := currentIndex - 1
	for index > 0 && estimateSeconds(index) >= min(bufferLength, duration+latency).Seconds() {
		index--
	}
	if !(remainingSeconds > 2*estimateSeconds(index)) {
		return false
	}
	*a = adaptation{initialEstimate: float64(levels[index].bandwidth+1) / bandwidthFactor}
	return true
}
