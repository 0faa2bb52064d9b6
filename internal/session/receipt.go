package session

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	// A join that requests nothing for unusedJoinTimeout no longer holds back others.
	unusedJoinTimeout = 500 * time.Millisecond
	// maxRequestDelay exceeds the time from a playlist to the request for its new segment, unless the player is still downloading.
	maxRequestDelay = 150 * time.Millisecond
	// linkMeasurementDelay is the time within which TCP shows that the segments of distant viewers have filled the link.
	linkMeasurementDelay = time.Second
)

// receiptState infers from a player's requests when it received its segments. Unlike TCP's acknowledgements, that works behind a proxy.
type receiptState struct {
	// unconfirmedRate is the session's share of admission.Controller.AddUnconfirmedRate.
	unconfirmedRate int64
	// receivedDuration is the playing time of the received media of variants.
	receivedDuration time.Duration
	// isRecorded is true once the receipt of transferTimer.requested is known.
	isRecorded bool
	// isSequential is true once a reload has promptly followed a download. wasPrompt is true if the latest request promptly followed its playlist, by requestDelay.
	isSequential, wasPrompt bool
	requestDelay            time.Duration
	// hasWaited is true if a reload of any rendition has blocked since transferTimer.requested, and hasWaitedForVariant if one of a variant has.
	hasWaited, hasWaitedForVariant bool
	// listedAt is when a playlist first gave the session transferTimer.listedMSN.
	listedAt time.Time
	// timedAt is the end of the latest download whose end is known. It had rate, in bytes a second, and isLong
	// if it took over half of the segment's duration. peakRate is the highest such rate.
	timedAt        time.Time
	rate, peakRate float64
	isLong         bool
	parts          partTimer
}

// ShouldHoldJoin reports whether a join with highest, as in Join, must wait until earlier ones have shown that there is room.
func (t *Table) ShouldHoldJoin(highest *Media, heldDuration time.Duration) bool {
	return t.controller.LacksEvidence(admission.Claim{Demand: highest.Demand, IsJoining: true}, highest.MeasuredRate, heldDuration)
}

// ComputeJoinDelay returns when to examine a join again that has been held for heldDuration. It is not positive if the join must be refused.
func ComputeJoinDelay(heldDuration time.Duration) time.Duration {
	return min(admission.TickInterval, admission.MaxJoinDelay-heldDuration)
}

// getTransferStart returns when the node began to send transferTimer.requested, or an earlier time.
func (t *transferTimer) getTransferStart() time.Time {
	if t.latest.ReadyAt.Equal(t.requestedAt) && t.latest.StartedAt.After(t.requestedAt) {
		return t.latest.StartedAt
	}
	return t.requestedAt
}

// inferReceiptFromSegment takes the request for media, which shows that the player has the preceding segment or part.
// For a distant peer, TCP reports that.
func (s *Session) inferReceiptFromSegment(media *Media, now time.Time) {
	if !media.IsVariant || s.transfers.isDistant() {
		return
	}
	t, r := &s.transfers, &s.receipts
	isPrompt := media.PartDuration == 0 && media.MSN == t.listedMSN && now.Sub(r.listedAt) <= maxRequestDelay
	if !t.requestedAt.IsZero() && media.follows(&t.requested) {
		hasReloaded := r.isRecorded
		s.recordReceipt(now)
		wasDownloading := r.wasPrompt && media.MSN <= t.listedMSN && now.Sub(r.listedAt) > r.requestDelay+maxRequestDelay
		followsDownload := !r.hasWaitedForVariant && (r.isSequential || t.wasBehind && s.isStarting) // Otherwise it follows the encoder.
		if !hasReloaded && media.PartDuration == 0 && (wasDownloading || followsDownload) {
			s.timeDownload(now)
		}
		t.wasBehind = t.wasBehind || media.PartDuration == 0 && s.isOverdue(now)
	}
	r.hasWaited, r.hasWaitedForVariant = false, false
	r.isRecorded, r.wasPrompt, r.requestDelay = false, isPrompt, now.Sub(r.listedAt)
}

