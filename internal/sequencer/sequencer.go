package sequencer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const reasonMissingPart = "an earlier part of its segment is missing"

// Sequencer holds the timeline of one stream. It is not safe for concurrent use.
type Sequencer struct {
	// AdmitMedia, if set, is called by Append for all media that is not absent. supply includes it. An error refuses the media.
	AdmitMedia func(media *Media, supply Supply) error
	// CompleteSegment, if set, is called by Append once for each segment of which media was admitted, when it has ended.
	CompleteSegment func(last *Media, supply Supply)
	// IsMemoryScarce limits a standby's backlog to what a prompt takeover needs.
	IsMemoryScarce bool

	stream       string
	tracks       map[string]*track // by rendition name
	multivariant *segment.Multivariant
	// declaredTypes holds the renditions of multivariant.
	declaredTypes map[string]mediaType
	newestRun     *Run
	// suppliedAt is the time of the last Append of media that is not absent.
	suppliedAt time.Time
	// expiredCount is the number of segments that left the backlog and have not been reported.
	expiredCount int
	isDraining   bool
	// isWriter is true from Seal until Suspend, whose time is demotedAt. Both outlast Reset, which often precedes Suspend.
	isWriter  bool
	demotedAt time.Time
	drafts    []Draft
	problems  []string

	epochState
	ending
	inputSelection
}

// New returns the sequencer of stream, continued from snapshot. A withheld end gets a whole new grace period,
// because the encoder could not restart while the publisher was down.
func New(stream string, snapshot Snapshot, now time.Time) *Sequencer {
	s := &Sequencer{stream: stream, tracks: map[string]*track{}}
	s.wasRunEnded = snapshot.IsEndedByOperator
	s.SetEncoderEnded(!snapshot.EndListAt.IsZero(), now)
	return s
}

// StartRun returns a run that follows all earlier ones. isResumed is true if the encoder was already running when
// the adapter first heard from it.
func (s *Sequencer) StartRun(isResumed bool, now time.Time) *Run {
	started := &Run{StartedAt: now, isResumed: isResumed}
	if s.newestRun != nil {
		started.index = s.newestRun.index + 1
	}
	s.newestRun = started
	return started
}

// Describe sets the multivariant playlist of the following records, which tells what renditions to expect.
// Nobody may modify multivariant afterwards.
func (s *Sequencer) Describe(multivariant *segment.Multivariant) {
	if multivariant == s.multivariant {
		return
	}
	s.multivariant, s.declaredTypes = multivariant, classifyRenditions(multivariant)
	for name, declaredType := range s.declaredTypes {
		s.ensureTrack(name).mediaType = declaredType
	}
	s.removeUnusedTracks()
}

// Append queues media for the next Seal. After an error from AdmitMedia, the media is reported and counts as absent.
func (s *Sequencer) Append(media Media, now time.Time) (err error) {
	if !s.IsSupplied(now) {
		for _, current := range s.tracks {
			current.behindSince = time.Time{} // A burst may follow the silence.
		}
	}
	isEnded := s.discardIfEnded(&media, now)
	if !media.IsAbsent {
		s.suppliedAt = now
	}
	if isEnded {
		return nil
	}
	owner := s.ensureTrack(media.Rendition)
	if media.Part > 0 && owner.wasAbsent {
		s.reportLoss(&media, reasonMissingPart)
		media.IsAbsent, media.Body = true, nil
	}
	if err = s.admitMedia(owner, &media); err != nil {
		s.reportLoss(&media, err.Error())
		media.IsAbsent, media.Body = true, nil
	}
	if media.IsAbsent && media.Part == 0 && media.HasMoreParts { // Without its first part, the whole segment is absent.
		media.Duration, media.HasMoreParts = max(media.Duration, owner.getMedianDuration()), false
	}
	if media.Part == 0 {
		owner.joinedPartCount = 0
	}
	media.Part -= owner.joinedPartCount
	owner.enqueue(&queuedMedia{Media: media, appendedAt: now, needsReport: s.isWriter || media.IngestedAt.Add(-media.HeldDuration).Before(s.demotedAt)})
	if !media.IsAbsent {
		owner.recordLateness(s.measureLateness(owner, &media))
	}
	return err
}

// measureLateness returns the media time by which another audio or video track is ahead of media, which owner supplied.
func (s *Sequencer) measureLateness(owner *track, media *Media) (lateness time.Duration) {
	for _, other := range s.tracks {
		if other != owner && other.mediaType.isAudioOrVideo() && other.suppliedRun == media.Run {
			lateness = max(lateness, other.suppliedEnd-media.getEnd())
		}
	}
	return lateness
}

// Seal numbers everything that can be numbered now. The drafts of one rendition are in the order of their
// positions, and the caller publishes all of them or calls Reset.
func (s *Sequencer) Seal(grant Grant, now time.Time) []Draft {
	s.applyGrant(grant, now)
	for s.resolveTakeover(now) && (s.sealNextMedia(now) || s.resolveNextAbsence(now) || s.startPeriodIfDue(now)) {
	}
	s.fillStoppedTracks(now)
	s.sealEndIfDue(now)
	drafts := s.drafts
	s.drafts = nil
	return drafts
}

// Drain makes Seal stop waiting for other renditions, because the publisher is about to exit.
func (s *Sequencer) Drain() { s.isDraining = true }

