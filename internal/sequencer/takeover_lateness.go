package sequencer

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// measureWriterLateness returns how much further the previous writer's encoder had fallen behind than that of run. head is
// that writer's last record, and start the media time of run at which it was ingested. Each of the earlier records that
// arrived during leading predicts where head ends, and the most punctual one is right. Jitter counts as no lateness.
func (s *Sequencer) measureWriterLateness(head *segment.Record, grant Grant, leading []*queuedMedia, run *Run, start time.Duration) time.Duration {
	leading = slices.DeleteFunc(slices.Clone(leading), func(queued *queuedMedia) bool { return queued.Run != run })
	end, remaining, nextMSN := start, head.Duration+s.measureSiblingLead(head), head.MSN
	for _, arrival := range slices.Backward(grant.Arrivals[head.Rendition]) {
		if arrival.MSN+1 != nextMSN || arrival.DiscontinuitySequence != head.DiscontinuitySequence {
			continue
		}
		if ingestedAt := grant.ConvertTime(head.GetMediaEpoch(), arrival.IngestedAt); ingestedAt.After(leading[0].IngestedAt.Add(-leading[0].Duration)) {
			end = min(end, estimateMediaTime(leading, ingestedAt)+remaining)
		}
		remaining, nextMSN = remaining+arrival.Duration, arrival.MSN
	}
	if lateness := start - max(end, leading[0].Start); lateness > maxTakeoverHole {
		return lateness
	}
	return 0
}

// measureOwnLateness returns how far the encoder of run was beyond start, which had arrived at arrivalTime, if this publisher was briefly late.
// Punctual media before and after that time must both show it. Either alone may be a pause of the source, or a burst beyond real time.
func measureOwnLateness(leading []*queuedMedia, run *Run, start time.Duration, arrivalTime time.Time) time.Duration {
	byEarlier, byLater := start, start
	for _, queued := range leading {
		switch delay := queued.IngestedAt.Sub(arrivalTime); {
		case queued.Run != run:
		case delay < 0:
			byEarlier = max(byEarlier, queued.getEnd()-delay)
		default:
			byLater = max(byLater, queued.getEnd()-delay)
		}
	}
	return max(min(byEarlier, byLater)-start-maxTakeoverHole, 0)
}

// measureSiblingLead returns how far beyond head its writer has shown the event in another track of the same type.
func (s *Sequencer) measureSiblingLead(head *segment.Record) (lead time.Duration) {
	owner := s.tracks[head.Rendition]
	for _, other := range s.tracks {
		if owner != nil && other.mediaType == owner.mediaType && other.head != nil && other.head.Kind == segment.KindMedia && other.head.Epoch == head.Epoch {
			lead = max(lead, getEndDate(other.head).Sub(getEndDate(head)))
		}
	}
	return lead
}

// estimateMediaTime is locateArrivalTime without the delay of media that later media of queue, which has one run, made up for.
func estimateMediaTime(queue []*queuedMedia, arrivalTime time.Time) time.Duration {
	_, mediaTime := locateArrivalTime(queue, arrivalTime)
	for _, queued := range queue {
		if delay := queued.IngestedAt.Sub(arrivalTime); delay >= 0 {
			mediaTime = max(mediaTime, queued.getEnd()-delay)
		}
	}
	return mediaTime
}
