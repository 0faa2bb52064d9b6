package session

import (
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	// A transfer is fast up to fastShare of its segment's duration. A session is late when its
	// transfers have fallen lateShare of a duration behind playback. One large segment does not cause that.
	fastShare, lateShare = 0.5, 0.35
	// minPromptReloadCount fast confirmations in a row show that a player does not reload on a timer.
	minPromptReloadCount = 2
)

// transfer is one segment that a viewer has received.
type transfer struct {
	ByteCount               int
	RequestedAt, ReceivedAt time.Time
	// IsTimed is false if the viewer may have been idle for a while before ReceivedAt.
	IsTimed bool
}

// transferTimer finds out when a session has received its segments.
//
// TCP tells that for a distant peer. A nearby peer proves it by requesting the next segment, or by a
// blocking reload for it, unless it reloads in parallel with its downloads. Such a confirmation is
// never early. It is also not late if the peer had no reason to wait.
type transferTimer struct {
	roundTripTime time.Duration
	// openCount counts the responses that are not acknowledged. None has ended since progressedAt.
	openCount    int
	progressedAt time.Time
	// listedMSN is the newest that the session knows, and awaitedMSN that of its latest blocking reload.
	listedMSN, awaitedMSN uint64

	// unconfirmed is the latest transfer to a nearby peer. Its media is nil after the confirmation.
	unconfirmed       transfer
	unconfirmedMedia  *Media
	reloadsInParallel bool
	promptReloadCount int

	// latest is the latest timed transfer. wasFast is true if any was fast.
	latest  transfer
	wasFast bool
	// lateness is the time by which the recent transfers have together exceeded their segments' durations.
	lateness time.Duration
	// receivedCount counts the segments that are known to have arrived. segmentBytes is the size of the latest request for a variant.
	receivedCount, segmentBytes int
	// partDuration is the Media.PartDuration of that request.
	partDuration time.Duration

	// ingestedAt belongs to the latest segment if that was at the live edge. delay is its unreported delivery delay, or 0.
	ingestedAt time.Time
	delay      time.Duration
}

func (t *transferTimer) isNearby() bool { return t.roundTripTime < admission.NearbyRoundTripTime }

// estimateReceipt returns when the latest segment arrived, for a session that requests another one now.
func (t *transferTimer) estimateReceipt(now time.Time) time.Time {
	switch {
	case t.openCount > 0: // The transport reports an acknowledgement a little later.
		return now
	case t.latest.ReceivedAt.After(t.progressedAt):
		return t.latest.ReceivedAt
	}
	return t.progressedAt
}

func (t *transferTimer) beginTransfer(media *Media, byteCount int, roundTripTime time.Duration, isStarting bool, now time.Time) {
	t.roundTripTime = roundTripTime
	if t.openCount++; t.openCount == 1 {
		t.progressedAt = now
	}
	if !media.IsVariant {
		return
	}
	t.segmentBytes, t.partDuration = byteCount, media.PartDuration
	isAtLiveEdge := media.MSN >= t.listedMSN
	if t.ingestedAt = (time.Time{}); isAtLiveEdge && !isStarting {
		t.ingestedAt = media.IngestedAt
	}
	if t.isNearby() {
		t.unconfirmed, t.unconfirmedMedia = transfer{ByteCount: byteCount, RequestedAt: now, IsTimed: !isAtLiveEdge}, media
	}
}

func (t *transferTimer) recordSegmentRequest(controller *admission.Controller, media *Media, receivedAt, now time.Time) {
	if !media.IsVariant {
		return
	}
	t.reloadsInParallel = t.reloadsInParallel || t.awaitedMSN > media.MSN
	if t.unconfirmedMedia != nil && media.follows(t.unconfirmedMedia) && receivedAt.After(t.unconfirmed.RequestedAt) {
		// A player that requests a part before it exists has not waited for a playlist.
		t.unconfirmed.IsTimed = t.unconfirmed.IsTimed || media.PartDuration > 0 && now.Sub(receivedAt) > timingError
		t.confirmTransfer(controller, receivedAt)
	}
}

