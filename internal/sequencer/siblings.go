package sequencer

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// maxPaddingCount bounds the gaps that a track gets in order to reach a grant's minimum MSN. Beyond it, the MSN jumps.
	maxPaddingCount = 10
	// durationTolerance covers the rounding of EXTINF, and is less than the difference between 30 and 29.97 frames a second.
	durationTolerance = 600 * time.Microsecond
	// maxSiblingSkew is the difference in MSNs that the order of arrival explains.
	maxSiblingSkew = 2
	// minSegmentDuration bounds the divisor that converts a time into a number of segments.
	minSegmentDuration = 100 * time.Millisecond
)

// isSiblingOf reports whether the encoder cuts t and other at the same times, and their MSNs differ only by the media
// that one of them lacks. Variant streams count as siblings until their MSNs show otherwise.
func (t *track) isSiblingOf(other *track) bool {
	if t == other || t.mediaType != other.mediaType || !t.mediaType.isAudioOrVideo() {
		return false
	}
	if t.head != nil && (t.head.IsWithdrawn() || t.suppliedRun != other.suppliedRun) && slices.Contains(t.siblings, other) {
		return true // The run of other lacks t, so its durations say nothing about t.
	}
	var distance uint64
	if t.isOpen() && other.head != nil { // The end of an earlier broadcast says nothing about this one.
		distance = max(t.head.MSN, other.head.MSN) - min(t.head.MSN, other.head.MSN)
		missingCount := t.head.ProgramDateTime.Sub(other.head.ProgramDateTime).Abs() / max(t.getMedianDuration(), minSegmentDuration)
		if distance > min(2*uint64(missingCount)+maxSiblingSkew, historyLength) { // Doubled, because durations may vary.
			return false
		}
	}
	if hasOnlyHead := t.suppliedRun == nil || other.suppliedRun == nil; t.mediaType == typeVideo && (distance <= maxSiblingSkew || hasOnlyHead) {
		return true
	}
	return t.hasDurationsOf(other) || other.hasDurationsOf(t)
}

// hasDurationsOf reports whether the encoder has cut t to at least half of the newest durations of other.
func (t *track) hasDurationsOf(other *track) bool {
	matchCount, knownDurations := 0, slices.Concat(t.durations, t.precedingDurations)
	for _, expected := range other.durations {
		if slices.ContainsFunc(knownDurations, func(duration time.Duration) bool { return (duration - expected).Abs() < durationTolerance }) {
			matchCount++
		}
	}
	return matchCount > 0 && 2*matchCount >= len(other.durations)
}

// listSiblings returns the siblings of owner that have a record.
func (s *Sequencer) listSiblings(owner *track) []*track {
	return slices.DeleteFunc(s.listTracks(), func(other *track) bool { return other.head == nil || !owner.isSiblingOf(other) })
}

// isSkippedBySiblings reports whether another variant has passed the time of media, which belongs to target, with a
// discontinuity. The timeline then has no position for media: its MSN already stands for a later time.
func (s *Sequencer) isSkippedBySiblings(owner *track, media *Media, target *period) bool {
	return owner.mediaType == typeVideo && owner.head != nil && media.Part == 0 && slices.ContainsFunc(owner.siblings, func(sibling *track) bool {
		if sibling.period == nil && owner.hasOtherNumbering(sibling) {
			return s.countOverlap(sibling, media) > 0
		}
		for _, other := range sibling.history {
			if other.msn > owner.head.MSN && other.period.index >= target.index {
				if target.isTrailing() {
					return other.startsPeriod && other.period.index > 0 && other.msn == owner.head.MSN+1
				}
				isLater := other.period != target || owner.period != target && media.getEnd()-media.Duration/4 < other.start
				return other.startsPeriod && isLater
			}
		}
		return false
	})
}

// hasOtherNumbering reports whether sibling has skipped some of the encoder's segments, with a discontinuity, since
// the head of t. The heads do not show where, and so not which MSN a segment between them has.
func (t *track) hasOtherNumbering(sibling *track) bool {
	own, other := t.head, sibling.head
	return own.DiscontinuitySequence < other.DiscontinuitySequence && own.MSN-own.Source.Number != other.MSN-other.Source.Number
}

// precedesSiblings reports whether media would be the first of owner, and need an MSN that is below the grant's minimum
// or that belongs to an earlier period.
func (s *Sequencer) precedesSiblings(owner *track, media *Media, target *period) bool {
	return owner.mediaType == typeVideo && owner.head == nil && slices.ContainsFunc(s.listSiblings(owner), func(sibling *track) bool {
		if sibling.period == nil {
			return s.countOverlap(sibling, media) > 0
		}
		msn, isFound := extrapolateMSN(sibling.history, media, target, owner.getMedianDuration())
		return slices.ContainsFunc(sibling.history, func(other sealedSegment) bool {
			if other.period.index < target.index {
				return isFound && other.msn >= msn
			}
			return other.period == target && other.msn == s.getLowestMSN(owner) && media.getEnd()-media.Duration/4 < other.start
		})
	})
}

// getLowestMSN returns the least MSN that the next segment of owner may have.
func (s *Sequencer) getLowestMSN(owner *track) uint64 {
	if owner.head == nil {
		return s.getMinimumMSN(owner)
	}
	return max(owner.head.MSN+1, s.getMinimumMSN(owner))
}

