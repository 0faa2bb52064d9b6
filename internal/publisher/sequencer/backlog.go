package sequencer

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// The backlog is the queued media of a publisher that has no epoch: it is the standby, or reaches no origin.
const (
	// MaxBacklogBytes bounds the queued bodies of one stream, and backlogTimeout their age.
	MaxBacklogBytes = 256 << 20
	backlogTimeout  = 30 * time.Second
)

// Tick drops the oldest media until the backlog is within its limits. The caller calls it at least once a second.
func (s *Sequencer) Tick(now time.Time) {
	s.reportDemotions(now)
	for byteCount := s.CountQueuedBytes(); ; {
		queued := s.listQueuedTracks()
		if len(queued) == 0 {
			return
		}
		oldest := slices.MinFunc(queued, func(a, b *track) int { return a.queue[0].appendedAt.Compare(b.queue[0].appendedAt) })
		if byteCount <= MaxBacklogBytes && now.Sub(oldest.queue[0].appendedAt) <= backlogTimeout {
			return
		}
		expired := oldest.queue[0]
		if byteCount -= len(oldest.dequeue().Body); expired.needsReport {
			s.reportLoss(&expired.Media, "the backlog exceeded its limit")
		} else if !expired.IsAbsent {
			s.expiredCount++
		}
		if oldest.period != nil && oldest.mediaType.isAudioOrVideo() {
			s.periods = nil // The next media does not continue the track.
		}
	}
}

// reportDemotions calls reportDemotion for the queued media of a standby.
func (s *Sequencer) reportDemotions(now time.Time) {
	for _, current := range s.listQueuedTracks() {
		for _, queued := range current.queue {
			// The delay lets a writer whose grant only expired while it was idle get a new one.
			if !s.isWriter && queued.needsReport && (s.isDraining || now.Sub(queued.appendedAt) > 3*s.getSegmentInterval()) {
				s.reportDemotion(queued)
			}
		}
	}
}

// reportDemotion reports, once, media that the publisher accepted as the writer and cannot publish as the standby.
func (s *Sequencer) reportDemotion(queued *queuedMedia) {
	if queued.needsReport {
		s.reportLoss(&queued.Media, "this publisher became the standby")
		queued.needsReport = false
	}
}

// CountQueuedBytes returns the size of the bodies that wait for a position.
func (s *Sequencer) CountQueuedBytes() (byteCount int) {
	for _, current := range s.tracks {
		for _, queued := range current.queue {
			byteCount += len(queued.Body)
		}
	}
	return byteCount
}

// reportExpiredMedia runs with each grant, which is the first evidence that no other publisher had the stream meanwhile.
func (s *Sequencer) reportExpiredMedia() {
	if s.expiredCount > 0 {
		s.ReportProblem("%d segments were not published: the backlog exceeded %s or %d bytes before an origin granted the stream",
			s.expiredCount, backlogTimeout, MaxBacklogBytes)
		s.expiredCount = 0
	}
}

// prepareTakeover drops the media that the previous writer, whose last record is previous, has already shown. It
// cuts all tracks at one media time. What arrived during that writer's silence stays, and refills the viewers'
// buffers. Clock skew between the publishers only decides between one and three segments.
func (s *Sequencer) prepareTakeover(previous *segment.Record, isReleased bool, now time.Time) {
	run, interval := s.newestRun, s.getSegmentInterval()
	s.expiredCount = 0
	if run == nil {
		return
	}
	if previous.Kind == segment.KindEnd && run.startedAt.Before(previous.IngestedAt) && now.Sub(run.startedAt) > interval {
		s.suppressRun() // An operator's end applies to the standby's encoder too.
		return
	}
	cutoff := getLaterTime(now.Add(-interval*5/2), previous.IngestedAt.Add(getLastDuration(previous)/2))
	first := s.findTakeoverMedia(cutoff)
	if first == nil {
		return
	}
	first.Run.takeoverTime = new(first.Start)
	// The previous writer has shown the start of first, and a repetition adds to the latency of a player of parts for good.
	skipsFirst := first.isPart() && first.appendedAt.Before(cutoff) && isReleased
	if skipsFirst {
		first.Run.takeoverTime = new(first.getEnd())
	}
	for _, current := range s.tracks {
		current.skipsLeadingParts = skipsFirst
		for len(current.queue) > 0 && current.queue[0].precedesTakeover(first) {
			s.reportDemotion(current.queue[0])
			current.dequeue()
		}
	}
}

// findTakeoverMedia returns the first video segment that arrived since cutoff, or else the newest one. It uses the
// track that is furthest ahead, and returns nil if nothing in it is older.
func (s *Sequencer) findTakeoverMedia(cutoff time.Time) (found *queuedMedia) {
	var leading []*queuedMedia
	for _, current := range s.listQueuedTracks() {
		if queue := current.queue; current.mediaType == typeVideo && (leading == nil || compareMedia(queue[len(queue)-1], leading[len(leading)-1]) > 0) {
			leading = queue
		}
	}
	if leading == nil || !leading[0].appendedAt.Before(cutoff) {
		return nil
	}
	for _, queued := range leading {
		if queued.Part == 0 && !queued.IsAbsent && (found == nil || found.appendedAt.Before(cutoff)) {
			found = queued
		}
	}
	return found
}

// precedesTakeover reports whether m, the first of its queue, is older than the takeoverTime of the run of first. A leading part belongs to a dropped segment.
func (m *queuedMedia) precedesTakeover(first *queuedMedia) bool {
	return m.Part > 0 || m.Run.index < first.Run.index || m.Run == first.Run && m.getMidpoint() < *first.Run.takeoverTime
}

// dropSkippedPart removes the first queued media of owner if prepareTakeover has skipped its segment, and reports whether it did.
func (s *Sequencer) dropSkippedPart(owner *track) bool {
	if !owner.skipsLeadingParts {
		return false
	}
	isSkipped := owner.queue[0].Part > 0
	if !isSkipped || !owner.dequeue().HasMoreParts {
		owner.skipsLeadingParts = false
		s.ReportProblem("one segment of rendition %s was not published: this publisher took over within it, and resumed at the next keyframe", owner.name)
	}
	return isSkipped
}
