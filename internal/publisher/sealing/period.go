package sealing

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// maxGapCount bounds the gaps that all tracks get in order to reach a grant's minimum MSN. It
	// is also the greatest difference at which two runs count as sharing their numbering.
	maxGapCount = 10
	// discoveryDelay is how long the first period waits for a multivariant playlist, which
	// ffmpeg sends after the first segments, or otherwise for further renditions.
	discoveryDelay = 500 * time.Millisecond
)

// period is a range of MSNs that starts with a discontinuity in every track.
type period struct {
	startMSN uint64
	// offset is MSN minus number, modulo 2^64, for the runs that share their numbering.
	offset                uint64
	discontinuitySequence uint64
	// startTime is the first program date-time if the encoder writes none.
	startTime time.Time
	// skipsMSNs is true if startMSN is too far above every track for gaps, which stall players.
	skipsMSNs bool
}

// blockedRun is a run whose first ready entry does not fit into the current period.
type blockedRun struct {
	owner *source
	run   *run
	first *entry
}

// startPeriodIfDue starts a period after an encoder restart, a hole in all
// renditions or a new epoch, and reports whether anything changed. It waits until every
// expected rendition has a segment for the period, but at most the reorder timeout.
// The caller has sealed everything that fits into the current period.
func (s *Stream) startPeriodIfDue(now time.Time) bool {
	var blocked []blockedRun
	isComplete, isOverdue := true, false
	for _, owner := range s.listSources() {
		current := owner.getSealingRun()
		if current == nil || current.findFirstReady() == nil {
			continue
		}
		candidate := blockedRun{owner, current, current.findFirstReady()}
		blocked = append(blocked, candidate)
		hasAllPredecessors := s.arePredecessorsAbsent(candidate, now)
		isComplete = isComplete && hasAllPredecessors
		isOverdue = isOverdue || hasAllPredecessors && now.Sub(candidate.first.readyAt) >= s.getReorderTimeout()
	}
	if dropEarlierProcess(blocked) {
		return true
	}
	if len(blocked) == 0 || !isOverdue && !(isComplete && s.includesExpectedSources(blocked, now)) {
		return false
	}
	s.startPeriod(blocked)
	return true
}

// dropEarlierProcess keeps one period from mixing two encoder processes. If some
// rendition has only segments from after a restart, it drops a segment from
// before it that another rendition still holds, and reports whether it did.
func dropEarlierProcess(blocked []blockedRun) bool {
	for _, later := range blocked {
		if later.run.period != nil || later.run.isClosed {
			continue
		}
		for _, other := range blocked {
			isOlder := other.first.listedAt.Before(later.run.startedAt.Add(-later.first.duration * 3 / 4))
			// If the publisher restarted too, a new process shows by listing no earlier segment.
			isFromBeforeRestart := isOlder && (other.run.isClosed || later.first == later.run.entries[0] && other.first != other.run.entries[0])
			if later.run.restart != nil {
				isFromBeforeRestart = other.run.isClosed || isOlder && (other.run.restart == nil || other.run.period != nil)
			}
			if isFromBeforeRestart {
				other.run.raiseFloor(other.first.number + 1)
				return true
			}
		}
	}
	return false
}

// arePredecessorsAbsent reports whether waiting cannot give candidate an earlier first entry.
func (s *Stream) arePredecessorsAbsent(candidate blockedRun, now time.Time) bool {
	current := candidate.run
	if s.period != nil && current.period == s.period && candidate.first.number == current.floor {
		return false // It is a withheld final fragment, not a hole.
	}
	if s.period != nil && current.period == s.period && !s.isAbsent(current, current.floor, now) {
		return false
	}
	return !slices.ContainsFunc(current.entries, func(earlier *entry) bool {
		// After a publisher restart, the first listing names bodies that the old process received.
		wasMissed := s.isRestored && earlier.listedOrder == current.firstOrder && now.Sub(candidate.first.readyAt) >= settleDelay
		return earlier.number < candidate.first.number && earlier.state == statePending && !wasMissed && !s.isAbsent(current, earlier.number, now)
	})
}

// includesExpectedSources reports whether blocked has every rendition that the encoder is known to produce.
func (s *Stream) includesExpectedSources(blocked []blockedRun, now time.Time) bool {
	isMissing := func(path string) bool {
		return !slices.ContainsFunc(blocked, func(candidate blockedRun) bool { return candidate.owner.path == path })
	}
	if uploaded := s.getApplicableMultivariant(now); uploaded != nil {
		return !slices.ContainsFunc(uploaded.paths, isMissing)
	}
	return now.Sub(s.firstListedAt) >= discoveryDelay && !slices.ContainsFunc(s.listSources(), func(owner *source) bool {
		existing := s.tracks[s.names[owner.path]]
		return isMissing(owner.path) && (existing == nil || existing.gapCount == 0)
	})
}

