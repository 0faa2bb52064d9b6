package admission

import "time"

const (
	// Among the viewers who were fast, an overloaded node makes minSlowShare of the demand slow and
	// minLateShare late. A fault in some viewers' network leaves the others fast. So does a full link for those who
	// have switched down, so a standing queue replaces minSlowShare.
	minSlowShare, minLateShare = 0.5, 0.1
	// overloadTickCount consecutive ticks of that are an overload. The capacity is measured over
	// measuredTickCount ticks, during which the late viewers were waiting.
	overloadTickCount, measuredTickCount = 2, 12
	// A rate below interruptedShare of the demand may be a short interruption, so without a standing queue it must
	// last interruptedTickCount ticks.
	interruptedShare, interruptedTickCount = 1.0 / 3, 10
	// The viewers' buffers absorb a slow CPU while Audience.BufferShare is at least minBufferShare.
	minBufferShare = 0.7
)

// overloadDetector notices that a node has lost capacity: its link has degraded, or another process has taken its CPU.
type overloadDetector struct {
	// samples holds the latest ticks, the oldest first.
	samples       []usageSample
	lateTickCount int
}

type usageSample struct {
	Usage
	takenAt time.Time
}

func (d *overloadDetector) addSample(now time.Time, usage Usage, audience Audience, hasStandingQueue bool) {
	d.samples = append(d.samples[max(len(d.samples)-measuredTickCount, 0):], usageSample{usage, now})
	d.lateTickCount++
	isBottleneckShared := hasStandingQueue || audience.SlowRate > minSlowShare*audience.FastRate
	if audience.FastCount < minViewerCount || !isBottleneckShared || audience.LateRate <= minLateShare*audience.FastRate {
		d.lateTickCount = 0
	}
}

// measureUsage returns the increase of the totals during the latest tickCount ticks, at most measuredTickCount.
func (d *overloadDetector) measureUsage(tickCount int) (increase Usage, elapsed time.Duration) {
	oldest, newest := d.samples[max(len(d.samples)-1-tickCount, 0)], d.samples[len(d.samples)-1]
	return newest.subtractTotals(oldest.Usage), max(newest.takenAt.Sub(oldest.takenAt), TickInterval)
}

// measureRate returns the load a second that the node has delivered during the latest tickCount ticks.
func (d *overloadDetector) measureRate(tickCount int, computeLoad func(Demand) float64) float64 {
	increase, elapsed := d.measureUsage(tickCount)
	return max(computeLoad(Demand{float64(increase.BytesAcknowledged), float64(increase.RequestCount)})/elapsed.Seconds(), 1)
}

// measureCapacity is measureRate for an overload. An interruption that has ended is no loss of capacity, so the later ticks count too.
func (d *overloadDetector) measureCapacity(computeLoad func(Demand) float64) float64 {
	return max(d.measureRate(measuredTickCount, computeLoad), d.measureRate(measuredTickCount/2, computeLoad))
}

func (d *overloadDetector) keepsUp(played Demand, computeLoad func(Demand) float64) bool {
	return max(d.measureCapacity(computeLoad), d.measureRate(measuredTickCount/4, computeLoad)/maxPeakError) >= computeLoad(played)
}

func getByteRate(demand Demand) float64 { return demand.ByteRate }

// shedLostCapacity acts when the node has worked without pause, and has still delivered less than its
// viewers play. What it has delivered is then its capacity. The caller holds c.mu.
func (c *Controller) shedLostCapacity(audience Audience, now time.Time) {
	reserved := c.reservations.sumSessionDemand()
	played := Demand{reserved.ByteRate * min(audience.FetchedShare, 1), reserved.RequestRate}
	hasStandingQueue := c.link.hasStandingQueue()
	c.overload.addSample(now, c.usage, audience, hasStandingQueue)
	if !c.limits.IsMeasured || len(c.overload.samples) <= measuredTickCount {
		return
	}
	increase, elapsed := c.overload.measureUsage(measuredTickCount)
	isCPUBound, computeLoad := increase.isCPUBound(elapsed) && c.isConclusive(), getByteRate
	if isCPUBound {
		computeLoad = computeWork // A viewer who steps down still makes as many requests.
	}
	rate := c.overload.measureCapacity(computeLoad)
	// Viewers who catch up make fewer requests for their bytes, or more if they have stepped down, so both measures must fall short.
	if c.overload.keepsUp(played, getByteRate) || c.overload.keepsUp(played, computeLoad) {
		return
	}
	minLateTickCount := overloadTickCount
	if rate < interruptedShare*computeLoad(reserved) && !hasStandingQueue {
		minLateTickCount = interruptedTickCount
	}
	areViewersLate := c.overload.lateTickCount >= minLateTickCount && (!audience.isDistant() || c.link.busyStreak >= busyTickCount)
	// Requests wait for the CPU before they are read, where no transfer's time shows it.
	lacksCPU := isCPUBound && audience.BufferShare < minBufferShare && computeWork(reserved) > c.cpu.getCapacity() && c.reservations.Len() >= minConclusiveCount
	if !areViewersLate && !lacksCPU {
		return
	}
	canMove := c.limits.ReserveRatio > 0
	if isCPUBound && canMove { // A CPU's speed varies, and an overload shows at its lowest. Further moves would relieve it at once.
		rate = max(rate, (rate+min(c.cpu.getCapacity(), rate/watchingShare))/2)
	}
	c.link.resetCapacity(c.overload.measureCapacity(getByteRate))
	c.overloadedAt, c.promisedRate = now, 0
	c.reservations.shedNewest(watchingShare*rate, computeLoad, canMove, now)
}
