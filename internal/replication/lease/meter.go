package lease

import (
	"slices"
	"time"
)

// arrival is one media segment. Its duration is an estimate until the record itself is seen.
type arrival struct {
	number   uint64
	at       time.Time
	duration time.Duration
	// interval is the time since the previous arrival or restart.
	interval time.Duration
	// deficit is the media time that was missing directly after the arrival.
	deficit time.Duration
}

// meter measures one rendition's deficit: the elapsed time less the media time that arrived in it.
type meter struct {
	// arrivals holds the newest historyLength arrivals, and deficitBefore the deficit that preceded them.
	arrivals      []arrival
	deficitBefore time.Duration
	// nextNumber is above every number that was observed. isLastGap tells whether the newest record was a gap.
	nextNumber uint64
	isLastGap  bool
	// hasEnded is true if that record is the end of the rendition.
	hasEnded bool
	// discontinuitySequence is from the last Lease.AdoptTargetDuration.
	discontinuitySequence uint64
	// filledAt is the arrival of the newest record if that is a filler, and otherwise zero.
	filledAt time.Time
	// period is the median segment duration, the unit of every limit.
	period time.Duration
	// deficit is the media time that was missing at updatedAt, the time of the last arrival or restart.
	deficit   time.Duration
	updatedAt time.Time
	// expiryCount counts the times that the deficit reached its limit since a whole history was last
	// on time and without an expiry. Segments that arrive in batches are on time, but expire repeatedly.
	expiryCount             int
	expiredAt, expiredUntil time.Time
	// onTimeSince is the first arrival of the newest whole history that was on time, or zero.
	onTimeSince time.Time
	// drift receives the arrivals that leave the history, whose durations are final.
	drift driftMeter
}

func (m *meter) hasArrivalSince(start time.Time) bool {
	return len(m.arrivals) > 0 && !m.arrivals[len(m.arrivals)-1].at.Before(start)
}

func (m *meter) scale(periodCount float64) time.Duration {
	return time.Duration(periodCount * float64(m.period))
}

// getDeadline returns when the deficit reaches maxDeficitPeriods unless a segment arrives.
func (m *meter) getDeadline() time.Time {
	return m.updatedAt.Add(m.scale(maxDeficitPeriods) - m.deficit)
}

func (m *meter) isStopped(now time.Time) bool {
	return now.Sub(m.updatedAt) >= m.scale(maxDeficitPeriods)
}

func (m *meter) isExpired(now time.Time) bool {
	return !now.Before(m.getDeadline()) || now.Before(m.expiredUntil)
}

// isBehind also covers the time between the expiries of a rendition that expires repeatedly.
func (m *meter) isBehind(now time.Time) bool { return m.isExpired(now) || m.expiryCount > 1 }

// getRecentOverdue returns the longest time by which a segment was overdue, among those that arrived less than
// silencePeriods before the last one.
func (m *meter) getRecentOverdue() (overdue time.Duration) {
	for index := len(m.arrivals) - 1; index > 0 && m.updatedAt.Sub(m.arrivals[index].at) < m.scale(silencePeriods); index-- {
		overdue = max(overdue, m.arrivals[index].at.Sub(m.arrivals[index-1].at)-m.period)
	}
	return overdue
}

// getPendingOverdue returns how long the next segment was overdue when endSilence restarted the meter, until it arrives.
func (m *meter) getPendingOverdue() time.Duration {
	if len(m.arrivals) == 0 {
		return 0
	}
	return m.updatedAt.Sub(m.arrivals[len(m.arrivals)-1].at) - m.period
}

// isSteady reports whether the last steadyLength segments each arrived one duration after the previous one, and the
// next is not overdue. Batches are not steady.
func (m *meter) isSteady(now time.Time) bool {
	tolerance := m.scale(maxClaimantOverduePeriods)
	for index := len(m.arrivals) - steadyLength; index < len(m.arrivals); index++ {
		if index < 1 || (m.arrivals[index].at.Sub(m.arrivals[index-1].at)-m.arrivals[index].duration).Abs() > tolerance {
			return false
		}
	}
	return now.Sub(m.updatedAt) <= m.period+tolerance
}

// restart cancels the deficit.
func (m *meter) restart(now time.Time) {
	m.deficit, m.deficitBefore, m.updatedAt, m.expiredUntil = 0, 0, now, time.Time{}
	for index := range m.arrivals {
		m.arrivals[index].interval, m.arrivals[index].deficit = 0, 0
	}
}

func (m *meter) addArrival(number uint64, duration time.Duration, now time.Time) {
	if len(m.arrivals) == 0 {
		m.restart(now)
	}
	if !now.Before(m.getDeadline()) {
		m.expiryCount++
		m.expiredAt, m.expiredUntil = now, now.Add(m.scale(expiryHoldPeriods))
	}
	if len(m.arrivals) == historyLength {
		m.deficitBefore = m.arrivals[0].deficit
		m.drift.addArrival(m.arrivals[0])
		m.arrivals = slices.Delete(m.arrivals, 0, 1)
	}
	m.arrivals = append(m.arrivals, arrival{number: number, at: now, duration: duration, interval: now.Sub(m.updatedAt)})
	m.updatedAt = now
}

// recalculate derives the period and the deficit from the arrivals. targetDuration is a lower bound of the
// period until there are minMedianSamples durations.
func (m *meter) recalculate(targetDuration time.Duration) {
	durations := make([]time.Duration, 0, historyLength)
	var mediaTime time.Duration
	for _, arrived := range m.arrivals {
		if arrived.duration > 0 {
			durations, mediaTime = append(durations, arrived.duration), mediaTime+arrived.duration
		}
	}
	if len(durations) == 0 {
		return
	}
	slices.Sort(durations)
	if m.period = max(durations[len(durations)/2], minPeriod); len(durations) < minMedianSamples {
		m.period = max(m.period, targetDuration)
	}

	m.accumulateDeficit()
	first, last := m.arrivals[0], m.arrivals[len(m.arrivals)-1]
	if len(m.arrivals) == historyLength && float64(last.at.Sub(first.at)) <= (1+clockTolerance)*float64(mediaTime-first.duration) {
		m.onTimeSince = first.at
		m.cancelOldDeficit()
	}
}

// cancelOldDeficit keeps only what the deficit has grown since its minimum in a history that is on time as a whole.
// A burst of delayed segments therefore does not compensate for the late ones that follow it.
func (m *meter) cancelOldDeficit() {
	minimumIndex := 0
	for index, arrived := range m.arrivals {
		if arrived.deficit <= m.arrivals[minimumIndex].deficit {
			minimumIndex = index
		}
	}
	for index := range minimumIndex + 1 {
		m.arrivals[index].interval = 0
	}
	m.deficitBefore = 0
	if m.accumulateDeficit(); m.deficit >= m.period {
		return
	}
	if m.expiredUntil = (time.Time{}); m.updatedAt.Sub(m.expiredAt) >= m.scale(historyLength-1) {
		m.expiryCount = 0
	}
}

// accumulateDeficit sets the deficit of each arrival and of the meter.
func (m *meter) accumulateDeficit() {
	m.deficit = m.deficitBefore
	for index, arrived := range m.arrivals {
		peak := m.deficit + arrived.interval
		if m.deficit = max(peak-arrived.duration, 0); peak >= m.scale(maxDeficitPeriods) {
			// A takeover cannot undo a past deficit, so only further growth causes another expiry.
			m.deficit = min(m.deficit, m.period)
		}
		m.arrivals[index].deficit = m.deficit
	}
}
