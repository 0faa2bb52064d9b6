package admission

import (
	"math"
	"time"
)

// A capacity is averaged over about averagingTime. A backlog measures it anew, over about backlogAveragingTime.
const averagingTime, backlogAveragingTime = 4 * time.Second, time.Second

// lateBacklogAge is the shortest backlog of a link that measures it.
const lateBacklogAge = 700 * time.Millisecond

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
	// backlogAge is how long work has waited for the resource without a break.
	backlogAge time.Duration
}

// extendBacklog takes a tick of length elapsed, throughout which work has waited.
func (m *resourceMeter) extendBacklog(work float64, busyTime, elapsed time.Duration) {
	m.backlogAge += elapsed
	m.inBacklog.addSample(work, busyTime, elapsed, backlogAveragingTime)
}

func (m *resourceMeter) endBacklog() { *m = resourceMeter{usual: m.usual} }

// measureLag returns how far the backlog has left viewers who need loadRate behind. From slowLag, its rate becomes the capacity.
func (m *resourceMeter) measureLag(loadRate float64) time.Duration {
	lag := time.Duration(float64(m.backlogAge) * max(1-sustainableShare*m.inBacklog.getRate()/max(loadRate, 1), 0))
	if m.backlogAge < lateBacklogAge || lag < slowLag {
		return 0
	}
	m.usual = m.inBacklog
	return max(lag, lateLag)
}
