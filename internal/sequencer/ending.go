package sequencer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

// An end belongs to one broadcast, and the stream's records are the authority on it:
//
//   - An encoder's end is published by the publisher that wrote last or has replaced it since, once no other encoder supplies the stream.
//   - A standby whose encoder ended with the writer's media keeps that end while the stream is open, and replaces a writer that is lost.
//   - A standby whose encoder ended earlier adopts the end that a lost writer has reported to the origins.
//   - An end stays due until an origin holds it in every rendition, or another publisher has continued the stream.
//   - An operator's end discards the media of the runs that started before it, on every publisher, and only while it is
//     the stream's newest record. An encoder's end discards nothing.

const (
	// EndTimeout bounds the time for which RequestEnd asks for the epoch.
	EndTimeout = 5 * time.Second
	// maxClockError covers the error of Grant.ConvertTime between two known clocks.
	maxClockError = time.Second
)

// ending is the part of Sequencer that decides when to publish EXT-X-ENDLIST.
type ending struct {
	// EndGracePeriod is how long the encoder's end is withheld in case it restarts.
	EndGracePeriod time.Duration
	// encoderEndedAt is the start of that period. It is zero while the encoder is live, and once the end is settled.
	encoderEndedAt time.Time
	// awaitsWriterEnd is true after that period while the encoder has not restarted, and another publisher keeps the stream open.
	awaitsWriterEnd bool
	// endRequestedAt is the time of the RequestEnd that waits for the epoch, or zero.
	endRequestedAt time.Time
	// end is nil unless the stream's newest known record is an end.
	end *broadcastEnd
	// wasRunEnded is the restored Snapshot.IsEndedByOperator, until the stream continues.
	wasRunEnded bool
	origins     writer.OriginState
	// observedMSNs is origins.NewestMSNs at the last Tick, and advancedAt the time of the Tick at which it last changed.
	observedMSNs map[string]uint64
	advancedAt   time.Time
}

// broadcastEnd describes the end records that follow a stream's last media.
type broadcastEnd struct {
	// epoch is that of the last grant. A record of a higher one continues the stream.
	epoch       segment.Epoch
	isAutomatic bool
	// endedAt is on this publisher's clock. It is zero if that time is unknown.
	endedAt time.Time
	// unconfirmedMSNs holds, by rendition, the end records that no origin is known to hold.
	unconfirmedMSNs map[string]uint64
}

func (e *broadcastEnd) isUnconfirmed() bool { return e != nil && len(e.unconfirmedMSNs) > 0 }

// Snapshot is the state that survives a restart of the publisher.
type Snapshot struct {
	// EndListAt is when the encoder announced the end that is still withheld.
	EndListAt time.Time `json:"end_list_at,omitzero"`
	// IsEndedByOperator is true if the newest run started before an operator's end.
	IsEndedByOperator bool `json:"ended_by_operator,omitempty"`
}

// TakeSnapshot returns the state that New continues from.
func (s *Sequencer) TakeSnapshot() Snapshot {
	run := s.newestRun
	return Snapshot{s.encoderEndedAt, s.wasRunEnded && (run == nil || run.IsContinuation) || run != nil && s.isRunEnded(run)}
}

// SetEncoderEnded starts the grace period after which the stream ends, or cancels it.
func (s *Sequencer) SetEncoderEnded(hasEnded bool, now time.Time) {
	if !hasEnded {
		s.encoderEndedAt, s.awaitsWriterEnd = time.Time{}, false
	} else if s.encoderEndedAt.IsZero() {
		s.encoderEndedAt = now
	}
}

// RequestEnd ends the stream, as its operator, at the next Seal within EndTimeout.
func (s *Sequencer) RequestEnd(now time.Time) { s.endRequestedAt = now }

// CancelEnd withdraws a RequestEnd that still waits for the epoch.
func (s *Sequencer) CancelEnd() { s.endRequestedAt = time.Time{} }

// RestartBroadcast exempts the newest run from every end before now.
func (s *Sequencer) RestartBroadcast(now time.Time) {
	if s.newestRun != nil {
		s.newestRun.StartedAt, s.newestRun.IsContinuation = now, false
	}
}

// IsEnded reports whether the stream's newest known record is an end.
func (s *Sequencer) IsEnded() bool { return s.end != nil }

// IsEndPublished reports whether IsEnded is true, an origin holds that end, and no RequestEnd waits for the epoch.
func (s *Sequencer) IsEndPublished(now time.Time) bool {
	return s.end != nil && !s.end.isUnconfirmed() && !s.isEndRequested(now)
}

// HasPendingEnd reports whether an end may still have to be published.
func (s *Sequencer) HasPendingEnd(now time.Time) bool {
	return !s.encoderEndedAt.IsZero() || s.end.isUnconfirmed() || s.isEndRequested(now)
}

