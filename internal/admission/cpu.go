package admission

import (
	"math"
	"time"
)

const (
	// requestCostBytes is the number of bytes that cost as much as a request, unless the transport times large writes.
	// A request always costs at least minRequestCostBytes.
	requestCostBytes, minRequestCostBytes = 32 << 10, 8 << 10
	// A byte to a distant viewer costs interruptFactor times its write. The busy time of an idle worker omits those interrupts.
	interruptFactor = 1.3
	// minBusyTime is the shortest measurement that a few preemptions do not dominate.
	minBusyTime = 20 * time.Millisecond
	// The first startupBusyTime of a node is mostly for new connections, which cost startupFactor times as much as later.
	startupBusyTime, startupFactor = 600 * time.Millisecond, 1.3
	// The CPU's speed is that of its last speedBusyTime of work. One tick counts as at most maxSampleTime, so a pause changes little.
	speedBusyTime, maxSampleTime = 500 * time.Millisecond, 2 * TickInterval
	// That speed varies by a factor of speedError from one burst to the next.
	speedError = 1.2
	// Joins expect a shared CPU to return to its lowest speed of the last joinMemory, but not below minSpeedShare. Less is a fault.
	joinMemory, minSpeedShare = 90 * time.Second, 0.75
	// initialCosts.Connection counts as initialConnectionCount measurements.
	initialConnectionCount = 20
)

// initialCosts apply until they are measured. They are those of a fast core, so that they refuse nobody who fits.
var initialCosts = Costs{Byte: 0.3e-9, Request: 0.3e-9 * requestCostBytes, Connection: 500e-6}

// workSum is work that was done, and the seconds that it took, with exponential weights.
type workSum struct {
	done    Demand
	seconds float64
}

// add gives the earlier samples the weight of age, which is a multiple of the averaging time.
func (s *workSum) add(done Demand, seconds, age float64) {
	weight := math.Exp(-age)
	s.done, s.seconds = s.done.multiply(weight).add(done), weight*s.seconds+seconds
}

// cpuMeter measures the CPU's costs and its present speed. Its times are elapsed time, so they include what a hypervisor
// or another process takes away.
type cpuMeter struct {
	// usual is the work for sessions over averagingTime, and recent that over speedBusyTime. bulk holds only large writes.
	usual, recent, bulk workSum
	// omitted is what slow readers did not fetch during usual, and process the CPU time of the whole process.
	omitted, process workSum
	// connections counts new connections as requests.
	connections   workSum
	totalBusyTime time.Duration
	workerCount   float64
	lag           time.Duration
	// joinWorkRate is the lowest recent capacity, as Demand.computeWork, or 0.
	joinWorkRate float64
}

// addSample takes the increase of the transport's totals during a tick of length elapsed, in which demand was reserved.
func (m *cpuMeter) addSample(increase Usage, audience Audience, demand Demand, elapsed time.Duration) {
	m.totalBusyTime, m.workerCount = m.totalBusyTime+increase.BusyTime, float64(increase.WorkerCount)
	done, age := Demand{float64(increase.BytesSent), float64(increase.RequestCount)}, elapsed.Seconds()/averagingTime.Seconds()
	workerTime := increase.BusyTime / time.Duration(max(increase.StartedWorkerCount, 1))
	m.connections.add(Demand{RequestRate: float64(increase.ConnectionCount)}, increase.ConnectionTime.Seconds(), age)
	m.updateLag(increase, done, demand, workerTime, elapsed)
	if !audience.IsPlaying { // The requests during an encoder outage tell nothing about the cost of bytes.
		return
	}
	weight := maxSampleTime.Seconds() / max(workerTime, maxSampleTime).Seconds()
	omitted, bulkSeconds := demand.multiply(audience.SlowReaderShare*elapsed.Seconds()), increase.BulkTime.Seconds()
	if m.lag > 0 {
		omitted = Demand{} // The node, and not the viewers' own lines, holds it back.
	}
	if audience.IsDistant {
		bulkSeconds *= interruptFactor
	}
	m.usual.add(done.multiply(weight), weight*increase.BusyTime.Seconds(), weight*age)
	m.omitted.add(omitted.multiply(weight), 0, weight*age)
	m.process.add(Demand{}, weight*increase.CPUTime.Seconds(), weight*age)
	m.bulk.add(Demand{ByteRate: weight * float64(increase.BulkBytes)}, weight*bulkSeconds, weight*age)
	m.recent.add(done.multiply(weight), weight*increase.BusyTime.Seconds(), weight*max(age, workerTime.Seconds()/speedBusyTime.Seconds()))
}