func (t *transferTimer) recordReload(controller *admission.Controller, media *Media, awaitedMSN uint64, now time.Time) {
	if !media.IsVariant {
		return
	}
	if t.awaitedMSN = awaitedMSN; t.unconfirmedMedia == nil || t.partDuration > 0 { // Players of parts reload in parallel.
		return
	}
	nextMSN := t.unconfirmedMedia.MSN + 1
	if t.reloadsInParallel = t.reloadsInParallel || awaitedMSN > nextMSN; t.reloadsInParallel || awaitedMSN != nextMSN {
		return
	}
	if isFast(now.Sub(t.unconfirmed.RequestedAt), media.Duration) {
		t.promptReloadCount++
	} else if t.promptReloadCount < minPromptReloadCount {
		t.promptReloadCount = 0
	}
	t.unconfirmed.IsTimed = t.promptReloadCount >= minPromptReloadCount
	t.confirmTransfer(controller, now)
}

func (t *transferTimer) confirmTransfer(controller *admission.Controller, now time.Time) {
	t.unconfirmed.ReceivedAt = now
	controller.ConfirmTransfer(t.unconfirmed.ByteCount, t.unconfirmed.RequestedAt, now)
	t.addTransfer(t.unconfirmed, t.getPlayingTime(t.unconfirmedMedia))
	t.unconfirmedMedia = nil
}

func (t *transferTimer) addTransfer(transfer transfer, duration time.Duration) {
	t.receivedCount++
	// The small segments of audio and subtitles do not show what the line can carry.
	if transfer.IsTimed && (2*transfer.ByteCount >= t.latest.ByteCount || transfer.RequestedAt.Sub(t.latest.ReceivedAt) > duration) {
		transferTime := transfer.ReceivedAt.Sub(transfer.RequestedAt)
		if t.lateness += transferTime - duration; transferTime < duration {
			t.lateness = 0
		}
		t.latest, t.wasFast = transfer, t.wasFast || isFast(transferTime, duration)
	}
}

func isFast(transferTime, duration time.Duration) bool {
	return transferTime.Seconds() <= fastShare*duration.Seconds()
}

func (t *transferTimer) reportDelay(observeDelay func(time.Duration)) {
	if t.delay > 0 {
		observeDelay(t.delay)
		t.delay = 0
	}
}

// Delivery is the transport's measurement of a response.
type Delivery struct {
	// IsComplete is false if the response was aborted.
	IsComplete             bool
	ByteCount, PacketBytes int
	// The response was scheduled at ReadyAt and began at StartedAt. Its last byte was written at WrittenAt and acknowledged at EndedAt.
	ReadyAt, StartedAt, WrittenAt, EndedAt time.Time
	// QueueingDelay is the connection's smoothed round-trip time less its lowest.
	QueueingDelay time.Duration
}

// RecordDelivery records the end of a response that RequestSegment scheduled.
func (s *Session) RecordDelivery(delivery Delivery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.transfers
	t.openCount, t.progressedAt = t.openCount-1, delivery.EndedAt
	if !delivery.IsComplete {
		return
	}
	if delivery.EndedAt.After(s.lastActiveAt) {
		s.lastActiveAt = delivery.EndedAt
	}
	if t.openCount == 0 && !t.ingestedAt.IsZero() {
		t.delay = max(delivery.WrittenAt.Sub(t.ingestedAt), 1)
	}
	// A single round trip hardly moves TCP's average, and a peer delays the acknowledgement of a single packet.
	if t.roundTripTime > 0 && delivery.ByteCount > max(initialWindowBytes, 2*delivery.PacketBytes) {
		s.table.controller.AddQueueingDelay(min(delivery.QueueingDelay, delivery.EndedAt.Sub(delivery.StartedAt)), t.roundTripTime)
	}
	if !t.isNearby() {
		s.buffer.recordPathTime(delivery.EndedAt.Sub(delivery.StartedAt))
		t.addTransfer(transfer{ByteCount: delivery.ByteCount, RequestedAt: delivery.ReadyAt, ReceivedAt: delivery.EndedAt, IsTimed: true}, t.getPlayingTime(s.reserved))
	}
}
