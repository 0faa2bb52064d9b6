package session

import "time"

const minRate, minUnconstrainedBurst = 64 << 10, 64 << 20

// byteLimit is the token bucket that keeps many clients from sharing one session token.
type byteLimit struct {
	rate  float64 // bytes a second
	burst float64 // bytes
}

// computeByteLimit lets a recorder download every rendition and the whole window while the node has room.
// On a constrained node it allows one window of one rendition, and catching up.
func computeByteLimit(session *Session, media *Media) byteLimit {
	fullRate, divisor := computeFullRate(media), float64(session.Record.Load().GetByteRateDivisor())
	if session.table.controller.IsConstrained() {
		rate := max(2.5*max(session.reserved.Demand.ByteRate, media.Demand.ByteRate), minRate) // Listed media is served without a reservation too.
		if divisor > 1 {
			rate = min(rate, fullRate/divisor)
		}
		return byteLimit{rate: rate, burst: 14 * rate * media.Duration.Seconds()}
	}
	return byteLimit{rate: fullRate / divisor, burst: max(20*fullRate*media.Duration.Seconds(), minUnconstrainedBurst) / divisor}
}

// computeFullRate returns the most bytes a second that one session may get from all edges together.
func computeFullRate(media *Media) float64 { return max(3*media.StreamRate, minRate) }

// ComputeByteRateUse returns the argument of audience.Record.ObserveByteRateUse for byteCount bytes of media.
func ComputeByteRateUse(media *Media, byteCount int) time.Duration {
	return time.Duration(float64(byteCount) / computeFullRate(media) * float64(time.Second))
}

// byteCounter holds the seconds by which a token is ahead of its rate. In bytes, a few segments of a high rendition
// would exceed the whole burst of a viewer who then steps down.
type byteCounter struct {
	leadSeconds float64
	updatedAt   time.Time
}

// chargeBytes adds byteCount and returns 0, or returns the time after which that will be possible.
func (c *byteCounter) chargeBytes(byteCount int, limit byteLimit, now time.Time) time.Duration {
	burstSeconds := limit.burst / limit.rate
	if elapsed := now.Sub(c.updatedAt); elapsed > 0 {
		// The cap discards the excess under an earlier, higher limit.
		c.leadSeconds = min(max(c.leadSeconds-elapsed.Seconds(), 0), 2*burstSeconds)
		c.updatedAt = now
	}
	if excess := c.leadSeconds - burstSeconds; excess > 0 {
		return time.Duration(excess*float64(time.Second)) + time.Millisecond
	}
	c.leadSeconds += float64(byteCount) / limit.rate
	return 0
}
