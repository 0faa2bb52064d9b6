package session

import (
	"time"
)

// timingError is the part of a transfer's time that scheduling and delayed acknowledgements can explain.
const timingError = 20 * time.Millisecond

// transferTimer follows the responses of one session.
type transferTimer struct {
	// roundTripTime is 0 if it is unknown.
	roundTripTime time.Duration
	// openCount counts the responses that are not acknowledged. None has begun or ended since progressedAt.
	openCount    int
	progressedAt time.Time
	// listedMSN is the newest that the session knows.
	listedMSN uint64
	// latest is the latest delivery that shows what the line can carry.
	latest Delivery

	// requested is the latest request for a variant, of requestedBytes at requestedAt. wasBehind is true if newer media was listed.
	requested      Media
	requestedBytes int
	requestedAt    time.Time
	wasBehind      bool

	// ingestedAt belongs to the latest segment if that was at the live edge. delay is its unreported delivery delay, or 0.
	ingestedAt time.Time
	delay      time.Duration
}

// isDistant reports whether the peer is outside the node's own network. A nearby one may be a proxy, which
// acknowledges what it has not delivered.
func (t *transferTimer) isDistant() bool { return t.roundTripTime >= time.Millisecond }

// estimateReceipt returns when the latest segment arrived, for a session that requests another one now.
func (t *transferTimer) estimateReceipt(now time.Time) time.Time {
	if t.openCount > 0 { // The transport reports an acknowledgement a little later.
		return now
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
	t.requested, t.requestedBytes, t.requestedAt, t.wasBehind = *media, byteCount, now, t.isBehind(media)
	if t.ingestedAt = (time.Time{}); media.MSN >= t.listedMSN && !isStarting {
		t.ingestedAt = media.IngestedAt
	}
}

// isBehind reports whether the session knows of newer media.
func (t *transferTimer) isBehind(media *Media) bool {
	return media.IsOlderPart || media.PartDuration == 0 && media.MSN < t.listedMSN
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
	IsComplete bool
	ByteCount  int
	// The response was scheduled at ReadyAt and began at StartedAt. Its last byte was written at WrittenAt and acknowledged at EndedAt.
	ReadyAt, StartedAt, WrittenAt, EndedAt time.Time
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
	if t.isDistant() {
		s.buffer.recordPathTime(delivery.EndedAt.Sub(delivery.StartedAt))
	}
	// The small segments of audio and subtitles do not show what the line can carry.
	if 2*delivery.ByteCount >= t.latest.ByteCount || delivery.ReadyAt.Sub(t.latest.EndedAt) > s.reserved.Duration {
		t.latest = delivery
	}
}

// GetThroughput returns the bytes a second of the latest transfer, less its round trip, or 0 without one.
func (s *Session) GetThroughput() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	latest := &s.transfers.latest
	return float64(latest.ByteCount) / max(latest.EndedAt.Sub(latest.ReadyAt)-s.transfers.roundTripTime, timingError).Seconds()
}
