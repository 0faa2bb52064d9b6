package sequencer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// An encoder that outlives the publisher overlaps the records of the previous process. Their segment.Source locates
// the first media of the resumed run:
//
//   - Media up to a published segment is a repetition, and is dropped.
//   - Media that follows the head and precedes the interruption of the picture needs no discontinuity before it.
//     It belongs to the inherited period.
//   - The first period of the epoch starts with the remaining media.

// dropRepetition removes the first queued media of owner if an earlier epoch has published its segment, and reports
// whether it did. The rest of a segment that was closed early is lost, because it does not start with a keyframe.
func (s *Sequencer) dropRepetition(owner *track) bool {
	next := &owner.queue[0].Media
	if owner.period != nil || owner.head == nil || next.SourceNumber == nil || !next.Run.isResumed {
		return false
	}
	if owner.repeatingRun != next.Run && s.hasPublishedSegment(owner, next.Run) {
		owner.repeatingRun = next.Run
	}
	head := owner.head
	if owner.repeatingRun != next.Run || *next.SourceNumber > head.Source.Number {
		return false
	}
	exceedsHead := next.Part >= len(head.Parts) || !next.isPart() && next.Duration > head.Duration+maxRoundingError
	if *next.SourceNumber == head.Source.Number && len(head.Parts) > 0 && exceedsHead {
		s.reportLoss(next, fmt.Sprintf("the publisher restarted after %d of its parts, and resumes at the next segment", len(head.Parts)))
	}
	owner.dequeue()
	return true
}

// hasPublishedSegment reports whether owner has queued a segment of run that an earlier epoch has published.
func (s *Sequencer) hasPublishedSegment(owner *track, run *Run) bool {
	var prefix []byte
	for _, queued := range owner.queue {
		if queued.Run != run || queued.SourceNumber == nil {
			continue
		}
		if queued.Part == 0 {
			prefix = slices.Clip(queued.Body)
		} else {
			prefix = append(prefix, queued.Body...)
		}
		isMatch := func(source segment.Source) bool { return source.Matches(*queued.SourceNumber, prefix) }
		// A deterministic encoder repeats the spool's bytes after its own restart too, and is then no repetition.
		if isMatch(owner.head.Source) || s.isOwnRecord(owner.head) && queued.IsFromPreviousEncoder && slices.ContainsFunc(s.grant.SpooledSources[owner.name], isMatch) {
			return true
		}
	}
	return false
}

// followsHead reports whether one encoder process produced media directly after the head of owner, which an earlier
// process of this publisher sealed. It is false with parts, because a node may have closed its own copy of such a head.
func (s *Sequencer) followsHead(owner *track, media *Media) bool {
	return s.continuesEncoder(owner, media) && *media.SourceNumber == owner.head.Source.Number+1
}

// continuesEncoder is followsHead for media that may follow lost segments.
func (s *Sequencer) continuesEncoder(owner *track, media *Media) bool {
	head := owner.head
	isWholeSegment := head != nil && head.Kind == segment.KindMedia && len(head.Parts) == 0
	if owner.period != nil || media.IsAbsent || !isWholeSegment || !s.isOwnRecord(head) {
		return false
	}
	// An outdated data directory does not know the encoder, but head does.
	isSameEncoder := media.IsFromPreviousEncoder || !media.EncoderStartedAt.IsZero() && media.EncoderStartedAt.Before(head.IngestedAt)
	isLater := head.Source != segment.Source{} && media.SourceNumber != nil && *media.SourceNumber-head.Source.Number-1 <= maxPaddingCount
	continuesRun := isLater && isSameEncoder && !media.Discontinuity
	return continuesRun && !media.isPart() && s.getLowestMSN(owner) == head.MSN+1
}

// countMissedSegments returns how many segments the encoder has numbered between head, which an earlier epoch sealed, and media.
func (s *Sequencer) countMissedSegments(head *segment.Record, media *Media) (missedCount int64, isKnown bool) {
	isHeadNumbered := head.Kind == segment.KindMedia && head.Source != segment.Source{} && s.isOwnRecord(head)
	if !isHeadNumbered || !media.IsFromPreviousEncoder || media.SourceNumber == nil {
		return 0, false
	}
	return max(0, int64(*media.SourceNumber-head.Source.Number)-1), true
}

// isOwnRecord reports whether any process of this publisher supplied the media of record.
func (s *Sequencer) isOwnRecord(record *segment.Record) bool {
	return record.GetMediaEpoch().GetPublisherID() == s.grant.Epoch.GetPublisherID()
}

// inheritPeriod lets owner continue the period of its head with media of run. The caller then seals media in it.
func (t *track) inheritPeriod(run *Run) {
	t.period = &period{run: run, discontinuities: []discontinuity{{sequence: t.head.DiscontinuitySequence}}}
}

func (p *period) isInherited() bool { return p != nil && p.index == 0 }

// resumeLateTrack lets a track that arrives in batches, such as subtitles, inherit its period if its first queued media
// precedes the first period of the epoch.
func (s *Sequencer) resumeLateTrack(owner *track) {
	next := &owner.queue[0].Media
	if s.mayInheritWithGaps(owner) && s.precedesFirstPeriod(owner, next) && s.periods[0].discontinuities[0].sequence == owner.head.DiscontinuitySequence+1 {
		s.inheritPeriodWithGaps(owner)
	}
}

