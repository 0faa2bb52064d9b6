package sequencer

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// EndTimeout bounds the time for which a stream asks for the epoch in order to end.
const EndTimeout = 5 * time.Second

// ending is the part of Sequencer that decides when to publish EXT-X-ENDLIST.
type ending struct {
	// EndGracePeriod is how long the encoder's end is withheld in case it restarts.
	EndGracePeriod time.Duration
	// encoderEndedAt is the start of that period. It is zero while the encoder is live, and after the end.
	encoderEndedAt time.Time
	// endRequestedAt is the time of the pending RequestEnd, or zero.
	endRequestedAt time.Time
	// isEnded is true from the end until the next period, and isEndedByOperator if RequestEnd caused it.
	isEnded, isEndedByOperator bool
}

// Snapshot is the state that survives a restart of the publisher.
type Snapshot struct {
	// EndListAt is when the encoder announced the end that is still withheld.
	EndListAt time.Time `json:"end_list_at,omitzero"`
	// IsEndedByOperator keeps the stream ended while its encoder runs on.
	IsEndedByOperator bool `json:"ended_by_operator,omitempty"`
}

// TakeSnapshot returns the state that New continues from.
func (s *Sequencer) TakeSnapshot() Snapshot { return Snapshot{s.encoderEndedAt, s.isEndedByOperator} }

// SetEncoderEnded starts the grace period after which the stream ends, or cancels it.
func (s *Sequencer) SetEncoderEnded(hasEnded bool, now time.Time) {
	if !hasEnded {
		s.encoderEndedAt = time.Time{}
	} else if s.encoderEndedAt.IsZero() {
		s.encoderEndedAt = now
	}
}

// RequestEnd ends the stream at the next Seal within EndTimeout. The rest of the present run is discarded.
func (s *Sequencer) RequestEnd(now time.Time) { s.endRequestedAt = now }

// IsEnded reports whether the stream has ended and this publisher's encoder has not restarted since.
func (s *Sequencer) IsEnded() bool {
	return s.isEnded || s.newestRun != nil && s.newestRun.isSuppressed
}

// GetEndTime returns when the withheld end will be published, or the zero time.
func (s *Sequencer) GetEndTime() time.Time {
	if s.encoderEndedAt.IsZero() {
		return time.Time{}
	}
	return s.encoderEndedAt.Add(s.EndGracePeriod)
}

func (s *Sequencer) isEndRequested(now time.Time) bool {
	return !s.endRequestedAt.IsZero() && now.Sub(s.endRequestedAt) < EndTimeout
}

func (s *Sequencer) isEndDue(now time.Time) bool {
	endTime := s.GetEndTime()
	return s.isEndRequested(now) || !endTime.IsZero() && !now.Before(endTime) && now.Sub(endTime) < EndTimeout
}

func (s *Sequencer) sealEndIfDue(now time.Time) {
	if !s.isEndDue(now) {
		return
	}
	isRequested, tracks := s.isEndRequested(now), s.listTracks()
	if !isRequested && slices.ContainsFunc(tracks, func(current *track) bool { return current.findPresent() != nil }) {
		return
	}
	s.encoderEndedAt, s.endRequestedAt = time.Time{}, time.Time{}
	// An encoder's end does not apply to what another publisher continued.
	newest := FindNewestHead(s.grant)
	if wroteLast := s.periodCount > 0 || newest != nil && newest.Epoch.GetPublisherID() == s.grant.Epoch.GetPublisherID(); !wroteLast && !isRequested {
		return
	}
	for _, current := range tracks {
		if head := current.head; current.isOpen() {
			s.appendDraft(current, segment.Record{
				Kind: segment.KindEnd, MSN: head.MSN + 1, IngestedAt: now, ProgramDateTime: getEndDate(head),
				TargetDuration: head.TargetDuration, Multivariant: head.Multivariant, Source: head.Source,
			}, &Media{})
		}
		current.queue, current.durations = nil, nil
	}
	if isRequested {
		s.suppressRun()
	}
	s.periods, s.targetDuration, s.switchHoldBack, s.isEnded, s.isEndedByOperator = nil, 0, 0, true, isRequested
}

// suppressRun discards all media until the next run.
func (s *Sequencer) suppressRun() {
	for _, current := range s.tracks {
		current.queue = nil
	}
	if s.newestRun != nil {
		s.newestRun.isSuppressed = true
	}
}
