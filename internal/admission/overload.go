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

// addSample reports whether the node is overloaded. It has then not been idle, so the bytes a second
// that it has delivered are its capacity.
func (d *overloadDetector) addSample(now time.Time, bytesAcknowledged int64, reservedRate float64, audience Audience) (rate float64, isOverloaded bool) {
	d.samples = append(d.samples[max(len(d.samples)-measuredTickCount, 0):], acknowledgementSample{now, bytesAcknowledged})
	d.lateTickCount++
	if audience.FastCount < minViewerCount || audience.SlowRate <= minSlowShare*audience.FastRate || audience.LateRate <= minLateShare*audience.FastRate {
		d.lateTickCount = 0
	}
	if d.lateTickCount < overloadTickCount {
		return 0, false
	}
	oldest := d.samples[0]
	rate = max(float64(bytesAcknowledged-oldest.bytesAcknowledged)/now.Sub(oldest.takenAt).Seconds(), 1)
	return rate, rate >= interruptedShare*reservedRate || d.lateTickCount >= interruptedTickCount
}
