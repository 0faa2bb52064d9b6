package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A queue in the shared path delays every connection, so it shows even in the lower quartile of
	// their queueing delays. That needs minDelayCount connections.
	minDelayCount = 24
	// A connection that begins behind a queue takes it for its path. One to a nearby peer cannot have, so it counts more.
	nearbyDelayWeight = 6
	// Linux sends two packets at a time to a nearby peer that seems distant for that reason, and a queue of a few
	// milliseconds starves it. minStarvedCount such transfers therefore count as a queue of starvedDelay, until it drains
	// and TCP measures the real path.
	minStarvedCount = 3
	starvedDelay    = 28 * time.Millisecond
	// nearbyDelayLifetime is how long a nearby peer's delay is evidence of such a queue.
	nearbyDelayLifetime = 2 * time.Second
	// minSharedDelay above the usual lower quartile, which the viewers' own lines cause, is such a queue.
	minSharedDelay = 8 * time.Millisecond
	// The usual delay follows lower measurements over fallingDelayCount ticks, and higher ones, which
	// may be the start of a queue, over risingDelayCount.
	fallingDelayCount, risingDelayCount = 4, 16
	// The gain falls with the square of the queue, towards 0 at stopDelay, but not below minGain.
	stopDelay = 65 * time.Millisecond
	minGain   = 0.7
	// drainGain empties any queue within a few ticks.
	drainGain = 0.5
	// A long queue that lasts standingTickLimit ticks shows that the capacity has fallen to the recent rate.
	standingTickLimit = 5
	// Without a queue, each tick adds gainStep, and multiplies the excess over 1 by gainGrowth. At maxGain the limit ends.
	gainStep, gainGrowth, maxGain = 0.004, 1.1, 2
)

// sendRateController keeps the queue for a saturated link in the transport, which serves it by deadline.
// In the network it would overflow, and the connections that lose packets would stop for seconds.
type sendRateController struct {
	// delays holds the queueing delays of the connections that finished a transfer last. The first oldDelayCount are from earlier ticks.
	delays        []time.Duration
	oldDelayCount int
	// nearbyDelay is the highest recent delay of a nearby peer, measured at nearbyDelayAt.
	nearbyDelay   time.Duration
	nearbyDelayAt time.Time
	// starvedCount counts the new delays of connections whose lowest round-trip time is within nearbyDelay.
	starvedCount int
	// usualDelay is the mean measurement without a queue, or 0 before the first.
	usualDelay time.Duration
	// sharedDelay is the present queue of the shared path, or 0.
	sharedDelay time.Duration
	// standingTickCount counts the latest ticks with a long queue. recentRate is a short average of the delivered rate.
	standingTickCount int
	recentRate        float64
	lasting           lastingDelay
	// latestRates holds the delivered rates of the latest ticks. The highest is not from a pause between two bursts.
	latestRates [standingTickLimit - 1]float64
	// queueCount counts the times that a queue has formed since the send rate was last unlimited.
	// hasHadLongQueue is true if one of them was long.
	queueCount      int
	hasHadLongQueue bool
	// gain is the ratio of the send rate to the capacity, or 0 for no limit.
	gain float64
}

// addDelay takes one connection's queueing delay above minRoundTripTime.
func (s *sendRateController) addDelay(delay, minRoundTripTime time.Duration, now time.Time) {
	if now.Sub(s.nearbyDelayAt) > nearbyDelayLifetime {
		s.nearbyDelay = 0
	}
	switch {
	case minRoundTripTime < NearbyRoundTripTime:
		if delay >= s.nearbyDelay {
			s.nearbyDelay, s.nearbyDelayAt = delay, now
		}
		for range nearbyDelayWeight {
			s.delays = append(s.delays, delay)
		}
	case minRoundTripTime <= min(s.nearbyDelay, 2*minSharedDelay): // A longer queue is detected without this.
		s.starvedCount++
		s.delays = append(s.delays, minRoundTripTime+delay)
	default:
		s.delays = append(s.delays, delay)
	}
}