// isOverdue reports whether a player that reloads after its downloads has needed much longer than a segment duration for
// transferTimer.requested. That shows a slow path before the player is a whole segment behind.
func (s *Session) isOverdue(now time.Time) bool {
	t, r := &s.transfers, &s.receipts
	return r.isSequential && !r.hasWaited && now.Sub(t.getTransferStart()) > t.requested.Duration*5/4 && t.requestedAt.After(s.table.findResumeTime(now))
}

// inferReceiptFromReload takes a blocking reload for the segment after media. Some players send it when their download
// ends. Others send it together with the segment's request, or on a timer.
func (s *Session) inferReceiptFromReload(media *Media, now time.Time) {
	t, r := &s.transfers, &s.receipts
	if r.hasWaitedForVariant = true; r.isRecorded || t.isDistant() || media.Rendition != t.requested.Rendition || media.MSN != t.requested.MSN || t.requested.PartDuration > 0 {
		return
	}
	elapsed := now.Sub(t.getTransferStart())
	isFirstDownload := r.receivedDuration == 0 // A player that starts at the newest segment has shown no rate of its line.
	if elapsed < timingError && 2*elapsed.Seconds()*t.peakRate < float64(t.requestedBytes) && !isFirstDownload {
		return
	}
	s.recordReceipt(now)
	if isTimer := now.Sub(r.listedAt) > media.Duration*9/10; !isTimer {
		r.isSequential = r.isSequential || elapsed < media.Duration*2/5
		s.timeDownload(now)
		if !r.isSequential {
			r.peakRate = r.rate // A timer would explain the delay too.
		}
	}
}

// timeDownload records that the download of transferTimer.requested has only just ended.
func (s *Session) timeDownload(now time.Time) {
	t, r := &s.transfers, &s.receipts
	elapsed := max(now.Sub(t.getTransferStart()), timingError)
	r.timedAt, r.isLong, r.rate = now, elapsed > t.requested.Duration/2, float64(t.requestedBytes)/elapsed.Seconds()
	r.peakRate = max(r.peakRate, r.rate, t.peakRate)
}

// recordReceipt records that transferTimer.requested has arrived by now.
func (s *Session) recordReceipt(now time.Time) {
	if t, r := &s.transfers, &s.receipts; !r.isRecorded {
		r.isRecorded, r.receivedDuration = true, r.receivedDuration+cmp.Or(t.requested.PartDuration, t.requested.Duration)
		s.table.controller.RecordReceipt(t.requestedBytes, t.getTransferStart(), now)
		s.endProbedDownload(now)
		if t.requested.MSN >= t.listedMSN && t.requested.PartDuration == 0 && now.Sub(s.startedAt) < admission.TickInterval {
			s.confirmJoin() // It has filled its buffer faster than a full path would allow.
		}
	}
}

// confirmJoin ends the time in which the session holds back other joins.
func (s *Session) confirmJoin() {
	if s.receipts.unconfirmedRate != 0 {
		s.table.controller.AddUnconfirmedRate(-s.receipts.unconfirmedRate)
		s.receipts.unconfirmedRate = 0
	}
}

// applyConfirmationTimeout confirms a join that has received two segments and shared the path with a whole burst.
// It also confirms one that can show nothing more, so that an audience on slow lines grows too.
func (s *Session) applyConfirmationTimeout(now time.Time) {
	timeout := s.getIdleTimeout()
	if s.transfers.requestedAt.IsZero() {
		timeout = s.lastActiveAt.Sub(s.startedAt) + unusedJoinTimeout
	} else if s.transfers.isDistant() {
		timeout = linkMeasurementDelay
	} else if s.receipts.receivedDuration == 0 && s.transfers.openCount > 0 {
		timeout = unusedJoinTimeout // Its peer does not read.
	} else if s.receipts.receivedDuration > s.reserved.Duration*3/2 {
		timeout = s.reserved.Duration
	}
	if now.Sub(s.startedAt) > min(timeout, s.getIdleTimeout()) {
		s.confirmJoin()
	}
}
