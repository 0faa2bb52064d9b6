package sequencer

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// maxRoundingError bounds the difference between EXTINF and the sum of the parts' durations.
const maxRoundingError = 10 * time.Millisecond

// Supply is what an adapter has appended of one segment.
type Supply struct {
	Size     int
	Duration time.Duration
}

func (m *Media) isPart() bool { return m.PartTarget > 0 || m.Part > 0 || m.HasMoreParts }

// IsPart reports whether d is for segment.SealPart.
func (d *Draft) IsPart() bool { return d.Record.PartTarget > 0 }

// SealPart returns the part of d.
func (d *Draft) SealPart() (*segment.Part, error) {
	return segment.SealPart(segment.PartRecord{Record: d.Record, Index: d.Position.Part, IsIndependent: d.IsIndependent}, d.Body)
}

// admitMedia calls AdmitMedia for media that is not absent, and CompleteSegment for each segment that media ends.
func (s *Sequencer) admitMedia(owner *track, media *Media) (err error) {
	if media.Part == 0 {
		s.completeSupply(owner)
	}
	supply := Supply{owner.openSupply.Size + len(media.Body), owner.openSupply.Duration + media.Duration}
	switch {
	case media.IsAbsent:
	case media.Part >= segment.MaxPartCount:
		err = fmt.Errorf("its segment has more than %d parts", segment.MaxPartCount)
	case s.AdmitMedia != nil:
		err = s.AdmitMedia(media, supply)
	}
	isAdmitted := err == nil && !media.IsAbsent
	if isAdmitted {
		owner.openSupply, owner.lastAdmitted = supply, media
	}
	if !isAdmitted || !media.HasMoreParts {
		s.completeSupply(owner)
	}
	return err
}

func (s *Sequencer) completeSupply(owner *track) {
	if owner.lastAdmitted != nil && s.CompleteSegment != nil {
		s.CompleteSegment(owner.lastAdmitted, owner.openSupply)
	}
	owner.openSupply, owner.lastAdmitted = Supply{}, nil
}

// hasWholeSegment reports whether the queue, which is not empty, reaches the end of a segment.
func (t *track) hasWholeSegment() bool {
	last := t.queue[len(t.queue)-1]
	return !last.HasMoreParts || len(t.queue) > last.Part+1
}

// sealLaterPart drafts media, which continues the head of owner in target. Absent media ends the segment instead.
// Tags apply to whole segments, so those of media move to the next one.
func (s *Sequencer) sealLaterPart(owner *track, media *Media, target *period, now time.Time) {
	owner.carryTags(media)
	owner.next = Position{MSN: owner.head.MSN + 1}
	if media.IsAbsent {
		s.declareLostParts(owner, media, target, now)
		return
	}
	if media.HasMoreParts {
		owner.next = Position{owner.head.MSN, media.Part + 1}
	}
	record := *owner.head
	record.Discontinuity, record.Media.Tracks = false, media.readTracks()
	record.Duration, record.IngestedAt, record.PartTarget = media.Duration, media.IngestedAt, media.getPartTarget()
	s.addDraft(record, media)
	owner.head.Duration += media.Duration
	owner.extendTimeline(media, target)
}

// declareLostParts seals absent, the end of the head of owner, as a gap. That takes an MSN which siblings would
// lack, so a track with siblings gets the gap instead of its next segment.
func (s *Sequencer) declareLostParts(owner *track, absent *Media, target *period, now time.Time) {
	switch {
	case absent.Duration <= maxRoundingError:
	case len(s.listSiblings(owner)) > 0:
		owner.needsGap = true
	default:
		s.sealMedia(owner, &Media{Run: absent.Run, Start: absent.Start, Duration: absent.Duration, IsAbsent: true}, target, now)
	}
}

// replaceWithGap makes the segment that starts with media absent. Its later parts are then rejected.
func (s *Sequencer) replaceWithGap(owner *track, media *Media) {
	s.reportLoss(media, "the previous segment lacks its last parts, and a gap must follow it")
	if media.HasMoreParts {
		media.Duration = max(media.Duration, owner.getMedianDuration())
	}
	media.IsAbsent, media.HasMoreParts, media.Body = true, false, nil
}

// getPartTarget returns the segment.Record.PartTarget of m, which a longer part raises.
func (m *Media) getPartTarget() time.Duration {
	if !m.isPart() {
		return 0
	}
	return max(m.PartTarget, m.Duration, time.Millisecond)
}
