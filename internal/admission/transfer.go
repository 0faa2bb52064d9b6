package admission

import "time"

// socketBufferBytes is roughly what a socket still holds when a response finishes.
const socketBufferBytes = 256 << 10

// transfer times a session's segment responses. Responses that overlap count as one transfer.
//
// A transfer finishes when the kernel has accepted its last byte, which a buffering proxy makes far
// too early. It is confirmed by the viewer's next request, which is never too early for a viewer
// that makes one request at a time.
type transfer struct {
	responseCount         int
	startedAt, finishedAt time.Time
	byteCount             int64
	media                 *Media
	isAtLiveEdge          bool
	isSteady              bool // began after the session's startup
	isUnconfirmed         bool
	isAborted             bool

	// releasedAt is when releasedMSN, which a blocking reload waited for, was listed.
	releasedMSN uint64
	releasedAt  time.Time
	// awaitedMSN is that of the latest reload. One that repeats it follows a timeout, not a transfer.
	awaitedMSN uint64
	// isSequential is true for a viewer that asks for the next segment as soon as it has one.
	isSequential bool
	// bestThroughput is a lower bound of the viewer's own link, in bytes a second.
	bestThroughput float64
	// shortestConfirmedTime is an upper bound of the viewer's round trip, or 0 before the first confirmation.
	shortestConfirmedTime time.Duration

	// finished is the last transfer. It becomes latest at once, or for a sequential viewer when it is confirmed.
	finished, latest delivery
	isUnreported     bool
}

// delivery is the measurement of one finished transfer.
type delivery struct {
	byteCount int64
	// waitTime runs from the listing of the segment to its request. It is 0 unless wasAwaited.
	waitTime, transferTime  time.Duration
	wasAwaited, isConfirmed bool
	finishedAt, ingestedAt  time.Time
}

// isFollowedBy reports whether a request for msn continues playback from the last transfer, in the
// same rendition or in one beside it. Any other request may come after a pause.
func (t *transfer) isFollowedBy(msn uint64) bool {
	return t.media != nil && (msn == t.media.MSN || msn == t.media.MSN+1)
}

func (s *Session) beginTransfer(media *Media, byteCount int, isNewest bool, receivedAt, now time.Time) {
	t := &s.transfer
	if t.responseCount == 0 {
		// A wait for upstream or for the token's byte rate is no part of the previous transfer.
		if receivedAt.Before(s.transfer.finishedAt) {
			receivedAt = now
		}
		t.isSequential = t.isSequential && t.isFollowedBy(media.MSN)
		s.confirmTransfer(receivedAt)
		t.startedAt, t.byteCount, t.isSteady, t.isAborted = now, 0, !s.startup.isRunning, false
	}
	t.responseCount++
	t.byteCount += int64(byteCount)
	t.media, t.isAtLiveEdge = media, isNewest
	if s.startup.isRunning {
		s.beginStartupTransfer(now)
	}
}

// ResponseFinished records the end of a response that RequestSegment admitted.
func (s *Session) ResponseFinished(now time.Time, isComplete bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.transfer
	t.responseCount--
	t.isAborted = t.isAborted || !isComplete
	if t.responseCount > 0 || t.isAborted || t.byteCount == 0 {
		return
	}
	s.lastActiveAt, t.finishedAt, t.isUnconfirmed = now, now, true
	if t.isAtLiveEdge && s.startup.isConfirmed {
		s.finishStartup()
	}
	if !t.isSteady {
		return
	}
	t.finished = delivery{byteCount: t.byteCount, transferTime: now.Sub(t.startedAt), finishedAt: now, ingestedAt: t.media.IngestedAt}
	if t.releasedMSN == t.media.MSN && !t.releasedAt.IsZero() {
		t.finished.waitTime, t.finished.wasAwaited = max(t.startedAt.Sub(t.releasedAt), 0), true
	}
	t.isUnreported = t.isAtLiveEdge || t.finished.wasAwaited
	if !t.isSequential {
		t.latest = t.finished
		t.bestThroughput = max(t.bestThroughput, computeThroughput(t.byteCount-socketBufferBytes, t.finished.transferTime))
	}
}

func computeThroughput(byteCount int64, duration time.Duration) float64 {
	return float64(byteCount) / max(duration, time.Millisecond).Seconds()
}

// confirmTransfer handles a request that follows a finished transfer, and reports whether it was the first.
func (s *Session) confirmTransfer(now time.Time) bool {
	t := &s.transfer
	if !t.isUnconfirmed {
		return false
	}
	t.isUnconfirmed = false
	s.controller.throughput.add(t.startedAt, now, t.byteCount)
	throughput := computeThroughput(t.byteCount, now.Sub(t.startedAt))
	t.bestThroughput = max(t.bestThroughput, throughput)
	if elapsed := now.Sub(t.startedAt); t.shortestConfirmedTime == 0 || elapsed < t.shortestConfirmedTime {
		t.shortestConfirmedTime = max(elapsed, 1)
	}
	if s.startup.isRunning && (!t.isAtLiveEdge || t.isSequential) {
		s.confirmStartupTransfer(throughput)
	}
	s.startup.isConfirmed = true
	if t.isSteady && t.isSequential {
		t.latest = t.finished
		t.latest.transferTime, t.latest.finishedAt, t.latest.isConfirmed = now.Sub(t.startedAt), now, true
	}
	return true
}

// report adds the latest delivery to statistics if it is recent. A transfer that takes more than two
// segment durations is left out: its viewer's own link is too slow.
func (t *transfer) report(now time.Time, duration time.Duration, statistics *deliveryStatistics, observeDelay func(time.Duration)) {
	if t.isUnreported && !t.finished.ingestedAt.IsZero() {
		observeDelay(max(t.finished.finishedAt.Sub(t.finished.ingestedAt), 0))
	}
	t.isUnreported = false
	if now.Sub(t.latest.finishedAt) < 2*duration && t.latest.transferTime < maxDurationShare*duration {
		statistics.add(t, duration)
	}
}
