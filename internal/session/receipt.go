package session

import (
	"cmp"
	"time"
)

const (
	// maxRequestDelay exceeds the time from a playlist to the request for its new segment, unless the player is still downloading.
	maxRequestDelay = 150 * time.Millisecond
	// A download is slowed if a byte takes slowedRatio times as long as the viewer's own line has needed.
	slowedRatio = 1.5
	// A request that follows the previous one within shortShare of a segment's duration has not waited for the encoder or a timer.
	shortShare = 0.7
	// Once the next segment is listed, its downloads take up to competingShare of the path.
	competingShare = 0.4
	// A reload that follows a request in under 1/earlyReloadDivisor of that line's time was sent beside the download.
	earlyReloadDivisor = 4
)

// receiptState infers from a player's requests when it received its segments. Unlike TCP's acknowledgements, that works behind a proxy.
type receiptState struct {
	// isRecorded is true once the receipt of transferTimer.requested is known, and hasReceived once any is.
	isRecorded, hasReceived bool
	// isSequential is true once a reload has promptly followed a download. wasPrompt is true if the latest request promptly
	// followed its playlist, by requestDelay.
	isSequential, wasPrompt bool
	requestDelay            time.Duration
	// hasWaited is true if a reload has blocked since transferTimer.requested.
	hasWaited bool
	// listedAt is when a playlist first gave the session transferTimer.listedMSN.
	listedAt time.Time
	// lineRate is the highest bytes a second that a receipt has shown, or 0.
	lineRate float64
	// pathRate is the table's when transferTimer.requested began.
	pathRate float64
	timing   timing
	parts    partSum
}

// timing describes the latest download whose duration is known.
type timing struct {
	endedAt time.Time
	// busyShare is the ratio of that duration to the media's, and fastestShare the same at the line's highest rate.
	busyShare, fastestShare float64
	// pathRate is that of the sessions that had started when it began.
	pathRate float64
	// wasFallingBehind describes the previous timing.
	wasFallingBehind bool
	// isUpperBound is true if the player may have waited for a playlist after the download.
	isUpperBound bool
}

// isFallingBehind reports whether the download outlasted its media, and the viewer's own line does not explain that.
func (t *timing) isFallingBehind() bool {
	return t.busyShare > max(1, slowedRatio*t.fastestShare) && t.fastestShare < 9.0/8
}

// partSum adds up the downloads of parts until they equal one segment.
type partSum struct {
	// requestedAt identifies the latest download in the sums.
	requestedAt            time.Time
	byteCount              int
	elapsed, mediaDuration time.Duration
}

func (r *receiptState) estimateFastestDownload(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) / max(r.lineRate, 1) * float64(time.Second))
}

func (r *receiptState) buildTiming(byteCount int, elapsed, mediaDuration time.Duration, now time.Time) timing {
	fastestShare := r.estimateFastestDownload(byteCount).Seconds() / mediaDuration.Seconds()
	return timing{now, elapsed.Seconds() / mediaDuration.Seconds(), fastestShare, r.pathRate, r.timing.isFallingBehind(), false}
}

func (r *receiptState) raiseLineRate(byteCount int, elapsed time.Duration) {
	r.lineRate = max(r.lineRate, float64(byteCount)/max(elapsed, time.Microsecond).Seconds())
}

// inferReceiptFromSegment takes the request for media, which shows that the player has the preceding segment or part.
func (s *Session) inferReceiptFromSegment(media *Media, now time.Time) {
	if !media.IsVariant {
		return
	}
	t, r := &s.transfers, &s.receipts
	if !t.requestedAt.IsZero() && media.follows(&t.requested) {
		wasDownloading := r.wasPrompt && media.MSN <= t.listedMSN && now.Sub(r.listedAt) > r.requestDelay+maxRequestDelay
		isBehind := t.wasBehind || t.isBehind(media)
		s.recordReceipt(isBehind || wasDownloading || r.isSequential && !r.hasWaited, now)
		// Those who finish early download the next segment too, if it is listed.
		if timed := &r.timing; timed.endedAt.Equal(now) && timed.busyShare < 1 && t.wasBehind {
			timed.busyShare *= 1 - competingShare/3
		} else if timed.endedAt.Equal(now) && timed.busyShare < 1 && wasDownloading {
			timed.busyShare -= competingShare * now.Sub(r.listedAt).Seconds() / t.requested.Duration.Seconds()
		}
	}
	r.wasPrompt = media.PartDuration == 0 && media.MSN == t.listedMSN && now.Sub(r.listedAt) <= maxRequestDelay
	r.hasWaited, r.isRecorded, r.requestDelay, r.pathRate = false, false, now.Sub(r.listedAt), float64(s.table.pathRate.Load()-s.table.startingRate.Load())
}

