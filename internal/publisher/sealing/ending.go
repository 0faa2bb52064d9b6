package sealing

import (
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// EndTimeout bounds the time for which a stream asks for the epoch in order to end.
const EndTimeout = 5 * time.Second

// ending is the part of Stream that decides when to publish EXT-X-ENDLIST.
type ending struct {
	// EndGracePeriod is how long the encoder's EXT-X-ENDLIST is withheld in case it restarts.
	EndGracePeriod time.Duration
	// endListAt is when the last rendition received EXT-X-ENDLIST. It is zero while one is live, and after the end.
	endListAt time.Time
	// endRequestedAt is the time of the pending RequestEnd, or zero.
	endRequestedAt time.Time
	// isEnded is true from the end until the next period, and isEndedByOperator if RequestEnd caused it.
	isEnded, isEndedByOperator bool
}

// RequestEnd ends the stream at the next Seal within EndTimeout. Uploads are
// then discarded until the encoder restarts.
func (s *Stream) RequestEnd(now time.Time) { s.endRequestedAt = now }

// IsEnded reports whether the stream has ended and this publisher's encoder has not restarted since.
func (s *Stream) IsEnded() bool {
	return s.isEnded || slices.ContainsFunc(s.listSources(), func(owner *source) bool {
		return owner.getCurrentRun() != nil && owner.getCurrentRun().isSuppressed
	})
}

// GetEndTime returns when the withheld EXT-X-ENDLIST will be published, or the zero time.
func (s *Stream) GetEndTime() time.Time {
	if s.endListAt.IsZero() {
		return time.Time{}
	}
	return s.endListAt.Add(s.EndGracePeriod)
}

// updateEndListTime starts the grace period when every rendition that is not silent has ended.
func (s *Stream) updateEndListTime(now time.Time) {
	hasEnded := true
	for _, owner := range s.sources {
		if current := owner.getCurrentRun(); (current == nil || !current.isEnded) && !s.isSilent(owner, now) {
			hasEnded = false
		}
	}
	switch {
	case hasEnded == !s.endListAt.IsZero():
		return
	case hasEnded:
		s.endListAt = now
	default:
		s.endListAt = time.Time{}
	}
	s.files.revision++
}

func (s *Stream) isEndRequested(now time.Time) bool {
	return !s.endRequestedAt.IsZero() && now.Sub(s.endRequestedAt) < EndTimeout
}

func (s *Stream) isEndDue(now time.Time) bool {
	endTime := s.GetEndTime()
	return s.isEndRequested(now) || !endTime.IsZero() && !now.Before(endTime) && now.Sub(endTime) < EndTimeout
}

func (s *Stream) sealEndIfDue(now time.Time) {
	isRequested := s.isEndRequested(now)
	if !s.isEndDue(now) || !isRequested && slices.ContainsFunc(s.listSources(), (*source).hasReady) {
		return
	}
	s.endListAt, s.endRequestedAt = time.Time{}, time.Time{}
	s.files.revision++
	// An encoder's EXT-X-ENDLIST does not end what another publisher continued.
	if newest := s.findNewestHead(); !isRequested && (newest == nil || newest.Epoch.GetPublisherID() != s.grant.Epoch.GetPublisherID()) {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(s.tracks)) {
		if head := s.tracks[name].head; head.Kind != segment.KindEnd {
			s.appendRecord(name, segment.Record{
				Kind: segment.KindEnd, MSN: head.MSN + 1, IngestedAt: now, ProgramDateTime: getEndTime(head),
				TargetDuration: head.TargetDuration, Multivariant: head.Multivariant,
			}, nil, now)
		}
	}
	for _, owner := range s.sources {
		if isRequested {
			owner.suppress()
		}
	}
	s.period, s.isEnded, s.isEndedByOperator = nil, true, isRequested
}

// suppress discards everything that s supplies until its encoder restarts.
func (s *source) suppress() {
	if current := s.getCurrentRun(); current != nil {
		current.isSuppressed = true
		s.runs = []*run{current}
		if last := current.findLastReady(); last != nil {
			current.raiseFloor(last.number + 1)
		}
	}
}
