package admission

import "time"

// byteLimit is the token bucket that keeps one session token from carrying a crowd.
type byteLimit struct {
	rate  float64 // bytes a second
	burst float64 // bytes
}

// computeByteLimit is generous while the node has room: a recorder may download every rendition and
// the whole window. On a constrained node it allows one window of one rendition, and catching up.
func computeByteLimit(session *Session, media *Media) byteLimit {
	const minRate, minGenerousBurst = 64 << 10, 64 << 20
	if session.controller.isConstrained.Load() {
		rate := max(2.5*float64(session.rate), minRate)
		return byteLimit{rate: rate, burst: 14 * rate * media.Duration.Seconds()}
	}
	rate := max(3*float64(media.StreamRate), minRate)
	return byteLimit{rate: rate, burst: max(20*rate*media.Duration.Seconds(), minGenerousBurst)}
}

// debt is the number of bytes that a token has taken ahead of its rate.
type debt struct {
	byteCount float64
	updatedAt time.Time
}

// charge adds byteCount to the debt and returns 0, or returns the time after which that will be possible.
func (d *debt) charge(byteCount int, limit byteLimit, now time.Time) time.Duration {
	if elapsed := now.Sub(d.updatedAt); elapsed > 0 {
		// The cap forgives the debt of an earlier, more generous limit.
		d.byteCount = min(max(d.byteCount-limit.rate*elapsed.Seconds(), 0), 2*limit.burst)
		d.updatedAt = now
	}
	if excess := d.byteCount - limit.burst; excess > 0 {
		return time.Duration(excess/limit.rate*float64(time.Second)) + time.Millisecond
	}
	d.byteCount += float64(byteCount)
	return 0
}
