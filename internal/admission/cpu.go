package admission

import (
	"math"
	"time"
)

const (
	// minBusyTime is the shortest measurement that a few preemptions do not dominate.
	minBusyTime = 20 * time.Millisecond
	// The first startupBusyTime of a node is mostly for new connections, which cost startupFactor times as much as later.
	startupBusyTime, startupFactor = 600 * time.Millisecond, 1.3
	// minSpeedShare of its present speed is the least that a shared CPU is expected to have. Less is a fault.
	minSpeedShare = 0.75
	// maxSlowReaderShare bounds the factor by which slow readers raise the measured work.
	maxSlowReaderShare = 0.9
	// A byte to a distant viewer costs interruptFactor times its write. The busy time of an idle worker omits those interrupts.
	interruptFactor = 1.3
	// A longer time than maxPreemptionDuration without a worker's report is a pause of the process.
	maxPreemptionDuration = 500 * time.Millisecond
)

// cpuMeter measures the work that the transport does for sessions in a second of busy time. Busy time
// is elapsed time, so it includes what a hypervisor or another process takes away.
type cpuMeter struct {
	resourceMeter
	// bulk is the bytes a second of large writes alone.
	bulk rateAverage
	// unsent holds the reserved bytes that the encoder has not produced, with the weights of usual.
	unsent        rateAverage
	totalBusyTime time.Duration
	// joinCapacity is the result of updateJoinCapacity, or 0.
	joinCapacity float64
}

// addSample takes the increase of the transport's totals during a tick of length elapsed, in which demand was reserved.
func (m *cpuMeter) addSample(increase Usage, audience Audience, demand Demand, elapsed time.Duration) {
	m.totalBusyTime += increase.BusyTime
	// A slow reader has its whole cost already, so what it cannot fetch counts as done.
	scale := 1 / (1 - min(audience.SlowReaderShare, maxSlowReaderShare))
	done := Demand{scale * float64(increase.BytesSent), scale * float64(increase.RequestCount)}
	busyTime := increase.BusyTime / time.Duration(max(increase.StartedWorkerCount, 1))
	// On a starved CPU, the node's other work can keep a worker from running between two ticks. Its backlog has not ended.
	isPreempted := increase.BacklogAge > 0 && increase.BusyTime == 0 && elapsed < maxPreemptionDuration
	if increase.BacklogAge >= elapsed || isPreempted || busyTime.Seconds() >= watchingShare*elapsed.Seconds() {
		// Viewers who are behind reload less often. A CPU that sends them all their bytes is not late.
		m.extendBacklog(max(done.computeWork(), done.ByteRate/max(demand.ByteRate, 1)*demand.computeWork()), busyTime, elapsed)
	} else {
		m.endBacklog()
	}
	if !audience.IsPlaying {
		return
	}
	workerCount, bulkTime := time.Duration(max(increase.WorkerCount, 1)), increase.BulkTime
	if audience.IsDistant {
		bulkTime = time.Duration(interruptFactor * float64(bulkTime))
	}
	m.usual.addSample(done.computeWork(), increase.BusyTime/workerCount, elapsed, averagingTime)
	m.bulk.addSample(float64(increase.BulkBytes), bulkTime/workerCount, elapsed, averagingTime)
	m.unsent.addSample(demand.ByteRate*elapsed.Seconds()-done.ByteRate, 0, elapsed, averagingTime)
}

// detectLateness is that of resourceMeter. The measurement of a late CPU needs no correction.
func (m *cpuMeter) detectLateness(demand Demand, minAge time.Duration, replacesCapacity bool) bool {
	isLate := m.resourceMeter.detectLateness(demand.computeWork(), minAge, replacesCapacity)
	if isLate {
		m.unsent = rateAverage{}
	}
	return isLate
}

// getCapacity returns the work a second, or infinity before the first sample. Under a still picture most of
// the busy time is for requests, whose cost would not grow with the bitrate. The missing bytes count at their own cost.
func (m *cpuMeter) getCapacity() float64 {
	if m.totalBusyTime < minBusyTime {
		return math.Inf(1)
	}
	total := m.usual
	if m.unsent.work > 0 && m.bulk.busySeconds > 0 {
		total.work, total.busySeconds = total.work+m.unsent.work, total.busySeconds+m.unsent.work/m.bulk.getRate()
	}
	if m.totalBusyTime < startupBusyTime {
		return startupFactor * total.getRate()
	}
	return total.getRate()
}

// updateJoinCapacity returns the lowest recent capacity of a CPU that demand fills by over half. Refused viewers keep
// retrying, so with the present capacity they would fill the node to its best moment.
func (m *cpuMeter) updateJoinCapacity(demand Demand, elapsed time.Duration) float64 {
	capacity := m.getCapacity()
	if m.joinCapacity == 0 || 2*demand.computeWork() < m.joinCapacity {
		m.joinCapacity = capacity
	}
	m.joinCapacity = min(capacity, max(minSpeedShare*capacity, m.joinCapacity*math.Exp(elapsed.Seconds()/retestInterval.Seconds())))
	return m.joinCapacity
}
