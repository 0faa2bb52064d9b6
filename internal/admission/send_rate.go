package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A queue in the shared path delays every connection, so it shows even in the lower quartile of
	// their queueing delays. That needs minDelayCount connections.
	minDelayCount = 24
	// minSharedDelay above the usual lower quartile, which the viewers' own lines cause, is such a queue.
	minSharedDelay = 8 * time.Millisecond
	// usualDelayCount measurements are averaged in the usual delay.
	usualDelayCount = 8
	// A queue is drained within drainTime, but at no less than minGain of the capacity.
	drainTime = 400 * time.Millisecond
	minGain   = 0.6
	// A long queue that outlasts twice that time lowers the gain by standingQueueStep at each tick.
	standingQueueStep = 0.05
	// Without a queue, each tick adds gainStep, and multiplies the excess over 1 by gainGrowth. At maxGain the limit ends.
	gainStep, gainGrowth, maxGain = 0.004, 1.1, 2
)

// sendRateController keeps the queue for a saturated link in the transport, which serves it by deadline.
// In the network it would overflow, and the connections that lose packets would stop for seconds.
type sendRateController struct {
	// delays holds the queueing delays of the connections that finished a transfer last. The first oldDelayCount are from earlier ticks.
	delays        []time.Duration
	oldDelayCount int
	// usualDelay is the mean measurement without a queue, or 0 before the first.
	usualDelay time.Duration
	// sharedDelay is the present queue of the shared path, or 0.
	sharedDelay       time.Duration
	standingTickCount int
	// gain is the ratio of the send rate to the capacity, or 0 for no limit.
	gain float64
}

// hasLongQueue reports whether the shared path has certainly been busy.
func (s *sendRateController) hasLongQueue() bool { return s.sharedDelay >= 2*minSharedDelay }

// updateGain is called at each tick. isBusy is true if the link has had work throughout.
func (s *sendRateController) updateGain(isBusy bool) {
	if newCount := len(s.delays) - s.oldDelayCount; newCount > 0 && len(s.delays) >= minDelayCount {
		s.delays = slices.Delete(s.delays, 0, len(s.delays)-max(newCount, minDelayCount))
		s.oldDelayCount, s.usualDelay = len(s.delays), cmp.Or(s.usualDelay, minSharedDelay)
		excess := slices.Sorted(slices.Values(s.delays))[len(s.delays)/4] - s.usualDelay
		if s.sharedDelay = 0; excess >= minSharedDelay {
			s.sharedDelay = excess
		} else if excess < 0 || s.gain == 0 {
			s.usualDelay += excess / usualDelayCount
		}
	} else if !isBusy {
		s.sharedDelay = 0
	}
	if s.standingTickCount++; !s.hasLongQueue() {
		s.standingTickCount = 0
	}
	if s.sharedDelay > 0 {
		s.gain = max(1-s.sharedDelay.Seconds()/drainTime.Seconds()-standingQueueStep*max(float64(s.standingTickCount)-float64(2*drainTime/TickInterval), 0), minGain)
	} else if s.gain > 0 {
		if s.gain = 1 + max(s.gain-1, 0)*gainGrowth + gainStep; s.gain > maxGain {
			s.gain = 0
		}
	}
}
