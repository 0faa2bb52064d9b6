package admission

import (
	"math"
	"time"
)

const (
	// requestCostBytes is the number of bytes whose sending costs as much CPU as one request. Its error
	// matters only until the mix of bytes and requests has been measured.
	requestCostBytes = 32 << 10
	// cpuAveragingTime is the time constant of the cost's moving average. It is in busy time, so that
	// idleness changes nothing.
	cpuAveragingTime = 2 * time.Second
	// minBusyTime is the shortest measurement that a few preemptions do not dominate.
	minBusyTime = 250 * time.Millisecond
)

// computeWork returns the CPU's work for demand, in bytes.
func computeWork(demand Demand) float64 {
	return demand.ByteRate + requestCostBytes*demand.RequestRate
}

// cpuEstimator measures the work that the transport does for sessions in a second of busy time.
type cpuEstimator struct {
	work, busySeconds float64
}

// addSample takes the increase of the transport's totals during one tick. It ignores a tick with many
// handshakes, whose interrupts and garbage the sessions would be charged for, and one that includes a pause.
func (e *cpuEstimator) addSample(increase Usage) {
	if increase.SessionlessTime > increase.BusyTime/4 || increase.BusyTime >= MinPauseDuration {
		return
	}
	busySeconds := max(increase.BusyTime-increase.SessionlessTime, 0).Seconds()
	weight := math.Exp(-busySeconds / cpuAveragingTime.Seconds())
	e.work = weight*e.work + computeWork(Demand{float64(increase.BytesSent), float64(increase.RequestCount)})
	e.busySeconds = weight*e.busySeconds + busySeconds
}

// getCapacity returns the work per second, or infinity before the first measurement.
func (e *cpuEstimator) getCapacity() float64 {
	if e.busySeconds < minBusyTime.Seconds() {
		return math.Inf(1)
	}
	return max(e.work/e.busySeconds, 1)
}