// AwaitsWriterEnd reports whether the encoder has ended, and another publisher that may yet be lost keeps the stream open.
func (s *Sequencer) AwaitsWriterEnd() bool { return s.awaitsWriterEnd }

// GetEndTime returns when the grace period of the withheld end is over, or the zero time.
func (s *Sequencer) GetEndTime() time.Time {
	if s.encoderEndedAt.IsZero() {
		return time.Time{}
	}
	return s.encoderEndedAt.Add(s.EndGracePeriod)
}

// NeedsOriginState reports whether the caller should call ObserveOrigins before Tick.
func (s *Sequencer) NeedsOriginState(now time.Time) bool {
	return s.HasPendingEnd(now) || s.awaitsWriterEnd || s.end != nil && s.IsSupplied(now)
}

// ObserveOrigins records the state of the origins.
func (s *Sequencer) ObserveOrigins(state writer.OriginState) {
	if s.origins = state; s.end != nil && state.NewestEpoch.Compare(s.end.epoch) > 0 {
		s.clearEnd()
	}
}

// clearEnd records that media follows every end.
func (s *Sequencer) clearEnd() { s.end, s.wasRunEnded = nil, false }

// settleEnd forgets the pending ends that are published or obsolete.
func (s *Sequencer) settleEnd(now time.Time) {
	if s.end != nil {
		maps.DeleteFunc(s.end.unconfirmedMSNs, func(name string, endMSN uint64) bool {
			heldMSN, isListed := s.origins.NewestMSNs[name]
			return !isListed || heldMSN >= endMSN
		})
	}
	if !maps.Equal(s.observedMSNs, s.origins.NewestMSNs) {
		s.observedMSNs, s.advancedAt = s.origins.NewestMSNs, now
	}
	isPublished := s.IsEndPublished(now) && !s.hasQueuedMedia()
	if s.isGracePeriodOver(now) && (isPublished || s.hasOtherWriter() && !s.IsSupplied(now) && !s.sharesEndWithWriter()) {
		s.encoderEndedAt, s.awaitsWriterEnd = time.Time{}, !isPublished
	}
	if s.awaitsWriterEnd = s.awaitsWriterEnd && s.origins.IsOpen; s.awaitsWriterEnd && s.origins.IsWriterLost && s.origins.HasWriterEnded {
		s.encoderEndedAt, s.awaitsWriterEnd = s.advancedAt, false // The writer's grace period began with its last delivery.
	}
}

// sharesEndWithWriter reports whether another publisher has left the stream open, and has delivered nothing since this one's encoder ended.
func (s *Sequencer) sharesEndWithWriter() bool {
	return s.origins.IsOpen && s.isWithinEncoderEnd(s.advancedAt)
}

// inheritsEnd reports whether sharesEndWithWriter is true of a publisher that is lost.
func (s *Sequencer) inheritsEnd() bool { return s.origins.IsWriterLost && s.sharesEndWithWriter() }

// isWithinEncoderEnd reports whether a writer that stopped at stoppedAt did so together with this publisher's encoder, or earlier.
func (s *Sequencer) isWithinEncoderEnd(stoppedAt time.Time) bool {
	return stoppedAt.Sub(s.encoderEndedAt) < time.Duration(maxTakeoverIntervals*float64(s.getSegmentInterval()))+maxClockError
}

// hasOtherWriter reports whether another publisher has written since this one's last grant.
func (s *Sequencer) hasOtherWriter() bool {
	return !s.origins.IsOwnEpoch && s.origins.NewestEpoch.Compare(s.grant.Epoch) > 0
}

func (s *Sequencer) hasQueuedMedia() bool {
	return slices.ContainsFunc(s.listTracks(), func(current *track) bool { return current.findPresent() != nil })
}

func (s *Sequencer) isGracePeriodOver(now time.Time) bool {
	return !s.encoderEndedAt.IsZero() && !now.Before(s.GetEndTime())
}

func (s *Sequencer) isEndRequested(now time.Time) bool {
	return !s.endRequestedAt.IsZero() && now.Sub(s.endRequestedAt) < EndTimeout
}

func (s *Sequencer) isEncoderEndDue(now time.Time) bool {
	return s.isGracePeriodOver(now) && (!s.hasOtherWriter() || s.inheritsEnd()) && !s.origins.HasOtherEncoder && !s.hasWaitingInput(now)
}

func (s *Sequencer) isEndDue(now time.Time) bool {
	return s.isEndRequested(now) || s.end.isUnconfirmed() || s.isEncoderEndDue(now)
}

