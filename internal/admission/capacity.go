package admission

import (
	"math"
	"time"
)

// A capacity is averaged over about averagingTime. A backlog measures it anew, over about backlogAveragingTime.
const averagingTime, backlogAveragingTime = 4 * time.Second, time.Second

// capacity is an immutable snapshot of the measurements.
type capacity struct {
	// workRate is the CPU's Demand.computeWork a second, and linkRate the link's bytes a second. Each is infinite without evidence.
	workRate, linkRate float64
	// joinWorkRate is at most workRate, and replaces it for joins and switches.
	joinWorkRate float64
	// isLinkMeasured is false if linkRate is only the interface's speed.
	isLinkMeasured                                                 bool
	isLate, isSlow, isOverbooked, isConstrained, hasHandshakeQueue bool
	evidence                                                       evidence
}

// computeUtilization returns the greater of the shares of the two capacities that demand takes.
func (c *capacity) computeUtilization(demand Demand) float64 {
	return max(demand.ByteRate/c.linkRate, demand.computeWork()/c.workRate)
}

// rateAverage is the work per second of busy time, with exponential weights.
type rateAverage struct {
	work, busySeconds float64
}

func (a *rateAverage) addSample(work float64, busyTime, elapsed, averagingTime time.Duration) {
	weight := math.Exp(-elapsed.Seconds() / averagingTime.Seconds())
	a.work, a.busySeconds = weight*a.work+work, weight*a.busySeconds+busyTime.Seconds()
}

// getRate returns infinity before the first sample.
func (a *rateAverage) getRate() float64 {
	if a.busySeconds == 0 {
		return math.Inf(1)
	}
	return max(a.work/a.busySeconds, 1)
}

// resourceMeter measures the capacity of the CPU or the link.
type resourceMeter struct {
	// usual covers all busy time, and inBacklog only the present backlog.
	usual, inBacklog rateAverage
	// backlogAge is how long work has waited for the resource without a break, during backlogTickCount ticks.
	backlogAge       time.Duration
	backlogTickCount int
}

// extendBacklog takes a tick of length elapsed, throughout which work has waited.
func (m *resourceMeter) extendBacklog(work float64, busyTime, elapsed time.Duration) {
	m.backlogAge, m.backlogTickCount = m.backlogAge+elapsed, m.backlogTickCount+1
	m.inBacklog.addSample(work, busyTime, elapsed, backlogAveragingTime)
}

func (m *resourceMeter) endBacklog() { *m = resourceMeter{usual: m.usual} }

// detectLateness reports whether the backlog has lasted minAge, and has been served so slowly that viewers who need
// loadRate have fallen maxLateness behind. With replacesCapacity, the rate in that backlog then becomes the capacity.
func (m *resourceMeter) detectLateness(loadRate float64, minAge time.Duration, replacesCapacity bool) bool {
	isLate := m.backlogAge >= minAge && m.isBehind(loadRate)
	if isLate && replacesCapacity {
		m.usual = m.inBacklog
	}
	return isLate
}
