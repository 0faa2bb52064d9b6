// Package lease decides whether a source of media keeps up with a monotonic clock. An origin applies it to what
// the writer delivers, and a publisher to what its encoder supplies. It does no I/O. See journal/design/storage/lease.md.
//
// Each audio or video segment renews the lease by its duration. A period is a rendition's median segment duration.
// The lease expires when no rendition is renewed for silencePeriods, or one rendition's deficit reaches
// maxDeficitPeriods. A source that disconnects releases it, and one with parts must also deliver each in time.
package lease

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// silencePeriods after the last arrival, two segments are missing from every rendition.
	silencePeriods = 2
	// outagePeriods of silence leave a standby one period, more than a claim needs, to replace the source.
	outagePeriods = silencePeriods + 1
	// maxDeficitPeriods lies between the peak deficit after one missing segment, 2, and after two, 3.
	maxDeficitPeriods = 2.5
	// A source that replaces a late one may have missed one segment, but may not be waiting for one.
	maxClaimantOverduePeriods = 0.5
	maxClaimantDeficitPeriods = 1.25
	// steadyLength segments on time show that a source has resumed, although its deficit is not cancelled yet.
	steadyLength = 2
	// expiryHoldPeriods keeps an expiry in force after the late segment, so that a claim finds it on both origins.
	expiryHoldPeriods = 3
	// The deficit is cancelled when historyLength segments have arrived in real time, within clockTolerance.
	historyLength  = 10
	clockTolerance = 0.01
	// longerSegmentPeriods is the duration from which a segment leaves less than half a period until the source counts as silent.
	longerSegmentPeriods = 1.5
	// minMedianSamples is the least count of which the median ignores one outlier.
	minMedianSamples = 3
	// maxCommonPause separates a pause of both sources from the start of another broadcast.
	maxCommonPause = time.Minute
	// minPeriod is the least EXT-X-TARGETDURATION, by which players size their buffers.
	minPeriod = time.Second
)

// Segment is one numbered segment of a rendition.
type Segment struct {
	Rendition string
	Number    uint64
	// Duration is zero for a gap, which renews nothing.
	Duration time.Duration
	// IsFiller marks a segment without a Duration that holds the last picture. It shows that the source still runs.
	IsFiller bool
	// IsEnd marks the end of the rendition, which has no Duration.
	IsEnd bool
	// TargetDuration is the period of a rendition whose median is not known yet.
	TargetDuration time.Duration
}

// Condition names the renditions that do not keep up, in sorted order.
type Condition struct {
	// Stopped renditions have had no segment for maxDeficitPeriods.
	Stopped []string `json:"stopped,omitempty"`
	// Slow renditions have segments, but fewer than real time requires.
	Slow []string `json:"slow,omitempty"`
}

// IsBehind reports whether any rendition does not keep up.
func (c Condition) IsBehind() bool { return len(c.Stopped)+len(c.Slow) > 0 }

// Lease measures one source. The zero value has expired.
type Lease struct {
	meters map[string]*meter
	parts  partMeter
	// required holds the renditions that count. If it is empty, all do.
	required []string
	// startedAt and initialPeriod apply until there is a meter.
	startedAt     time.Time
	initialPeriod time.Duration
	// targetDuration is from the last AdoptTargetDuration, or zero.
	targetDuration time.Duration
	// releasedUntil is zero unless the source has disconnected.
	releasedUntil time.Time
	// restartedAt is the time of the last Restart of this source's lease, or zero.
	restartedAt time.Time
	// followsEnd is true if the previous source had ended at Transfer.
	followsEnd bool
}

// Transfer starts the lease of another source, which inherits only the period and an end.
func (l *Lease) Transfer(now time.Time) {
	*l = Lease{startedAt: now, initialPeriod: l.getLongestPeriod(), followsEnd: l.hasEnded()}
}

// HasBegun reports whether the source has delivered a segment since Transfer.
func (l *Lease) HasBegun() bool { return len(l.meters) > 0 }

// PostponeStart makes the silence of a source that has not begun count from now.
func (l *Lease) PostponeStart(now time.Time) {
	if !l.HasBegun() {
		l.startedAt = now
	}
}

