package sealing

import (
	"iter"
	"slices"
	"time"
)

const (
	// maxRunCount bounds the runs of a source that still hold unsealed segments.
	maxRunCount = 4
	// candidateTimeout is how long a listing that may start a new run waits for a body that proves it.
	candidateTimeout = 5 * time.Second
)

// source is one media playlist path of the encoder.
type source struct {
	path string
	// runs is ordered oldest first. Listings extend the last, and sealing consumes the first.
	runs []*run
	// candidate is a listing that is either stale or the first after a restart, or nil.
	candidate      *listing
	listedAt       time.Time
	targetDuration time.Duration
	hasPaired      bool
	// encoderStartedAt is estimated from the first listing. hasMissedStart is true if that was not the encoder's first.
	encoderStartedAt time.Time
	hasMissedStart   bool
	// peakBitrate, in bits a second, and isSubtitles describe the source in a synthesised multivariant playlist.
	peakBitrate int
	isSubtitles bool
}

// getCurrentRun returns the newest run, or nil.
func (s *source) getCurrentRun() *run {
	if len(s.runs) == 0 {
		return nil
	}
	return s.runs[len(s.runs)-1]
}

// getSealingRun returns the oldest run that can still supply a segment, or nil.
func (s *source) getSealingRun() *run {
	for len(s.runs) > 1 && s.runs[0].findFirstReady() == nil {
		s.runs = slices.Delete(s.runs, 0, 1)
	}
	if len(s.runs) == 0 {
		return nil
	}
	return s.runs[0]
}

func (s *source) iterateReady() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, current := range s.runs {
			for _, candidate := range current.entries {
				if candidate.state == stateReady && !yield(candidate) {
					return
				}
			}
		}
	}
}

func (s *source) hasReady() bool {
	for range s.iterateReady() {
		return true
	}
	return false
}

// dropReadyBefore drops the paired segments that became ready before cutoff.
func (s *source) dropReadyBefore(cutoff time.Time) {
	for _, current := range s.runs {
		for _, candidate := range current.entries {
			if candidate.state == stateReady && candidate.readyAt.Before(cutoff) {
				current.raiseFloor(candidate.number + 1)
			}
		}
	}
}

// applyListing extends the current run with received, or starts a new run.
func (s *source) applyListing(received *listing, files *fileStore) {
	s.listedAt = received.receivedAt
	current := s.getCurrentRun()
	switch {
	case len(received.entries) == 0:
		if current != nil && received.isEnded {
			current.isEnded = true
		}
		return
	case current == nil:
		s.startRun(received)
		return
	case current.restart != nil && received.order < current.firstOrder:
		return // The request began before the restart.
	}
	comparison := compareListing(current, received, files)
	switch {
	case comparison.isRestart():
		s.startRun(received)
	case comparison.isUnrelated():
		s.candidate = received
	case comparison.advances && current.isEnded && !received.isEnded:
		// The encoder resumed its old playlist after EXT-X-ENDLIST.
		s.startRun(received).raiseFloor(current.getLastNumber() + 1)
	default:
		current.merge(received)
		if comparison.advances {
			s.candidate = nil
		} else if comparison.mayBeRestart() && !received.isEnded {
			s.candidate = received
		}
	}
}

// dropOutageSegment drops the last entry of the first listing after a publisher
// restart if it is at least twice as long as every other. While its uploads fail, ffmpeg
// extends one segment and discards a keyframe at each attempt. Publishing that
// segment would show a damaged picture and raise the target duration.
func (s *source) dropOutageSegment(first *listing) {
	if len(first.entries) < 2 {
		return
	}
	current := s.getCurrentRun()
	last := current.findEntry(first.getLastNumber())
	if !slices.ContainsFunc(first.entries, func(other listedEntry) bool {
		return other.number != last.number && other.duration > last.duration*11/20
	}) {
		current.outageEntry = last
		current.raiseFloor(last.number + 1)
	}
}

// updateTargetDuration adopts the target duration of received, without the effect of a dropped outage segment.
func (s *source) updateTargetDuration(received *listing) {
	s.targetDuration = received.targetDuration
	current := s.getCurrentRun()
	if current == nil || current.outageEntry == nil || len(received.entries) == 0 || received.getFirstNumber() > current.outageEntry.number {
		return
	}
	s.targetDuration = 0
	for _, listed := range received.entries {
		if listed.number != current.outageEntry.number {
			s.targetDuration = max(s.targetDuration, listed.duration.Round(time.Second))
		}
	}
}

// reviewCandidate starts a new run if a body that proves the restart arrived after its listing.
func (s *source) reviewCandidate(files *fileStore, now time.Time) {
	switch {
	case s.candidate == nil:
	case now.Sub(s.candidate.receivedAt) > candidateTimeout:
		s.candidate = nil
	case compareListing(s.getCurrentRun(), s.candidate, files).isRestart():
		s.startRun(s.candidate)
	}
}

func (s *source) startRun(first *listing) *run {
	started := &run{firstOrder: first.order, startedAt: first.receivedAt}
	if previous := s.getCurrentRun(); previous != nil {
		started.restart = &restart{lastNumber: previous.getLastNumber(), lastOrder: previous.lastOrder}
		previous.isClosed = true
	}
	started.merge(first)
	s.runs = append(s.runs, started)
	s.runs = slices.Delete(s.runs, 0, max(0, len(s.runs)-maxRunCount))
	s.candidate = nil
	return started
}