func (s *Stream) startPeriod(blocked []blockedRun) {
	s.assignNames(true)
	reference := blocked[0].first
	sharesNumbering := func(candidate blockedRun) bool {
		return getDistance(candidate.first.number, reference.number) <= maxGapCount
	}
	// A new writer starts where every rendition has a segment. Otherwise no segment is dropped.
	anchor := reference
	startsAtNewest := s.period == nil && len(s.tracks) > 0 && s.findNewestHead().Kind != segment.KindEnd
	for _, candidate := range blocked {
		if sharesNumbering(candidate) && candidate.first.number != anchor.number && (candidate.first.number > anchor.number) == startsAtNewest {
			anchor = candidate.first
		}
	}

	started := &period{
		startMSN:              max(s.nextMSN, s.grant.MinimumMSN),
		discontinuitySequence: s.grant.MinimumDiscontinuitySequence,
		startTime:             getLaterTime(s.endTime, anchor.uploadedAt.Add(-anchor.duration).UTC().Truncate(time.Millisecond)),
	}
	started.skipsMSNs = started.startMSN > s.nextMSN+maxGapCount
	started.offset = started.startMSN - anchor.number
	for _, existing := range s.tracks {
		started.discontinuitySequence = max(started.discontinuitySequence, existing.head.DiscontinuitySequence+1)
	}
	previous := s.period
	if s.isEndedByOperator {
		s.files.revision++
	}
	s.period, s.isRestored, s.isEnded, s.isEndedByOperator = started, false, false, false

	for _, candidate := range blocked {
		if previous != nil && candidate.run.period == previous {
			s.skipHole(candidate, anchor.number)
		}
		if sharesNumbering(candidate) {
			s.attachRun(candidate.owner, candidate.run, anchor.number, started.startMSN)
		} else {
			s.attachRun(candidate.owner, candidate.run, candidate.first.number, started.startMSN)
		}
	}
	// A late body from before the period must not join it.
	for _, owner := range s.sources {
		if current := owner.getSealingRun(); current != nil && current.period != started {
			for _, pending := range current.entries {
				if pending.listedAt.Before(anchor.listedAt.Add(-anchor.duration / 2)) {
					current.raiseFloor(pending.number + 1)
				}
			}
		}
	}
}

// skipHole reports the entries of candidate that all renditions lack, and
// moves their ad markers to the next record.
func (s *Stream) skipHole(candidate blockedRun, anchorNumber uint64) {
	current, end := candidate.run, candidate.first.number
	if getDistance(end, anchorNumber) <= maxGapCount {
		end = min(end, anchorNumber)
	}
	if end <= current.floor {
		return
	}
	s.reportProblem("segments %d to %d of %s did not arrive; the stream continues with a discontinuity", current.floor, end-1, candidate.owner.path)
	existing := s.tracks[s.names[candidate.owner.path]]
	for _, skipped := range current.entries {
		if existing != nil && current.floor <= skipped.number && skipped.number < end {
			existing.carryAdMarkers(skipped.tags)
		}
	}
}

// joinPeriod attaches a run that was not ready when the current period started,
// and reports whether it did. A track takes only one run in a period.
func (s *Stream) joinPeriod(owner *source, current *run, now time.Time) bool {
	first := current.findFirstReady()
	// A rendition that appears with an encoder restart belongs to the next period.
	if first == nil || now.Sub(current.startedAt) < settleDelay || s.isRestartPending() {
		return false
	}
	if s.names[owner.path] == "" && s.isNameContested(owner.path) {
		return false
	}
	s.assignNames(false)
	lowestMSN := s.period.startMSN
	if existing := s.tracks[s.names[owner.path]]; existing != nil {
		if existing.period == s.period {
			return false
		}
		lowestMSN = max(lowestMSN, existing.head.MSN+1)
	}
	// lead is by how many MSNs the run would be ahead of all others if it shared their numbering.
	switch lead := int64(first.number + s.period.offset - s.nextMSN); {
	case lead > maxGapCount, lead < -timelineLength, int64(lowestMSN-s.nextMSN)-lead > maxGapCount:
		s.attachRun(owner, current, first.number, max(lowestMSN+1, s.nextMSN)-1)
	case lead > 0:
		return false
	case lead < int64(lowestMSN-s.nextMSN):
		current.raiseFloor(first.number + 1) // Its MSN precedes the period or is a gap.
		return s.joinPeriod(owner, current, now)
	default:
		s.attachRun(owner, current, first.number, first.number+s.period.offset)
	}
	return true
}

// isRestartPending reports whether a track of the current period has a later run, which needs a new period.
func (s *Stream) isRestartPending() bool {
	for _, owner := range s.sources {
		if existing := s.tracks[s.names[owner.path]]; existing != nil && existing.period == s.period &&
			owner.getCurrentRun() != nil && owner.getCurrentRun().period != s.period && !owner.getCurrentRun().isSuppressed {
			return true
		}
	}
	return false
}

// attachRun maps the entry number of current to msn in the current period.
func (s *Stream) attachRun(owner *source, current *run, number, msn uint64) {
	existing := s.tracks[s.names[owner.path]]
	switch {
	case existing == nil || existing.head.Kind == segment.KindEnd:
		// A new track needs no leading gaps.
		if first := current.findFirstReady(); first.number > number {
			number, msn = first.number, msn+first.number-number
		}
	case existing.head.MSN+1+maxGapCount < msn && existing.head.Kind == segment.KindMedia && existing.head.MSN >= s.grant.MinimumMSN:
		// Its segments are longer than those of other renditions, so its MSNs advance more slowly.
		msn = existing.head.MSN + 1
	}
	current.period, current.offset, current.startMSN = s.period, msn-number, msn
	current.raiseFloor(number)
}

func getDistance(a, b uint64) uint64 { return max(a, b) - min(a, b) }