// alignWithSiblings moves owner.next to the MSN that the siblings of owner have at the time of media. The MSNs in
// between belong to segments that owner never supplied, and become gaps.
func (s *Sequencer) alignWithSiblings(owner *track, media *Media, target *period, now time.Time) {
	// owner.siblings lacks those whose first record is in this period.
	lowestMSN, siblings := s.getLowestMSN(owner), slices.DeleteFunc(s.listTracks(), func(other *track) bool {
		return other.head == nil || !slices.Contains(owner.siblings, other) && !slices.Contains(other.siblings, owner)
	})
	if owner.head == nil || owner.isStopped() {
		siblings = s.listSiblings(owner)
	}
	msn, history := lowestMSN, []sealedSegment(nil)
	if owner.head == nil && len(siblings) == 0 {
		msn = max(msn, target.firstMSN)
	}
	var overlappingMSN uint64
	for _, other := range siblings {
		history = append(history, other.history...)
		if other.period == nil || other.period.index < target.index {
			if count := s.countOverlap(other, media); count > 0 {
				overlappingMSN = max(overlappingMSN, s.getLowestMSN(other)-count)
			}
			msn = max(msn, s.getLowestMSN(other))
		}
	}
	if overlappingMSN > 0 { // One sibling that has the time of media shows its MSN in all of them.
		msn = max(lowestMSN, overlappingMSN)
	}
	if siblingMSN, isFound := extrapolateMSN(history, media, target, owner.getMedianDuration()); isFound {
		msn = max(lowestMSN, siblingMSN)
	}
	replacementMSN := s.getReplacementMSN(owner, target)
	msn = max(msn, replacementMSN)
	mustJump := replacementMSN > lowestMSN+historyLength // As for a track that was removed after its last gap.
	if owner.isOpen() && !mustJump && lowestMSN-owner.head.MSN-1 <= maxPaddingCount && (!s.grant.SkipsMSNs || lowestMSN == owner.head.MSN+1) {
		// A greater distance comes from a wrong media time.
		msn = min(msn, lowestMSN+historyLength)
		for owner.head.MSN+1 < msn {
			s.sealPadding(owner, history, owner.computePaddingDuration(media, msn), now)
		}
	}
	owner.next = Position{MSN: msn}
}

// countOverlap returns how many segments sibling published, before its next period, from the time of media on. A late
// track supplies such media after a restart of the publisher, and gives it the same MSNs instead of gaps. An overlap of
// one segment counts as none: one gap then keeps the discontinuity at the same MSN in both.
func (s *Sequencer) countOverlap(sibling *track, media *Media) uint64 {
	next, head := sibling.findPresent(), sibling.head
	if next == nil || next.Run != media.Run || !media.Run.isResumed || media.Run.hasTakenOver {
		return 0
	}
	countUntilNext := func(first sealedSegment) int64 {
		return max(0, first.countSegmentsUntil(new(locateSegment(&next.Media)), sibling.getMedianDuration()))
	}
	// The encoder's numbers are exact, whereas each process of the publisher may choose another origin for its dates.
	missedCount, isKnown := s.countMissedSegments(head, &next.Media)
	if !isKnown {
		missedCount = countUntilNext(sealedSegment{start: getEndDate(head).Sub(media.Run.dateOrigin), duration: sibling.getMedianDuration()})
	}
	if count := countUntilNext(locateSegment(media)) - missedCount; count > 1 {
		return min(uint64(count), head.MSN)
	}
	return 0
}

// computePaddingDuration returns the duration of each gap between the head of t and media, which gets msn. It is
// that of the head, unless the last gap would then start after the date of media.
func (t *track) computePaddingDuration(media *Media, msn uint64) time.Duration {
	interval := media.Run.dateOrigin.Add(media.Start).Sub(getEndDate(t.head))
	gapCount := time.Duration(msn - t.head.MSN - 1)
	if lastGapStart := (gapCount - 1) * t.head.Duration; interval <= 0 || lastGapStart < interval+maxRoundingError {
		return t.head.Duration
	}
	return max(interval/gapCount, minSegmentDuration)
}

// sealPadding seals a gap of duration after the head of owner, or like the segment of history with that MSN if there is one.
func (s *Sequencer) sealPadding(owner *track, history []sealedSegment, duration time.Duration, now time.Time) {
	record := newGapRecord(owner.head, now)
	record.Duration = duration
	if index := slices.IndexFunc(history, func(other sealedSegment) bool { return other.msn == record.MSN }); index >= 0 {
		other := history[index]
		record.Duration, record.ProgramDateTime = other.duration, other.programDateTime
		record.DiscontinuitySequence = max(record.DiscontinuitySequence, other.discontinuitySequence)
		coverRemainder(&record, owner.head)
	}
	s.appendDraft(owner, record, &Media{})
}

// newGapRecord returns a gap that continues head. It repeats the resources, so that it adds no EXT-X-MAP or EXT-X-KEY.
func newGapRecord(head *segment.Record, now time.Time) segment.Record {
	return segment.Record{
		Kind: segment.KindGap, MSN: head.MSN + 1, Duration: head.Duration, IngestedAt: now, Source: head.Source,
		ProgramDateTime: getEndDate(head), DiscontinuitySequence: head.DiscontinuitySequence, HoldBack: head.HoldBack,
		Extension: head.Extension, Init: head.Init, InitKeys: head.InitKeys, Keys: head.Keys, PlaylistTags: head.PlaylistTags,
	}
}