// Restart records that the owner could not observe the source from unobservedSince until now. It cancels the deficit of
// each rendition that has had a segment since the previous Restart. In the others only the unobserved time is
// discounted, so that repeated restarts do not renew a rendition that has stopped.
func (l *Lease) Restart(unobservedSince, now time.Time) {
	unobserved := min(now.Sub(unobservedSince), now.Sub(l.restartedAt))
	for _, rendition := range l.meters {
		if l.restartedAt.IsZero() || rendition.hasArrivalSince(l.restartedAt) {
			rendition.restart(now)
		} else {
			rendition.updatedAt = rendition.updatedAt.Add(min(unobserved, now.Sub(rendition.updatedAt)))
		}
	}
	l.startedAt, l.restartedAt, l.releasedUntil, l.parts = now, now, time.Time{}, partMeter{}
}

// CanRefute reports whether this lease has evidence against another observer's finding that the source is late or, if
// isLate is false, silent. After a Restart, one segment or part refutes silence, and only a whole history in real time
// refutes a deficit, because that cancels the other observer's too.
func (l *Lease) CanRefute(isLate bool) bool {
	hasArrival, isOnTime := l.parts.target > 0, len(l.meters) > 0
	for _, rendition := range l.meters {
		hasArrival, isOnTime = hasArrival || rendition.hasArrivalSince(l.restartedAt), isOnTime && rendition.onTimeSince.After(l.restartedAt)
	}
	return l.restartedAt.IsZero() || hasArrival && (isOnTime || !isLate)
}

// Release records that the source has disconnected. A claimant that keeps up may then take the lease, until the
// silence decides. It has no effect just after Transfer or Restart, when the owner may have caused the disconnection.
func (l *Lease) Release(now time.Time) {
	if timeout := l.GetSilenceTimeout(); now.Sub(l.startedAt) >= timeout {
		l.releasedUntil = now.Add(timeout)
	}
}

// CancelRelease records that the source has connected again.
func (l *Lease) CancelRelease() { l.releasedUntil = time.Time{} }

// IsReleased reports whether the source has disconnected.
func (l *Lease) IsReleased() bool { return !l.releasedUntil.IsZero() }

// Renew records a segment, or corrects the estimate that ObserveNumber made of it. required names the audio and
// video renditions that the source declared with that segment.
func (l *Lease) Renew(added Segment, required []string, now time.Time) {
	if knownMeter := l.meters[added.Rendition]; knownMeter == nil || added.Number+1 >= knownMeter.nextNumber {
		l.setRequired(required, added.TargetDuration, now)
	}
	rendition := l.ensureMeter(added.Rendition, added.TargetDuration, now)
	if rendition == nil {
		return
	}
	if rendition.hasEnded && added.Duration > 0 && added.Number+1 >= rendition.nextNumber {
		*rendition = meter{period: max(added.TargetDuration, minPeriod), updatedAt: now} // The next broadcast may have other durations.
	}
	if rendition.isLastGap, rendition.filledAt = added.Duration == 0, (time.Time{}); added.IsFiller {
		rendition.filledAt = now
	}
	if added.Number+1 >= rendition.nextNumber {
		rendition.hasEnded = added.IsEnd
	}
	if added.Number >= rendition.nextNumber {
		if rendition.nextNumber = added.Number + 1; rendition.isLastGap {
			return
		}
		l.endSilence(now)
		rendition.addArrival(added.Number, added.Duration, now)
	}
	if index := slices.IndexFunc(rendition.arrivals, func(arrived arrival) bool { return arrived.number == added.Number }); index >= 0 {
		rendition.arrivals[index].duration = added.Duration
		rendition.recalculate(added.TargetDuration)
	}
}

// AdoptTargetDuration precedes Renew if added.TargetDuration is the playlist's, which a single long segment does not raise. An increase
// discards the meters. Their medians would follow only after half a history, and the lease would expire between those segments.
// The target duration does not fall, so a discontinuity does the same if its segment is within the target and much longer than the median.
func (l *Lease) AdoptTargetDuration(added Segment, discontinuitySequence uint64) {
	known := l.meters[added.Rendition]
	if added.Duration == 0 || !l.IsRequired(added.Rendition) || known != nil && added.Number+1 < known.nextNumber {
		return
	}
	isLonger := l.targetDuration > 0 && added.TargetDuration > l.targetDuration
	if known != nil {
		isLonger = isLonger || discontinuitySequence > known.discontinuitySequence &&
			added.Duration > known.scale(longerSegmentPeriods) && added.Duration.Round(time.Second) <= added.TargetDuration
		known.discontinuitySequence = discontinuitySequence
	}
	if l.targetDuration = added.TargetDuration; isLonger {
		l.meters, l.initialPeriod = nil, added.TargetDuration
	}
}

