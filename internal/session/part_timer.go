package session

import (
	"cmp"
	"time"
)

// minQueueShare of their duration is the least by which parts take longer than the viewer's fastest ones, if they count as long.
const minQueueShare = 0.2

// partTimer sums the downloads of a nearby viewer's parts until they equal one segment. Every part reaches all viewers
// at once, so they measure a shared path as a probe does.
type partTimer struct {
	// requestedAt identifies the latest download in the sums.
	requestedAt            time.Time
	byteCount              int
	elapsed, mediaDuration time.Duration
	// minShare is the lowest ratio of elapsed to mediaDuration of an earlier segment, or 0.
	minShare float64
}

// HoldPreloadHint records a request for the next part of rendition, which does not exist yet. A player that sends it
// after its download of the previous part thereby shows when that ended. Call it once per request.
func (s *Session) HoldPreloadHint(rendition string, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t, r, sums := &s.transfers, &s.receipts, &s.receipts.parts
	if t.isDistant() || rendition != t.requested.Rendition || t.requested.PartDuration == 0 || sums.requestedAt.Equal(t.requestedAt) {
		return
	}
	elapsed := now.Sub(t.getTransferStart())
	if elapsed > 2*t.requested.PartDuration {
		return // The player has paused, or its hint was withdrawn.
	}
	*sums = partTimer{t.requestedAt, sums.byteCount + t.requestedBytes, sums.elapsed + elapsed, sums.mediaDuration + t.requested.PartDuration, sums.minShare}
	if sums.mediaDuration < t.requested.Duration {
		return
	}
	// The round trips of each part can take most of its duration on an idle path too.
	share := sums.elapsed.Seconds() / sums.mediaDuration.Seconds()
	minShare := min(share, cmp.Or(sums.minShare, share))
	r.timedAt, r.isLong, r.rate = now, share > max(0.5, minShare+minQueueShare), float64(sums.byteCount)/max(sums.elapsed, timingError).Seconds()
	r.peakRate = max(r.peakRate, r.rate, t.peakRate)
	*sums = partTimer{requestedAt: t.requestedAt, minShare: minShare}
}
