package sequencer

import (
	"slices"
	"time"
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
	s.settleEnd(now)
	for byteCount := s.CountQueuedBytes(); ; {
		queued := s.listQueuedTracks()
		if len(queued) == 0 {
			return
		}
		oldest := slices.MinFunc(queued, func(a, b *track) int { return a.queue[0].appendedAt.Compare(b.queue[0].appendedAt) })
		if byteCount <= MaxBacklogBytes && now.Sub(oldest.queue[0].appendedAt) <= s.getBacklogTimeout() {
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

// getBacklogTimeout extends backlogTimeout for long segments, so that a standby still holds what it received while the lease ran out.
func (s *Sequencer) getBacklogTimeout() time.Duration {
	takeoverDuration := time.Duration(maxTakeoverIntervals*float64(s.getSegmentInterval())) + maxDeliveryDelay
	if s.IsMemoryScarce && !s.isWriter {
		return takeoverDuration
	}
	return max(backlogTimeout, takeoverDuration)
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
			s.expiredCount, s.getBacklogTimeout(), MaxBacklogBytes)
		s.expiredCount = 0
	}
}
