package sequencer

import (
	"math"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// maxPaddingCount bounds the gaps that a track gets in order to reach a grant's minimum MSN. Beyond it, the MSN jumps.
	maxPaddingCount = 10
	// durationTolerance covers the rounding of EXTINF, and is less than the difference between 30 and 29.97 frames a second.
	durationTolerance = 600 * time.Microsecond
)

// isSiblingOf reports whether the encoder cuts t and other at the same times. That shows in equal durations or, if
// these vary and few are known, in MSNs that have stayed together.
func (t *track) isSiblingOf(other *track) bool {
	if t == other || t.mediaType != other.mediaType || !t.mediaType.isAudioOrVideo() {
		return false
	}
	if t.head != nil && other.head != nil {
		distance := max(t.head.MSN, other.head.MSN) - min(t.head.MSN, other.head.MSN)
		if distance > historyLength || distance <= 2 && t.mediaType == typeVideo {
			return distance <= historyLength
		}
	}
	matchCount := 0
	for _, own := range t.durations {
		if slices.ContainsFunc(other.durations, func(duration time.Duration) bool { return (duration - own).Abs() < durationTolerance }) {
			matchCount++
		}
	}
	return matchCount > 0 && 2*matchCount >= min(len(t.durations), len(other.durations))
}

// getLowestMSN returns the least MSN that the next segment of owner may have in target.
func (s *Sequencer) getLowestMSN(owner *track, target *period) uint64 {
	if owner.head == nil {
		return max(target.firstMSN, s.grant.GetMinimumMSN(owner.name))
	}
	return max(owner.head.MSN+1, s.grant.GetMinimumMSN(owner.name))
}

// alignWithSiblings moves owner.next to the MSN that the siblings of owner have at the time of media. The MSNs in
// between belong to segments that owner never supplied, and become gaps.
func (s *Sequencer) alignWithSiblings(owner *track, media *Media, target *period, now time.Time) {
	lowestMSN := s.getLowestMSN(owner, target)
	msn, history := lowestMSN, []sealedSegment(nil)
	for _, other := range s.listTracks() {
		if other.head != nil && owner.isSiblingOf(other) {
			history = append(history, other.history...)
			if other.period == nil || other.period.index < target.index {
				msn = max(msn, s.getLowestMSN(other, target))
			}
		}
	}
	if siblingMSN, isFound := extrapolateMSN(history, media, target); isFound {
		msn = max(lowestMSN, siblingMSN)
	}
	if owner.isOpen() && lowestMSN-owner.head.MSN-1 <= maxPaddingCount {
		// A greater distance comes from a wrong media time.
		msn = min(msn, lowestMSN+historyLength)
		for owner.head.MSN+1 < msn {
			s.sealPadding(owner, history, now)
		}
	}
	owner.next = Position{MSN: msn}
}

// extrapolateMSN returns the MSN of media according to the nearest segment of history in target.
func extrapolateMSN(history []sealedSegment, media *Media, target *period) (msn uint64, isFound bool) {
	var nearest *sealedSegment
	for index, candidate := range history {
		if candidate.period == target && (nearest == nil || (candidate.start-media.Start).Abs() < (nearest.start-media.Start).Abs()) {
			nearest = &history[index]
		}
	}
	if nearest == nil {
		return 0, false
	}
	earlierDuration := nearest.duration
	if media.Start < nearest.start {
		earlierDuration = media.Duration
	}
	segmentCount := math.Round(float64(media.Start-nearest.start) / float64(max(earlierDuration, time.Millisecond)))
	return uint64(max(0, int64(nearest.msn)+int64(segmentCount))), true
}

// sealPadding seals a gap after the head of owner, like the segment of history with that MSN if there is one.
func (s *Sequencer) sealPadding(owner *track, history []sealedSegment, now time.Time) {
	record := newGapRecord(owner.head, now)
	if index := slices.IndexFunc(history, func(other sealedSegment) bool { return other.msn == record.MSN }); index >= 0 {
		other := history[index]
		record.Duration, record.ProgramDateTime = other.duration, other.programDateTime
		record.DiscontinuitySequence = max(record.DiscontinuitySequence, other.discontinuitySequence)
	}
	s.appendDraft(owner, record, &Media{})
}

// newGapRecord returns a gap that continues head. It repeats the resources, so that it adds no EXT-X-MAP or EXT-X-KEY.
func newGapRecord(head *segment.Record, now time.Time) segment.Record {
	return segment.Record{
		Kind: segment.KindGap, MSN: head.MSN + 1, Duration: head.Duration, IngestedAt: now,
		ProgramDateTime: getEndDate(head), DiscontinuitySequence: head.DiscontinuitySequence, HoldBack: head.HoldBack,
		Extension: head.Extension, Init: head.Init, InitKeys: head.InitKeys, Keys: head.Keys, PlaylistTags: head.PlaylistTags,
	}
}
