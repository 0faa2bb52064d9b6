package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// stopTimeouts holds, in segment durations, how long a track may be behind without supplying media before it gets
// gaps. Video has the shortest, because its viewers can change to another variant. Encoders send the others in batches.
var stopTimeouts = [...]time.Duration{typeVideo: 2, typeAudio: 6, typeSubtitles: 15, typeTrickPlay: 15}

// resolveNextAbsence seals the earliest absent media as a gap or skips it, and reports whether it did. Media that
// every track lacks stays queued until startPeriodIfDue has put a discontinuity after it.
func (s *Sequencer) resolveNextAbsence(now time.Time) bool {
	for _, current := range s.listQueuedTracks() {
		absent, successor := current.queue[0], current.findPresent()
		if !absent.IsAbsent {
			continue
		}
		continuesPeriod := func(media *queuedMedia) bool {
			return current.period != nil && s.findPeriod(current, &media.Media) == current.period
		}
		if successor != nil && !continuesPeriod(successor) {
			current.skipNext()
			return true
		}
		if !continuesPeriod(absent) {
			continue
		}
		isGap := successor != nil // A late track has no choice, since the period's end is fixed.
		if current.period == s.getNewestPeriod() {
			isGap = absent.isGap || !absent.isCommonOutage && absent.getEnd()-absent.Duration/4 <= current.period.end
		}
		if isGap {
			s.sealMedia(current, current.dequeue(), current.period, now)
			return true
		}
	}
	return false
}

// fillStoppedTracks gives gaps to the tracks that stopped while others continue, so that their viewers do not wait
// on a frozen playlist. The gaps stay one segment behind, which leaves the live edge to a track that resumes.
func (s *Sequencer) fillStoppedTracks(now time.Time) {
	for _, current := range s.listTracks() {
		missed := s.listMissedSegments(current)
		if len(missed) == 0 {
			continue
		}
		if current.behindSince.IsZero() {
			current.behindSince = now
		}
		var missedDuration time.Duration
		for _, other := range missed {
			missedDuration += other.duration
		}
		// Media time alone would run out in a burst, and the clock alone while the whole encoder pauses.
		timeout := stopTimeouts[current.mediaType]*current.getSegmentInterval() + 2*s.getAwaitedLateness(current)
		mayCatchUp := missedDuration <= timeout && len(missed) < historyLength && !current.isStopped()
		if now.Sub(current.behindSince) <= timeout || mayCatchUp {
			continue
		}
		for _, other := range missed[:len(missed)-1] {
			if current.filledCount++; current.filledCount == 1 {
				s.ReportProblem("rendition %s stopped while others continue; it has gaps from MSN %d", current.name, current.head.MSN+1)
			}
			s.sealMissedSegment(current, other, now)
		}
	}
	s.removeUnusedTracks()
}

// sealMissedSegment gives owner a gap for missed, a segment of another track.
func (s *Sequencer) sealMissedSegment(owner *track, missed sealedSegment, now time.Time) {
	previous := owner.head
	s.sealMedia(owner, &Media{Run: missed.period.run, Start: missed.start, Duration: missed.duration, IsAbsent: true}, missed.period, now)
	coverRemainder(owner.head, previous)
	s.drafts[len(s.drafts)-1].Record = *owner.head
}

// coverRemainder starts gap at the end of previous if its track stopped within that segment. It lengthens gap as far as
// the target duration allows, and leaves the rest to the next one.
func coverRemainder(gap, previous *segment.Record) {
	remainder := gap.ProgramDateTime.Sub(getEndDate(previous))
	if gap.MSN != previous.MSN+1 || gap.DiscontinuitySequence != previous.DiscontinuitySequence || remainder <= maxRoundingError || remainder >= gap.Duration {
		return
	}
	maxDuration := time.Duration(previous.TargetDuration)*time.Second + time.Second/2 - maxRoundingError
	gap.ProgramDateTime, gap.Duration = getEndDate(previous), max(gap.Duration, min(gap.Duration+remainder, maxDuration))
}

// getAwaitedLateness returns the lateness of behind or, while no running sibling is ahead of it, the greatest among
// them. Gaps with the cuts of another type of track would give behind other MSNs than a late sibling.
func (s *Sequencer) getAwaitedLateness(behind *track) time.Duration {
	lateness := behind.getLateness()
	for _, sibling := range s.listSiblings(behind) {
		if sibling.isStopped() || len(sibling.history) == 0 {
			continue
		}
		if behind.precedes(sibling.history[len(sibling.history)-1]) {
			return behind.getLateness()
		}
		lateness = max(lateness, sibling.getLateness())
	}
	return lateness
}

// listMissedSegments returns what another track has sealed after the end of behind. That track is a sibling if one
// is running, and otherwise the audio or video track that is furthest ahead.
func (s *Sequencer) listMissedSegments(behind *track) []sealedSegment {
	if !behind.isOpen() || behind.findPresent() != nil {
		return nil
	}
	running := slices.DeleteFunc(s.listTracks(), func(other *track) bool {
		return !other.mediaType.isAudioOrVideo() || other.isStopped() || len(other.history) == 0 || !behind.precedes(other.history[len(other.history)-1])
	})
	if slices.ContainsFunc(running, behind.isSiblingOf) {
		running = slices.DeleteFunc(running, func(other *track) bool { return !behind.isSiblingOf(other) })
	}
	if len(running) == 0 {
		return nil
	}
	leading := slices.MaxFunc(running, func(a, b *track) int {
		return cmp.Or(cmp.Compare(a.period.index, b.period.index), cmp.Compare(a.end, b.end))
	})
	missed := leading.history[slices.IndexFunc(leading.history, behind.precedes):]
	if behind.mediaType == typeVideo && leading.mediaType != typeVideo {
		return mergeSegments(missed, behind.getMedianDuration()) // A sibling that starts later has the cuts of behind.
	}
	return missed
}

// mergeSegments joins consecutive segments of one period into intervals of at most about duration.
func mergeSegments(segments []sealedSegment, duration time.Duration) (merged []sealedSegment) {
	for _, next := range segments {
		if index := len(merged) - 1; index >= 0 && merged[index].period == next.period && merged[index].duration+next.duration <= duration+minSegmentDuration {
			merged[index].duration += next.duration
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// precedes reports whether t ends before the midpoint of other.
func (t *track) precedes(other sealedSegment) bool {
	if len(t.history) == 0 {
		return true
	}
	if last := t.history[len(t.history)-1]; last.period == other.period && (last.start-other.start).Abs() < other.duration/4 {
		return false // t has that segment, although its encoder may have stopped early in it.
	}
	return t.period.index <= other.period.index && (t.period.run != other.period.run || t.end < other.start+other.duration/2)
}
