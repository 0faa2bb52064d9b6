package admission

import (
	"math"
	"time"
)

const (
	// requestCostBytes is the number of bytes whose sending costs as much CPU as one request. Its error
	// matters only until the mix of bytes and requests has been measured. Too high a value would overfill an edge under a still picture.
	requestCostBytes = 40 << 10
	// The time constants of the cost's two moving averages are in busy time, so that idleness changes
	// nothing. The higher cost counts: a CPU's speed varies, and waiting joins would fill each of its peaks.
	shortAveragingTime, longAveragingTime = 2 * time.Second, 10 * time.Second
	// Interrupts do interruptShare of the work for a distant peer's bytes, as it acknowledges them. The
	// busy time includes only those that hit a busy worker, so only those count as work done.
	interruptShare = 0.2
	// A larger body costs a distant viewer's connection more for each byte. Reserved bytes that a still picture
	// does not send may therefore cost extrapolationError more than the measured ones.
	extrapolationError = 0.22
	// minBusyTime is the shortest measurement that a few preemptions do not dominate.
	minBusyTime = 250 * time.Millisecond
)

// computeWork returns the CPU's work for demand, in bytes.
func computeWork(demand Demand) float64 {
	return demand.ByteRate + requestCostBytes*demand.RequestRate
}

// cpuEstimator measures the work that the transport does for sessions in a second of busy time.
type cpuEstimator struct {
	short, long workAverage
	// unfetchedShare is the recent share of the reserved bytes that distant viewers have not fetched.
	unfetchedShare float64
	// boundTickCount counts the latest ticks in which sessions have used all of the CPU. recentTickCount counts down from the last of them.
	boundTickCount, recentTickCount int
}

type workAverage struct {
	work, busySeconds float64
}

func (a *workAverage) addWork(work float64, busyTime, averagingTime time.Duration) {
	weight := math.Exp(-busyTime.Seconds() / averagingTime.Seconds())
	a.work, a.busySeconds = weight*a.work+work, weight*a.busySeconds+busyTime.Seconds()
}

// addSample takes the increase of the transport's totals during a tick of length elapsed. It ignores a
// tick that includes a pause, and prefers those with few handshakes, whose interrupts and garbage the
// sessions would be charged for.
func (e *cpuEstimator) addSample(increase Usage, audience Audience, elapsed time.Duration) {
	if increase.isCPUBound(elapsed) {
		e.boundTickCount, e.recentTickCount = e.boundTickCount+1, evidenceTickCount
	} else {
		e.boundTickCount, e.recentTickCount = 0, e.recentTickCount-1
	}
	if increase.BusyTime >= MinPauseDuration || e.isMeasured() && increase.SessionlessTime > increase.BusyTime/2 {
		return
	}
	byteCount, busyTime := float64(increase.BytesSent), max(increase.BusyTime-increase.SessionlessTime, 0)
	if audience.isDistant() {
		busyShare := min(busyTime.Seconds()/elapsed.Seconds(), 1)
		byteCount += interruptShare * (busyShare*float64(increase.BytesAcknowledged) - byteCount)
	}
	work := computeWork(Demand{byteCount, float64(increase.RequestCount)})
	if audience.FetchedShare > 0 && audience.isDistant() {
		e.unfetchedShare += (1 - audience.FetchedShare - e.unfetchedShare) * TickInterval.Seconds() / shortAveragingTime.Seconds()
	}
	e.short.addWork(work, busyTime, shortAveragingTime)
	e.long.addWork(work, busyTime, longAveragingTime)
}

// reduceWeight keeps the estimate, but lets the next measurements replace it quickly.
func (e *cpuEstimator) reduceWeight() {
	if e.isMeasured() {
		e.short = workAverage{e.getMeasuredRate() * minBusyTime.Seconds(), minBusyTime.Seconds()}
		e.long = e.short
	}
}

func (e *cpuEstimator) wasBoundRecently() bool { return e.recentTickCount > 0 }

func (e *cpuEstimator) isMeasured() bool { return e.long.busySeconds >= minBusyTime.Seconds() }

// getCapacity returns the work per second, or infinity before the first measurement.
func (e *cpuEstimator) getCapacity() float64 {
	if !e.isMeasured() {
		return math.Inf(1)
	}
	return e.getMeasuredRate() / (1 + extrapolationError*max(e.unfetchedShare, 0))
}

func (e *cpuEstimator) getMeasuredRate() float64 {
	return max(min(e.short.work/e.short.busySeconds, e.long.work/e.long.busySeconds), 1)
}