func (s *sendRateController) hasQueuedRecently() bool { return s.gain > 0 }

// hasLongQueue reports whether the shared path has certainly been busy.
func (s *sendRateController) hasLongQueue() bool { return s.sharedDelay >= 2*minSharedDelay }

// hasStandingQueue reports whether a long queue has lasted while the link delivers at a steady rate.
// An interrupted link keeps its latest sharedDelay, but delivers nothing.
func (s *sendRateController) hasStandingQueue() bool {
	return s.standingTickCount >= standingTickLimit && slices.Min(s.latestRates[:]) > idleRateShare*slices.Max(s.latestRates[:])
}

// computeSendRate returns bytes a second, or 0 for no limit.
func (s *sendRateController) computeSendRate(capacity float64) float64 {
	if s.standingTickCount >= standingTickLimit {
		capacity = min(capacity, slices.Max(s.latestRates[:]))
	}
	return s.gain * capacity
}

// updateGain takes the delivered rate of one tick. isBusy is true if the link had work. With
// isCPUBound, it is the CPU that delays the acknowledgements, and the queue is in the transport already.
func (s *sendRateController) updateGain(rate float64, isBusy, isCPUBound bool) {
	if isCPUBound {
		*s = sendRateController{delays: s.delays[:0], usualDelay: s.usualDelay, recentRate: rate}
		return
	}
	hadQueue := s.sharedDelay > 0
	copy(s.latestRates[1:], s.latestRates[:])
	s.latestRates[0] = rate
	s.recentRate += (rate - s.recentRate) * 2 / standingTickLimit
	if newCount := len(s.delays) - s.oldDelayCount; newCount > 0 && len(s.delays) >= minDelayCount {
		s.delays = slices.Delete(s.delays, 0, len(s.delays)-max(newCount, minDelayCount))
		s.oldDelayCount, s.usualDelay = len(s.delays), cmp.Or(s.usualDelay, minSharedDelay)
		excess := slices.Sorted(slices.Values(s.delays))[len(s.delays)/4] - s.usualDelay
		if s.starvedCount >= minStarvedCount {
			excess = max(excess, starvedDelay)
		}
		if s.sharedDelay, s.starvedCount = 0, 0; excess >= minSharedDelay {
			s.sharedDelay = excess
		} else if excess < 0 {
			s.usualDelay += excess / fallingDelayCount
		} else if !s.hasQueuedRecently() {
			s.usualDelay += excess / risingDelayCount
		}
		s.lasting.addDelay(s.sharedDelay)
	} else if !isBusy {
		s.sharedDelay = 0
	}
	if s.standingTickCount++; !s.hasLongQueue() {
		s.standingTickCount = 0
	}
	s.lasting.addRate(rate)
	if s.sharedDelay > 0 && !hadQueue {
		s.queueCount++
	}
	switch {
	case s.lasting.isConstant && (s.lasting.hasBeenIdle() || !s.hasHadLongQueue): // A short queue would grow and show again.
		*s = sendRateController{delays: s.delays[:0], usualDelay: s.usualDelay + s.lasting.minDelay, recentRate: rate}
	case s.sharedDelay > 0 && !s.hasLongQueue() && s.gain > 1:
		// A short queue harms nobody. It only stops the growth, so that noise cannot hold the rate down.
	case s.sharedDelay > 0:
		s.hasHadLongQueue = s.hasHadLongQueue || s.hasLongQueue()
		s.gain = max(1-math.Pow(s.sharedDelay.Seconds()/stopDelay.Seconds(), 2), minGain)
	case s.gain > 0:
		if s.gain = 1 + max(s.gain-1, 0)*gainGrowth + gainStep; s.gain > maxGain {
			s.gain, s.queueCount, s.hasHadLongQueue = 0, 0, false
		}
	}
}