// resumeTrailingTracks lets the audio and video tracks that trail another by two segments inherit their periods, up to
// the first media of the others. It reports whether any did. Audio needs to follow its head, because players stall at a gap in it.
func (s *Sequencer) resumeTrailingTracks(run *Run) bool {
	resumed := slices.DeleteFunc(s.listQueuedTracks(), func(other *track) bool {
		return !other.mediaType.isAudioOrVideo() || other.findPresent() == nil || other.findPresent().Run != run
	})
	if s.periodCount > 0 || run.inheritedUntil != nil || run.hasTakenOver || len(resumed) == 0 {
		return false
	}
	compareStarts := func(a, b *track) int { return cmp.Compare(a.findPresent().Start, b.findPresent().Start) }
	latestStart := slices.MaxFunc(resumed, compareStarts).findPresent().Start
	var trailing, punctual []*track
	for _, current := range resumed {
		next := &current.queue[0].Media
		mayInherit := s.followsHead(current, next) || current.mediaType == typeVideo && s.mayInheritWithGaps(current)
		if mayInherit && next.Outage.Duration == 0 && next.getMidpoint()+next.Duration < latestStart {
			trailing = append(trailing, current)
		} else {
			punctual = append(punctual, current)
		}
	}
	first := slices.MinFunc(punctual, compareStarts)
	if trailing = slices.DeleteFunc(trailing, func(current *track) bool {
		return current.queue[0].getMidpoint() >= first.findPresent().Start || current.head.DiscontinuitySequence != s.findGreatestSequence()
	}); len(trailing) == 0 {
		return false
	}
	run.inheritedUntil = new(first.findPresent().Start)
	s.chooseDateOrigin(&slices.MinFunc(resumed, compareStarts).findPresent().Media)
	for _, current := range trailing {
		current.recordLateness(latestStart - current.queue[0].Start)
		s.inheritPeriodWithGaps(current)
	}
	return true
}

// findGreatestSequence returns the greatest discontinuity sequence number of the heads.
func (s *Sequencer) findGreatestSequence() (sequence uint64) {
	for _, current := range s.tracks {
		if current.head != nil {
			sequence = max(sequence, current.head.DiscontinuitySequence)
		}
	}
	return sequence
}

// listMissedDurations returns, newest first, the durations of the segments between the head of t and media, for which
// continuesEncoder is true. Those that the encoder no longer lists last as long as the head, if the dates confirm that.
func (t *track) listMissedDurations(media *Media) (durations []time.Duration, isKnown bool) {
	missedCount := int(*media.SourceNumber - t.head.Source.Number - 1)
	if missedCount <= len(media.PrecedingDurations) {
		return media.PrecedingDurations[:missedCount], true
	}
	durations = slices.Concat(media.PrecedingDurations, slices.Repeat([]time.Duration{t.head.Duration}, missedCount-len(media.PrecedingDurations)))
	date := getEndDate(t.head)
	for _, duration := range durations {
		date = date.Add(duration)
	}
	return durations, media.Run.dateOrigin.Add(media.Start).Sub(date).Abs() < t.head.Duration/4
}

// mayInheritWithGaps reports whether inheritPeriodWithGaps can place the first queued media of owner.
func (s *Sequencer) mayInheritWithGaps(owner *track) bool {
	next := &owner.queue[0].Media
	if !s.continuesEncoder(owner, next) {
		return false
	}
	_, isKnown := owner.listMissedDurations(next)
	return isKnown
}

// inheritPeriodWithGaps calls inheritPeriod, and seals a gap for each segment between the head of owner and its first queued media.
func (s *Sequencer) inheritPeriodWithGaps(owner *track) {
	next := owner.queue[0]
	durations, _ := owner.listMissedDurations(&next.Media)
	start := next.Start
	for _, duration := range durations {
		start -= duration
	}
	owner.inheritPeriod(next.Run)
	for _, duration := range slices.Backward(durations) {
		s.sealMedia(owner, &Media{Run: next.Run, Start: start, Duration: duration, IsAbsent: true}, owner.period, next.appendedAt)
		start += duration
	}
}

// isTrailing reports whether p is inherited by a track of resumeTrailingTracks.
func (p *period) isTrailing() bool { return p.isInherited() && p.run.inheritedUntil != nil }

// precedesFirstPeriod reports whether most of media precedes the first period of the epoch, and owner either trails or has
// neither audio nor video.
func (s *Sequencer) precedesFirstPeriod(owner *track, media *Media) bool {
	if owner.mediaType.isAudioOrVideo() {
		return owner.period.isTrailing() && owner.period.run == media.Run && media.getMidpoint() < *media.Run.inheritedUntil
	}
	if len(s.periods) == 0 {
		return false
	}
	first := s.periods[0]
	runStartedEpoch := first.index == 1 && first.run == media.Run && !media.Run.hasTakenOver
	return runStartedEpoch && media.getMidpoint() < first.start
}
