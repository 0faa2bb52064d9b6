package sequencer

import (
	"slices"
	"time"
)

// maxPeriodTimeout bounds the time for which the start of a period waits for a rendition.
const maxPeriodTimeout = 3 * time.Second

// period is an interval of one run's media time that starts with a discontinuity in every track.
type period struct {
	// index counts the periods of the epoch from 1. It is 0 in an inherited period.
	index int
	run   *Run
	// end is the furthest that an audio or video track has been sealed.
	start, end time.Duration
	// discontinuities holds the period's start and then the encoder's own discontinuities, in ascending order.
	discontinuities []discontinuity
	// startsAtTag is true if its first media has the encoder's own discontinuity, which is then that of the period.
	startsAtTag bool
	// firstMSN is above every record of earlier periods. A track without a record or siblings starts there.
	firstMSN uint64
	replaced map[mediaType]replacedTracks
}

// discontinuity is the media time from which a discontinuity sequence number applies.
type discontinuity struct {
	start    time.Duration
	sequence uint64
}

// findDiscontinuity returns the discontinuity that applies at mediaTime.
func (p *period) findDiscontinuity(mediaTime time.Duration) discontinuity {
	for _, candidate := range slices.Backward(p.discontinuities) {
		if candidate.start <= mediaTime {
			return candidate
		}
	}
	return p.discontinuities[0]
}

// getNewestPeriod returns nil if the next media starts a period.
func (s *Sequencer) getNewestPeriod() *period {
	if len(s.periods) == 0 {
		return nil
	}
	return s.periods[len(s.periods)-1]
}

// findPeriod returns the period that holds most of media, or nil if its run has none. owner never returns to an
// earlier period, and does not leave one within a segment.
func (s *Sequencer) findPeriod(owner *track, media *Media) (found *period) {
	if owner.period.isInherited() && s.precedesFirstPeriod(owner, media) {
		return owner.period
	}
	if s.precedesHealing(owner, media) && s.mayContinue(owner) {
		return owner.period
	}
	for _, candidate := range s.periods {
		hasStarted := media.Part == 0 && candidate.start <= media.getMidpoint()
		if candidate.run == media.Run && (found == nil || candidate == owner.period || hasStarted) {
			found = candidate
		}
	}
	return found
}

// startPeriodIfDue starts a period at the earliest queued media, and reports whether anything changed. It waits
// until every audio and video rendition has queued media, but at most 1.5 segment durations.
// The caller has sealed everything that fits into the existing periods.
func (s *Sequencer) startPeriodIfDue(now time.Time) bool {
	var first *queuedMedia
	var awaited []*track
	for _, current := range s.listTracks() {
		_, isDeclared := s.declaredTypes[current.name]
		if present := current.findPresent(); present != nil && (first == nil || compareFirstMedia(current, present, s.tracks[first.Rendition], first) < 0) {
			first = present
		} else if present == nil && isDeclared && current.mediaType.isAudioOrVideo() && !current.isStopped() && !current.period.isTrailing() {
			awaited = append(awaited, current)
		}
	}
	awaited = slices.DeleteFunc(awaited, func(current *track) bool { return first != nil && current.resumesAfter(&first.Media) })
	timeout := min(s.getSegmentInterval()*3/2, maxPeriodTimeout)
	if first == nil || len(awaited) > 0 && now.Sub(first.appendedAt) < timeout && !s.isDraining {
		return false
	}
	owner := s.tracks[first.Rendition]
	if s.targetDuration == 0 && !owner.hasWholeSegment() && s.IsSupplied(now) && !s.isDraining {
		return false // Parts do not show the target duration, and no node lists those of a stream's first segment.
	}
	if absent := owner.queue[0]; absent.IsAbsent && (!owner.mediaType.isAudioOrVideo() || slices.ContainsFunc(awaited, owner.isSiblingOf)) {
		// Subtitles do not interrupt the picture, and a late sibling may still need the absent media's MSN.
		absent.isGap = true
	} else if !s.sealInterruptedSegments(&first.Media, now) && !s.resumeTrailingTracks(first.Run) {
		s.startPeriod(&first.Media)
	}
	return true
}

// compareFirstMedia orders the candidates for the start of a period. Within a run, audio and video come first.
func compareFirstMedia(trackA *track, a *queuedMedia, trackB *track, b *queuedMedia) int {
	if a.Run == b.Run && trackA.mediaType.isAudioOrVideo() != trackB.mediaType.isAudioOrVideo() {
		return int(trackA.mediaType - trackB.mediaType)
	}
	return compareMedia(a, b)
}

func (s *Sequencer) startPeriod(first *Media) {
	run, sequence := first.Run, s.grant.MinimumDiscontinuitySequence
	latestStart := first.Start
	for _, current := range s.listTracks() {
		if current.head != nil {
			sequence = max(sequence, current.head.DiscontinuitySequence+1)
		}
		current.siblings, current.behindSince = s.listSiblings(current), time.Time{}
		if present := current.findPresent(); present != nil && present.Run == run {
			latestStart = max(latestStart, present.Start)
		}
	}
	for _, current := range s.listQueuedTracks() {
		if present := current.findPresent(); present != nil && present.Run == run {
			current.recordLateness(latestStart - present.Start) // Its first batch may have arrived before any other media.
		}
	}
	s.closeWithdrawnSegments(run)
	s.clearEnd()
	s.periodCount++
	s.periods = appendBounded(s.periods, &period{
		index: s.periodCount, run: run, start: first.Start, end: first.Start, startsAtTag: first.Discontinuity,
		discontinuities: []discontinuity{{first.Start, sequence}}, firstMSN: s.unusedMSN, replaced: s.findReplacedTracks(),
	}, historyLength)
	s.chooseDateOrigin(first)
	s.chooseTargetDuration(run)
}
