package lease

import "time"

// A viewer of parts has less than one segment in its buffer, so the lease of a source of parts also expires when its
// next part is one part duration later than any recent one, and the claimant has had a part since that one was due.
// See journal/design/players/takeover.md and journal/design/players/starved-writer.md.

// partMeter measures the intervals between the parts of all renditions together. The zero value has seen no part.
type partMeter struct {
	arrivedAt time.Time
	// target is the longest PART-TARGET in the newest window.
	target time.Duration
	// longestIntervals belong to the previous window and the newest one, which started at windowStart.
	longestIntervals [2]time.Duration
	windowStart      time.Time
	// pausedAt is the start of the last interval that exceeded the recent ones. It counts as lasting until pausedUntil,
	// because two sources do not resume from a common pause at the same instant.
	pausedAt, pausedUntil time.Time
}

// ObservePart records a part whose rendition has the PART-TARGET target.
func (l *Lease) ObservePart(target time.Duration, now time.Time) {
	m, windowDuration := &l.parts, l.GetSilenceTimeout()
	if now.Sub(m.arrivedAt) >= windowDuration {
		*m = partMeter{arrivedAt: now, windowStart: now}
	}
	if excess := now.Sub(m.arrivedAt) - m.getInterval(); excess > 0 && m.getInterval() > 0 {
		m.pausedAt, m.pausedUntil = m.arrivedAt, now.Add(min(excess, m.target))
	}
	m.longestIntervals[1], m.arrivedAt, m.target = max(m.longestIntervals[1], now.Sub(m.arrivedAt)), now, max(m.target, target)
	if now.Sub(m.windowStart) >= windowDuration {
		m.longestIntervals, m.windowStart, m.target = [2]time.Duration{m.longestIntervals[1]}, now, target
	}
}

// DiscountPause records that the owner did not run for duration, which is too short to need a Restart.
func (l *Lease) DiscountPause(duration time.Duration, now time.Time) {
	l.parts.arrivedAt = l.parts.arrivedAt.Add(min(duration, now.Sub(l.parts.arrivedAt)))
}

// getInterval returns the longest recent interval, at least one part. It is zero until a whole window has shown
// whether the parts arrive in batches.
func (m *partMeter) getInterval() time.Duration {
	if m.longestIntervals[0] == 0 {
		return 0
	}
	return max(m.longestIntervals[0], m.longestIntervals[1], m.target)
}

// getWait returns Deficit.PartWait.
func (m *partMeter) getWait(now time.Time) time.Duration {
	if now.Before(m.pausedUntil) {
		return now.Sub(m.pausedAt)
	}
	return now.Sub(m.arrivedAt)
}

// getPartDeadline returns when claimant may take the lease unless a part arrives.
// isKnown is false unless both sources have parts. Parts that ended before the newest segments do not count.
func (l *Lease) getPartDeadline(claimant Deficit) (deadline time.Time, isKnown bool) {
	interval := l.parts.getInterval()
	hasEnded := l.GetSilenceDeadline().Sub(l.parts.arrivedAt) > l.GetSilenceTimeout()+interval+l.parts.target
	timeout := max(max(interval, claimant.PartInterval)+l.parts.target, interval+claimant.PartWait)
	return l.parts.arrivedAt.Add(timeout), interval > 0 && claimant.PartInterval > 0 && !hasEnded
}

// GetPartTarget returns the longest recent PART-TARGET, or 0 for a source without parts.
func (l *Lease) GetPartTarget() time.Duration { return l.parts.target }

// IsPartOverdue reports whether a claimant with punctual parts may take the lease.
func (l *Lease) IsPartOverdue(now time.Time) bool {
	deadline, isKnown := l.getPartDeadline(Deficit{PartInterval: l.parts.target})
	return isKnown && !now.Before(deadline)
}
