package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// sealMedia drafts media as the next record of owner in target. Absent media becomes a gap, and needs a head.
func (s *Sequencer) sealMedia(owner *track, media *Media, target *period, now time.Time) {
	if media.Part > 0 {
		s.sealLaterPart(owner, media, target, now)
		return
	}
	sequence := owner.computeDiscontinuitySequence(media, target)
	switch {
	case owner.period != target || owner.isStopped():
		s.alignWithSiblings(owner, media, target, now)
	default:
		owner.next = Position{MSN: owner.head.MSN + 1} // This also closes a segment whose last part never came.
	}

	var record segment.Record
	if media.IsAbsent {
		record = newGapRecord(owner.head, now)
	} else {
		record = segment.Record{
			Kind: segment.KindMedia, Title: media.Title, IngestedAt: media.IngestedAt, Extension: media.Extension, HoldBack: media.HoldBack,
			Init: media.Init, InitKeys: media.InitKeys, Keys: media.Keys, PlaylistTags: media.PlaylistTags, PartTarget: media.getPartTarget(),
			IsFiller: media.IsFiller, Media: segment.Media{Tracks: media.readTracks(), EncoderOffset: media.EncoderOffset},
		}
		if owner.isOpen() && owner.head.Init != nil && media.Init == nil {
			s.ReportProblem("%s has no EXT-X-MAP but earlier ones do, which HLS cannot express; players fail until those leave the window", media.Label)
		}
		if media.SourceNumber != nil {
			record.Source = segment.NewSource(*media.SourceNumber, media.Body)
		}
		if owner.period == target && owner.head.Epoch != s.grant.Epoch {
			record.PreviousEpoch = s.grant.GetStoredEpoch(owner.name, owner.head)
		}
		owner.filledCount = 0
	}
	record.MSN, record.Duration, record.DiscontinuitySequence = owner.next.MSN, media.Duration, sequence
	record.ProgramDateTime = owner.computeDate(media, target)
	s.appendDraft(owner, record, media)
	owner.extendTimeline(media, target)
}

// computeDiscontinuitySequence returns the discontinuity sequence number of media, which follows the head of t in target.
func (t *track) computeDiscontinuitySequence(media *Media, target *period) uint64 {
	if t.period == target && t.head.Kind == segment.KindMedia && !media.IsAbsent {
		// Subtitles from before the start of their period have its number already, and the tag that started it adds none.
		tagStartedPeriod := target.startsAtTag && !t.mediaType.isAudioOrVideo() && (media.Start-target.start).Abs() < media.Duration*3/4
		if media.Discontinuity && !tagStartedPeriod {
			return t.head.DiscontinuitySequence + 1
		}
		return t.head.DiscontinuitySequence
	}
	// The track may have missed some of the encoder's tags, so it takes the number that the others have at this time.
	sequence := target.findDiscontinuity(media.getMidpoint()).sequence
	if tolerance := media.Duration * 3 / 4; media.Discontinuity {
		known := target.findDiscontinuity(media.Start + tolerance)
		startsPeriod := t.period != target && target.startsAtTag && known == target.discontinuities[0]
		if sequence = known.sequence; known.start < media.Start-tolerance && !startsPeriod {
			sequence++
		}
	}
	if t.head != nil && t.period != target {
		sequence = max(sequence, t.head.DiscontinuitySequence+1)
	}
	return sequence
}

// extendTimeline records that the head of t holds media in target.
func (t *track) extendTimeline(media *Media, target *period) {
	startsPeriod := t.period != target
	t.period, t.end = target, media.getEnd()
	if t.mediaType.isAudioOrVideo() {
		target.end = max(target.end, t.end)
	}
	sequence := t.head.DiscontinuitySequence
	if sequence > target.discontinuities[len(target.discontinuities)-1].sequence {
		target.discontinuities = appendBounded(target.discontinuities, discontinuity{media.Start, sequence}, historyLength)
	}
	if media.Part > 0 {
		t.history[len(t.history)-1].duration += media.Duration
		return
	}
	sealed := locateSegment(media)
	sealed.msn, sealed.discontinuitySequence, sealed.programDateTime = t.head.MSN, sequence, t.head.ProgramDateTime
	sealed.period, sealed.startsPeriod = target, startsPeriod
	t.history = appendBounded(t.history, sealed, historyLength)
}

// appendDraft completes record with the tags and the body of media, and makes it the head of owner.
func (s *Sequencer) appendDraft(owner *track, record segment.Record, media *Media) {
	record.Stream, record.Rendition, record.Epoch = s.stream, owner.name, s.grant.Epoch
	if owner.head != nil {
		record.DiscontinuitySequence = max(record.DiscontinuitySequence, owner.head.DiscontinuitySequence)
		record.Discontinuity = record.DiscontinuitySequence > owner.head.DiscontinuitySequence
	}
	if record.Kind != segment.KindEnd {
		record.TargetDuration, record.Multivariant = s.updateTargetDuration(owner), s.multivariant
		if owner.head != nil && !owner.isOpen() {
			owner.dateRanges = dateRangeTracker{} // They belong to the previous broadcast.
		}
		if media.Part == 0 { // A segment has the tags of its first part.
			for _, problem := range owner.dateRanges.annotate(&record, slices.Concat(owner.carriedTags, media.Tags), media.listDateRanges()) {
				s.ReportProblem("rendition %s: %s", owner.name, problem)
			}
			owner.carriedTags = nil
		}
		s.switchHoldBack = cmp.Or(s.switchHoldBack, media.SwitchHoldBack)
		record.SwitchHoldBack = s.switchHoldBack
	}
	if owner.head != nil {
		record.InheritDeclaration(owner.head)
	}
	s.describeMedia(&record)
	owner.head, owner.next, owner.needsGap = &record, Position{MSN: record.MSN + 1}, false
	if media.HasMoreParts {
		owner.next = Position{record.MSN, media.Part + 1}
	}
	s.unusedMSN = max(s.unusedMSN, record.MSN+1)
	s.addDraft(record, media)
}

func (s *Sequencer) addDraft(record segment.Record, media *Media) {
	s.drafts = append(s.drafts, Draft{
		Position: Position{record.MSN, media.Part}, HasMoreParts: media.HasMoreParts, IsIndependent: media.IsIndependent, Record: record, Body: media.Body, Label: media.Label,
	})
}