// ObserveNumber records that another node has a rendition's segments up to number. They count as gaps if the last
// segment passed to Renew was one, and otherwise as one period each.
func (l *Lease) ObserveNumber(renditionName string, number uint64, now time.Time) {
	rendition := l.ensureMeter(renditionName, l.initialPeriod, now)
	if rendition == nil || number < rendition.nextNumber {
		return
	}
	count := min(number+1-rendition.nextNumber, historyLength)
	if rendition.nextNumber == 0 {
		count = 1
	}
	if rendition.nextNumber = number + 1; rendition.isLastGap {
		if !rendition.filledAt.IsZero() {
			rendition.filledAt = now
		}
		return
	}
	l.endSilence(now)
	for index := range count {
		rendition.addArrival(number+1-count+index, rendition.period, now)
		rendition.recalculate(rendition.period)
	}
}

func (l *Lease) setRequired(required []string, period time.Duration, now time.Time) {
	if l.required = required; len(required) > 0 {
		maps.DeleteFunc(l.meters, func(name string, _ *meter) bool { return !slices.Contains(required, name) })
	}
	for _, name := range required {
		l.ensureMeter(name, period, now)
	}
}

// IsRequired reports whether the rendition name counts.
func (l *Lease) IsRequired(name string) bool {
	return len(l.required) == 0 || slices.Contains(l.required, name)
}

// ensureMeter returns nil for a rendition that does not count.
func (l *Lease) ensureMeter(name string, period time.Duration, now time.Time) *meter {
	if l.meters[name] == nil && l.IsRequired(name) {
		if l.meters == nil {
			l.meters = map[string]*meter{}
		}
		l.meters[name] = &meter{period: max(period, minPeriod), updatedAt: now}
	}
	return l.meters[name]
}

// endSilence cancels the deficit of a single outage in which nobody replaced the source.
func (l *Lease) endSilence(now time.Time) {
	if !l.IsSilent(now) {
		return
	}
	for _, rendition := range l.meters {
		if now.Sub(rendition.updatedAt) >= rendition.scale(outagePeriods) && rendition.expiryCount == 0 {
			rendition.restart(now)
			rendition.expiryCount, rendition.expiredAt = 1, now
		}
	}
}

// GetSilenceDeadline returns when the source counts as silent unless a segment arrives.
func (l *Lease) GetSilenceDeadline() (latest time.Time) {
	if len(l.meters) == 0 {
		return l.startedAt.Add(silencePeriods * l.getLongestPeriod())
	}
	for _, rendition := range l.meters {
		if candidate := rendition.updatedAt.Add(silencePeriods * rendition.period); candidate.After(latest) {
			latest = candidate
		}
	}
	return latest
}

// getFillerDeadline is GetSilenceDeadline for fillers. It is zero unless one is the newest segment of a rendition.
func (l *Lease) getFillerDeadline() (latest time.Time) {
	for _, rendition := range l.meters {
		if candidate := rendition.filledAt.Add(silencePeriods * rendition.period); !rendition.filledAt.IsZero() && candidate.After(latest) {
			latest = candidate
		}
	}
	return latest
}

func (l *Lease) getLongestPeriod() (longest time.Duration) {
	if len(l.meters) == 0 {
		return max(l.initialPeriod, minPeriod)
	}
	for _, rendition := range l.meters {
		longest = max(longest, rendition.period)
	}
	return longest
}

// GetSilenceTimeout returns silencePeriods as a duration.
func (l *Lease) GetSilenceTimeout() time.Duration { return silencePeriods * l.getLongestPeriod() }

// IsSilent reports whether no rendition has been renewed for silencePeriods.
func (l *Lease) IsSilent(now time.Time) bool { return !now.Before(l.GetSilenceDeadline()) }

// Deficit is what a claimant's own source lacks. The zero value is a source that keeps up.
type Deficit struct {
	// IsBehind restricts the claimant to replacing a silent source.
	IsBehind bool `json:"behind,omitempty"`
	// IsFilling is true while the claimant's own source supplies fillers. Those of the writer then count against silence.
	IsFilling bool `json:"filling,omitempty"`
	// Overdue is how long the claimant's own next segment is, or has just been, overdue in every rendition. That
	// part of a silence is common to both sources, as it is during one long segment.
	Overdue time.Duration `json:"overdue,omitempty"`
	// Pace is the time that the claimant's source takes per media time, over minutes. It is zero until that is known.
	Pace float64 `json:"pace,omitempty"`
	// PartInterval is the longest that the claimant has recently waited for its own next part. It is zero without parts.
	PartInterval time.Duration `json:"part_interval,omitempty"`
	// PartWait is the time since the claimant's last part or, if it has just resumed from a pause, since that began.
	PartWait time.Duration `json:"part_wait,omitempty"`
}