// inferReceiptFromReload takes a blocking reload for the segment after media. Some players send it when their download
// ends. Others send it together with the segment's request, or on a timer.
func (s *Session) inferReceiptFromReload(media *Media, now time.Time) {
	t, r := &s.transfers, &s.receipts
	isAfterSegment := media.Rendition == t.requested.Rendition && media.MSN == t.requested.MSN && t.requested.PartDuration == 0
	elapsed := now.Sub(t.getTransferStart())
	isEarly := r.hasReceived && elapsed < min(timingError, r.estimateFastestDownload(t.requestedBytes)/earlyReloadDivisor)
	if isAfterSegment && !isEarly && !r.isRecorded {
		r.isSequential = r.isSequential || elapsed.Seconds() <= shortShare*media.Duration.Seconds()
		s.recordReceipt(r.isSequential && now.Sub(r.listedAt) <= media.Duration, now)
	}
}

// HoldPreloadHint records a request for the next part of rendition, which does not exist yet. A player that sends it
// after its download of the previous part thereby shows when that ended. Call it once per request.
func (s *Session) HoldPreloadHint(rendition string, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t, r, sum := &s.transfers, &s.receipts, &s.receipts.parts
	elapsed := now.Sub(t.getTransferStart()) // A long one is that of a player that has paused, or whose hint was withdrawn.
	if rendition != t.requested.Rendition || sum.requestedAt.Equal(t.requestedAt) || elapsed > 2*t.requested.PartDuration {
		return
	}
	*sum = partSum{t.requestedAt, sum.byteCount + t.requestedBytes, sum.elapsed + elapsed, sum.mediaDuration + t.requested.PartDuration}
	if sum.mediaDuration >= t.requested.Duration {
		r.raiseLineRate(sum.byteCount, sum.elapsed)
		// A short buffer needs more slack, so the path counts as busier.
		r.timing, *sum = r.buildTiming(sum.byteCount, sum.elapsed, sum.mediaDuration*9/10, now), partSum{requestedAt: t.requestedAt}
	}
}

// recordReceipt records that transferTimer.requested has arrived by now. isExact is true if it has only just arrived.
func (s *Session) recordReceipt(isExact bool, now time.Time) {
	t, r := &s.transfers, &s.receipts
	if r.isRecorded {
		return
	}
	r.isRecorded, r.hasReceived = true, true
	elapsed, duration := now.Sub(t.getTransferStart()), t.getRequestedDuration()
	if !t.isDistant() { // Otherwise TCP reports it.
		s.table.controller.RecordReceipt(t.requestedBytes, t.getTransferStart(), now)
	}
	isShort := r.wasPrompt && elapsed.Seconds() <= shortShare*duration.Seconds()
	if t.requested.PartDuration > 0 { // Players request several parts at once, so only a long one shows anything.
		isExact, isShort, elapsed = isExact && elapsed > duration, false, max(elapsed, duration)
	}
	r.raiseLineRate(t.requestedBytes, elapsed)
	if isShort || isExact && t.requestedAt.After(s.table.findResumeTime(now)) {
		r.timing = r.buildTiming(t.requestedBytes, elapsed, duration, now)
		r.timing.isUpperBound = !isExact
	}
}

// getLatestTiming returns that of the download in progress if it already shows a viewer who keeps falling behind.
func (s *Session) getLatestTiming(now time.Time) timing {
	t, r := &s.transfers, &s.receipts
	elapsed, duration := now.Sub(t.getTransferStart()), t.getRequestedDuration()
	isSecond := !r.isRecorded && r.timing.isFallingBehind() && elapsed > duration && elapsed < holdBackCount*duration
	if isDouble := t.openCount > 0 && elapsed > 2*t.requested.Duration; !isSecond && !isDouble {
		return r.timing
	}
	pending := r.buildTiming(t.requestedBytes, elapsed, duration, now)
	pending.busyShare, pending.wasFallingBehind = max(pending.busyShare, r.timing.busyShare), true
	return pending
}

// getTransferStart returns when the node began to send transferTimer.requested, or an earlier time.
func (t *transferTimer) getTransferStart() time.Time {
	if t.latest.ReadyAt.Equal(t.requestedAt) && t.latest.StartedAt.After(t.requestedAt) {
		return t.latest.StartedAt
	}
	return t.requestedAt
}

func (t *transferTimer) getRequestedDuration() time.Duration {
	return cmp.Or(t.requested.PartDuration, t.requested.Duration)
}
