package admission

import (
	"math"
	"time"
)

const (
	// requestCostBytes is the number of bytes whose sending costs as much CPU as one request. Its error
	// matters only until the mix of bytes and requests has been measured.
	requestCostBytes = 32 << 10
	// The time constants of the cost's two moving averages are in busy time, so that idleness changes
	// nothing. The higher cost counts: a CPU's speed varies, and waiting joins would fill each of its peaks.
	shortAveragingTime, longAveragingTime = 2 * time.Second, 20 * time.Second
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
}

type workAverage struct {
	work, busySeconds float64
}

func (a *workAverage) addWork(work float64, busyTime, averagingTime time.Duration) {
	weight := math.Exp(-busyTime.Seconds() / averagingTime.Seconds())
	a.work, a.busySeconds = weight*a.work+work, weight*a.busySeconds+busyTime.Seconds()
}

// addSample takes the increase of the transport's totals during one tick. It ignores a tick with many
// handshakes, whose interrupts and garbage the sessions would be charged for, and one that includes a pause.
func (e *cpuEstimator) addSample(increase Usage) {
	if increase.SessionlessTime > increase.BusyTime/4 || increase.BusyTime >= MinPauseDuration {
		return
	}
	work, busyTime := computeWork(Demand{float64(increase.BytesSent), float64(increase.RequestCount)}), increase.BusyTime-increase.SessionlessTime
	e.short.addWork(work, busyTime, shortAveragingTime)
	e.long.addWork(work, busyTime, longAveragingTime)
}

// getCapacity returns the work per second, or infinity before the first measurement.
func (e *cpuEstimator) getCapacity() float64 {
	if e.long.busySeconds < minBusyTime.Seconds() {
		return math.Inf(1)
	}
	return max(min(e.short.work/e.short.busySeconds, e.long.work/e.long.busySeconds), 1)
}