// AddDelay returns d for a claim that the network has held for delay. The claimant's source may have been paused for
// that time. The writer's media may have been held too, so its next part gets the same time again.
func (d Deficit) AddDelay(delay time.Duration) Deficit {
	delay = min(delay, minPeriod) // A step of the claimant's clock looks like a delay.
	d.Overdue, d.PartWait = d.Overdue+delay, d.PartWait+2*delay
	return d
}

// GetDeficit returns the deficit with which this source claims another one's lease.
func (l *Lease) GetDeficit(now time.Time) (deficit Deficit) {
	if len(l.meters) == 0 {
		return deficit
	}
	if interval := l.parts.getInterval(); interval > 0 {
		deficit.PartInterval, deficit.PartWait = max(interval, now.Sub(l.parts.arrivedAt)), l.parts.getWait(now)
	}
	deficit.Overdue, deficit.IsFilling, deficit.Pace = math.MaxInt64, now.Before(l.getFillerDeadline()), l.getPace()
	for _, rendition := range l.meters {
		overdue := max(now.Sub(rendition.updatedAt)-rendition.period, 0)
		deficit.IsBehind = deficit.IsBehind || rendition.isBehind(now) ||
			overdue > rendition.scale(maxClaimantOverduePeriods) || rendition.deficit+overdue > rendition.scale(maxClaimantDeficitPeriods)
		pastOverdue := max(rendition.getRecentOverdue(), rendition.getPendingOverdue())
		if overdue > 0 || pastOverdue > maxCommonPause { // Only a source that has just resumed waits for the other one.
			pastOverdue = min(max(overdue, pastOverdue), historyLength*l.getLongestPeriod())
		}
		deficit.Overdue = min(deficit.Overdue, pastOverdue)
	}
	return deficit
}

// IsSteady reports whether every rendition supplies one segment after another at present, whatever its deficit.
func (l *Lease) IsSteady(now time.Time) bool {
	for _, rendition := range l.meters {
		if !rendition.isSteady(now) {
			return false
		}
	}
	return true
}

// GetRemaining returns the time until a claimant with the given deficit may take the lease, or zero if it may now.
func (l *Lease) GetRemaining(claimant Deficit, now time.Time) time.Duration {
	remaining := l.GetSilenceDeadline().Sub(now)
	if fillerDeadline := l.getFillerDeadline(); claimant.IsFilling && now.Before(l.releasedUntil) {
		return 0
	} else if claimant.IsFilling && !fillerDeadline.IsZero() {
		return max(remaining, fillerDeadline.Sub(now), 0)
	}
	if !claimant.IsBehind {
		if now.Before(l.releasedUntil) || l.hasDriftedBehind(claimant) {
			return 0
		}
		for _, rendition := range l.meters {
			if now.Before(rendition.expiredUntil) {
				return 0
			}
			remaining = min(remaining, rendition.getDeadline().Sub(now))
		}
	}
	if !l.hasEnded() { // Nothing suggests that a source which has ended resumes together with the claimant's.
		remaining += claimant.Overdue
	}
	if deadline, isKnown := l.getPartDeadline(claimant); isKnown && !claimant.IsBehind {
		remaining = min(remaining, deadline.Sub(now))
	}
	return max(remaining, 0)
}

// hasEnded reports whether the newest segment of every rendition is its end. That may be the previous source's: a standby
// claims an ended stream, and delivers nothing.
func (l *Lease) hasEnded() bool {
	for _, rendition := range l.meters {
		if !rendition.hasEnded {
			return false
		}
	}
	return l.HasBegun() || l.followsEnd
}

// GetCondition returns the renditions that do not keep up.
func (l *Lease) GetCondition(now time.Time) (condition Condition) {
	for _, name := range slices.Sorted(maps.Keys(l.meters)) {
		if rendition := l.meters[name]; rendition.isStopped(now) {
			condition.Stopped = append(condition.Stopped, name)
		} else if rendition.isBehind(now) {
			condition.Slow = append(condition.Slow, name)
		}
	}
	return condition
}