func (s *Sequencer) sealEndIfDue(now time.Time) {
	switch {
	case s.isEndRequested(now):
		s.startEnd(false, now)
	case !s.isEndDue(now) || s.hasQueuedMedia():
		return
	case s.end == nil:
		if newest := FindNewestHead(s.grant); s.periodCount == 0 && (newest == nil || !s.isOwnRecord(newest) && !s.precedesEncoderEnd(newest)) {
			s.encoderEndedAt = time.Time{} // An encoder's end does not apply to what another publisher continued.
			return
		}
		s.startEnd(true, now)
	}
	for _, current := range s.listTracks() {
		if _, isDue := s.end.unconfirmedMSNs[current.name]; isDue && current.isOpen() {
			head := current.head
			s.appendDraft(current, segment.Record{
				Kind: segment.KindEnd, IsAutomaticEnd: s.end.isAutomatic, MSN: head.MSN + 1, IngestedAt: cmp.Or(s.end.endedAt, now),
				ProgramDateTime: getEndDate(head), TargetDuration: head.TargetDuration, Multivariant: head.Multivariant, Source: head.Source,
			}, &Media{})
			s.end.unconfirmedMSNs[current.name] = current.head.MSN
		}
	}
	s.periods, s.targetDuration, s.switchHoldBack, s.broadcast = nil, 0, 0, segment.Interval{}
}

// precedesEncoderEnd reports whether the other publisher that wrote newest stopped together with this one's encoder, or earlier.
func (s *Sequencer) precedesEncoderEnd(newest *segment.Record) bool {
	_, isClockKnown := s.grant.ClockOffsets[newest.Epoch.Publisher]
	if !isClockKnown { // The origins forget the clock of a lost publisher after a minute.
		return s.inheritsEnd()
	}
	return s.isWithinEncoderEnd(s.grant.ConvertTime(newest.Epoch, newest.IngestedAt))
}

// startEnd makes an end record due in every open track.
func (s *Sequencer) startEnd(isAutomatic bool, now time.Time) {
	s.end = &broadcastEnd{epoch: s.grant.Epoch, isAutomatic: isAutomatic, endedAt: now, unconfirmedMSNs: map[string]uint64{}}
	if !isAutomatic {
		s.encoderEndedAt, s.endRequestedAt = time.Time{}, time.Time{}
	}
	s.discardEndedMedia()
	s.takeover = nil
	for _, current := range s.tracks {
		if current.queue, current.durations = nil, nil; current.isOpen() {
			s.end.unconfirmedMSNs[current.name] = current.head.MSN + 1
		}
	}
}

// adoptEnd derives s.end from newest, the newest head of a new grant or nil.
func (s *Sequencer) adoptEnd(newest *segment.Record, now time.Time) {
	switch {
	case s.end != nil && (newest == nil || s.end.isUnconfirmed() && s.isOwnRecord(newest)):
		s.end.epoch = s.grant.Epoch
	case newest == nil && s.wasRunEnded: // The end's records have expired.
		s.end = &broadcastEnd{epoch: s.grant.Epoch}
	case newest == nil || newest.Kind != segment.KindEnd:
		s.clearEnd()
	default:
		s.end = &broadcastEnd{epoch: s.grant.Epoch, isAutomatic: newest.IsAutomaticEnd, unconfirmedMSNs: map[string]uint64{}}
		// An end in the future shows that the clocks differ, and that the origin does not know by how much.
		if endedAt := s.grant.ConvertTime(newest.Epoch, newest.IngestedAt); endedAt.Sub(now) < maxClockError {
			s.end.endedAt = endedAt
		}
		for name := range classifyRenditions(newest.Multivariant) {
			if interrupted := s.tracks[name]; interrupted != nil && interrupted.isOpen() {
				s.end.unconfirmedMSNs[name] = interrupted.head.MSN + 1
			}
		}
	}
	s.discardEndedMedia()
}

// isRunEnded reports whether the media of run is discarded.
func (s *Sequencer) isRunEnded(run *Run) bool {
	return s.end != nil && !s.end.isAutomatic && (!run.StartedAt.After(s.end.endedAt) || run.IsContinuation && s.wasRunEnded)
}

func (s *Sequencer) discardEndedMedia() {
	for _, current := range s.listTracks() {
		current.queue = slices.DeleteFunc(current.queue, func(queued *queuedMedia) bool {
			isEnded := s.isRunEnded(queued.Run)
			if isEnded && queued.needsReport {
				s.reportLoss(&queued.Media, "the operator ended the stream")
			}
			return isEnded
		})
	}
}

// discardIfEnded reports whether an operator's end discards media, which is being appended, and reports that once for its run.
func (s *Sequencer) discardIfEnded(media *Media, now time.Time) bool {
	if media.Run.isEndReported && media.Discontinuity && !s.IsSupplied(now) {
		s.RestartBroadcast(now) // The encoder has restarted and appends to its old playlist.
	}
	isEnded := s.isRunEnded(media.Run)
	if !media.IsAbsent {
		if isEnded && !media.Run.isEndReported {
			s.reportLoss(media, "the operator ended the stream, so all further media of this encoder is discarded until it restarts or `stream takeover` is run here")
		}
		media.Run.isEndReported = isEnded
	}
	return isEnded
}