// updateLag compares the time for which a worker was busy with the playing time of what it did, for as long as work waits without a break.
func (m *cpuMeter) updateLag(increase Usage, done, demand Demand, workerTime, elapsed time.Duration) {
	// On a starved CPU, the node's other work can keep a worker from running between two ticks.
	isPreempted := increase.BacklogAge > 0 && increase.BusyTime == 0
	hasBacklog := increase.BacklogAge >= elapsed || isPreempted || workerTime.Seconds() >= watchingShare*elapsed.Seconds()
	if !hasBacklog || demand.ByteRate == 0 {
		m.lag = 0
		return
	}
	// Viewers who are behind reload less often. A CPU that sends them all their bytes is not late.
	costs := m.computeCosts()
	playedSeconds := max(costs.computeCores(done)/costs.computeCores(demand), done.ByteRate/demand.ByteRate)
	m.lag = max(m.lag+workerTime-time.Duration(sustainableShare*playedSeconds*float64(time.Second)), 0)
}

// computeCosts takes the cost of a byte from the large writes, and attributes the remaining time to requests. That prices the
// bytes that a still picture lacks. Slow readers make fewer requests than they reserve, and already have their whole cost.
func (m *cpuMeter) computeCosts() Costs {
	costs, done := initialCosts, m.usual.done
	costs.Connection = (m.connections.seconds + initialConnectionCount*costs.Connection) / (m.connections.done.RequestRate + initialConnectionCount)
	if m.totalBusyTime < minBusyTime || done.computeWork() == 0 || m.usual.seconds == 0 {
		return costs
	}
	costs.Byte = m.usual.seconds / done.computeWork()
	if costs.Request = requestCostBytes * costs.Byte; done.RequestRate == 0 {
		return costs
	}
	if m.bulk.done.ByteRate >= requestCostBytes {
		costs.Byte = min(m.bulk.seconds/m.bulk.done.ByteRate, m.usual.seconds/(done.ByteRate+minRequestCostBytes*done.RequestRate))
	}
	costs.Request = (m.usual.seconds - costs.Byte*done.ByteRate) / (done.RequestRate + m.omitted.done.RequestRate)
	return costs
}

// computeCores returns the CPU's budget at the usual speed, and at the present one. quota is Limits.CPUQuota.
func (m *cpuMeter) computeCores(costs Costs, quota float64) (usualCores, presentCores float64) {
	usualCores = max(m.workerCount, 1)
	if quota > 0 { // The costs already include the time for which a burst was throttled.
		usualCores = min(usualCores, quota*max(m.usual.seconds/max(m.process.seconds, 1e-9), 1))
	}
	if m.totalBusyTime < startupBusyTime {
		usualCores *= startupFactor
	}
	usualWork, recentWork := costs.computeCores(m.usual.done), costs.computeCores(m.recent.done)
	if m.totalBusyTime < minBusyTime || usualWork == 0 || m.recent.seconds == 0 {
		return usualCores, usualCores
	}
	return usualCores, max(usualCores*(recentWork/m.recent.seconds)/(usualWork/m.usual.seconds), 1e-6)
}

// limitJoinCores returns cores, reduced to the lowest recent capacity if demand fills over half of that. It takes a tick of length elapsed.
func (m *cpuMeter) limitJoinCores(cores float64, costs Costs, demand Demand, elapsed time.Duration) float64 {
	if demand.computeWork() == 0 {
		return cores
	}
	workRate := cores * demand.computeWork() / costs.computeCores(demand)
	if m.joinWorkRate == 0 || 2*demand.computeWork() < m.joinWorkRate {
		m.joinWorkRate = workRate
	}
	m.joinWorkRate = min(workRate, max(minSpeedShare*workRate, m.joinWorkRate*math.Exp(elapsed.Seconds()/joinMemory.Seconds())))
	return cores * m.joinWorkRate / workRate
}
