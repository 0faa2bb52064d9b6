package admission

import "time"

const (
	// Among the viewers who were fast, an overloaded node makes minSlowShare of the demand slow and
	// minLateShare late. A fault in some viewers' network leaves the others fast.
	minSlowShare, minLateShare = 0.5, 0.1
	// overloadTickCount consecutive ticks of that are an overload. The capacity is measured over
	// measuredTickCount ticks, during which the late viewers were waiting.
	overloadTickCount, measuredTickCount = 2, 12
	// A rate below interruptedShare of the demand may be a short interruption, so it must last interruptedTickCount ticks.
	interruptedShare, interruptedTickCount = 1.0 / 3, 10
)

// overloadDetector notices that a node has lost capacity: its link has degraded, or another process has taken its CPU.
type overloadDetector struct {
	// samples holds the latest ticks, the oldest first.
	samples       []acknowledgementSample
	lateTickCount int
}

type acknowledgementSample struct {
	takenAt           time.Time
	bytesAcknowledged int64
}

func (d *overloadDetector) addSample(now time.Time, bytesAcknowledged int64, audience Audience) {
	d.samples = append(d.samples[max(len(d.samples)-measuredTickCount, 0):], acknowledgementSample{now, bytesAcknowledged})
	d.lateTickCount++
	if audience.FastCount < minViewerCount || audience.SlowRate <= minSlowShare*audience.FastRate || audience.LateRate <= minLateShare*audience.FastRate {
		d.lateTickCount = 0
	}
}

// measureRate returns the bytes a second of the latest tickCount ticks, at most measuredTickCount.
func (d *overloadDetector) measureRate(tickCount int) float64 {
	oldest, newest := d.samples[max(len(d.samples)-1-tickCount, 0)], d.samples[len(d.samples)-1]
	return max(float64(newest.bytesAcknowledged-oldest.bytesAcknowledged)/max(newest.takenAt.Sub(oldest.takenAt), TickInterval).Seconds(), 1)
}

// shedLostCapacity acts when the node has worked without pause, and has still delivered less than its
// viewers play. What it has delivered is then its capacity. The caller holds c.mu.
func (c *Controller) shedLostCapacity(audience Audience, now time.Time) {
	c.overload.addSample(now, c.usage.BytesAcknowledged, audience)
	// An interruption that has ended is no loss of capacity, so the later ticks count too.
	rate, reserved := max(c.overload.measureRate(measuredTickCount), c.overload.measureRate(measuredTickCount/2)), c.reservations.sumSessionDemand()
	keepsUp := max(rate, c.overload.measureRate(measuredTickCount/4)/maxPeakError) >= reserved.ByteRate*min(audience.FetchedShare, 1)
	if !c.limits.IsMeasured || len(c.overload.samples) <= measuredTickCount || keepsUp {
		return
	}
	minLateTickCount := overloadTickCount
	if rate < interruptedShare*reserved.ByteRate {
		minLateTickCount = interruptedTickCount
	}
	lacksLink := c.overload.lateTickCount >= minLateTickCount && (!audience.isDistant() || c.link.busyStreak >= busyTickCount)
	// Requests wait for the CPU before they are read, where no transfer's time shows it.
	lacksCPU := c.cpu.boundTickCount > measuredTickCount && computeWork(reserved) > c.cpu.getCapacity() && c.reservations.Len() >= minConclusiveCount
	if lacksLink || lacksCPU {
		c.overloadedAt, c.promisedRate = now, 0
		c.link.resetCapacity(rate)
		c.reservations.shedNewest(rate, c.limits.ReserveRatio > 0, now)
	}
}