// IsWriter reports whether Seal has been called since the last Suspend.
func (s *Sequencer) IsWriter() bool { return s.isWriter }

// IsSupplied reports whether media arrived within three segment durations.
func (s *Sequencer) IsSupplied(now time.Time) bool {
	return !s.suppliedAt.IsZero() && now.Sub(s.suppliedAt) < 3*s.getSegmentInterval()
}

// ListRenditions returns the names of the declared renditions.
func (s *Sequencer) ListRenditions() []string { return slices.Sorted(maps.Keys(s.declaredTypes)) }

// ListAudioVideoRenditions is ListRenditions without subtitles, I-frames and images.
func (s *Sequencer) ListAudioVideoRenditions() []string {
	return slices.DeleteFunc(s.ListRenditions(), func(name string) bool { return !s.declaredTypes[name].isAudioOrVideo() })
}

// ReportProblem tells the operator about input that was accepted but could not be used.
func (s *Sequencer) ReportProblem(format string, arguments ...any) {
	s.problems = append(s.problems, fmt.Sprintf(format, arguments...))
}

// TakeProblems returns and clears the reported problems.
func (s *Sequencer) TakeProblems() []string {
	problems := s.problems
	s.problems = nil
	return problems
}

func (s *Sequencer) reportLoss(lost *Media, reason string) {
	if !lost.IsAbsent {
		s.ReportProblem("%s of rendition %s was not published: %s", lost.Label, lost.Rendition, reason)
	}
}

// sealNextMedia seals or rejects the earliest media that needs no decision about other tracks, and reports whether there was any.
func (s *Sequencer) sealNextMedia(now time.Time) bool {
	for _, current := range s.listQueuedTracks() {
		s.skipPublishedMedia(current)
	}
	for _, current := range s.listQueuedTracks() {
		if s.dropRepetition(current) {
			return true
		}
		s.resumeLateTrack(current)
		next := &current.queue[0].Media
		target := s.findPeriod(current, next)
		if reason := s.findRejectionReason(current, next, target); reason != "" {
			s.reportLoss(next, reason)
			current.skipNext()
			return true
		}
		if target != nil && !next.IsAbsent {
			if current.needsGap && target == current.period && !next.Discontinuity {
				s.replaceWithGap(current, next)
			}
			s.splitOutage(current)
			next.Run.shift.shiftMedia(next)
			s.sealMedia(current, current.dequeue(), target, now)
			return true
		}
	}
	return false
}

// findRejectionReason returns why owner can no longer publish media, whose period is target or nil, or "" if it can.
func (s *Sequencer) findRejectionReason(owner *track, media *Media, target *period) string {
	newest := s.getNewestPeriod()
	switch {
	case media.Part > 0 && (target == nil || target != owner.period || media.Part != owner.next.Part):
		return reasonMissingPart
	case target != owner.period && s.precedesHealing(owner, media):
		return "the other side of a split network had used its number"
	case target == nil && newest != nil && media.Run.index < newest.run.index,
		owner.period != nil && media.Run.index < owner.period.run.index:
		return "it arrived after a later encoder run had been published"
	case owner.isStopped() && media.Run == owner.period.run && !owner.precedes(sealedSegment{period: owner.period, start: media.Start, duration: media.Duration}):
		return "it arrived after its time had been published as a gap"
	case target != nil && s.precedesSiblings(owner, media, target):
		return "it precedes the first segment of the other variants"
	case target != nil && s.isSkippedBySiblings(owner, media, target):
		return "it arrived after the other variants had continued past its time with a discontinuity"
	}
	return ""
}

func (s *Sequencer) ensureTrack(name string) *track {
	if s.tracks[name] == nil {
		s.tracks[name] = &track{name: name}
	}
	return s.tracks[name]
}

// removeUnusedTracks forgets the undeclared renditions that have no record, or historyLength gaps.
func (s *Sequencer) removeUnusedTracks() {
	maps.DeleteFunc(s.tracks, func(name string, candidate *track) bool {
		_, isDeclared := s.declaredTypes[name]
		return !isDeclared && len(candidate.queue) == 0 && (candidate.head == nil || candidate.filledCount >= historyLength)
	})
}

// listTracks returns the tracks ordered by name, which keeps every decision deterministic.
func (s *Sequencer) listTracks() []*track {
	return slices.SortedFunc(maps.Values(s.tracks), func(a, b *track) int { return cmp.Compare(a.name, b.name) })
}

// listQueuedTracks returns the tracks that have queued media, earliest media first.
func (s *Sequencer) listQueuedTracks() []*track {
	queued := slices.DeleteFunc(s.listTracks(), func(candidate *track) bool { return len(candidate.queue) == 0 })
	slices.SortStableFunc(queued, func(a, b *track) int { return compareMedia(a.queue[0], b.queue[0]) })
	return queued
}

// getSegmentInterval returns the longest time that an audio or video rendition takes to supply a segment, at least 1 s.
func (s *Sequencer) getSegmentInterval() time.Duration {
	interval := time.Second
	for name, declaredType := range s.declaredTypes {
		if declaredType.isAudioOrVideo() {
			interval = max(interval, s.tracks[name].getSegmentInterval())
		}
	}
	return interval
}

func getLaterTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
