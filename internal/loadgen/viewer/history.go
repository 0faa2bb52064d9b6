package viewer

import (
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// history judges what one session receives: its startup, its playback buffer,
// the order of its segments and their delay. It performs no I/O.
type history struct {
	viewer *viewer
	// joinTime is the start of the first join request since the last refusal.
	joinTime time.Time
	// liveMSN is the first MSN that was not listed when the session started.
	liveMSN      int64
	segmentCount int
	// lastArrival is the time of the last segment, and bufferEnd the time at
	// which playback consumes the last buffered one.
	lastArrival time.Time
	bufferEnd   time.Time
	hasStalled  bool
	// failoverTime is the time of the last failover.
	failoverTime time.Time

	// previous is the last synthetic segment, which had previousMSN. continuous
	// is false if a discontinuity or a skip has occurred since.
	previous    *encoder.SegmentInfo
	previousMSN int64
	continuous  bool
}

func (h *history) hasStarted() bool { return h.segmentCount > 0 }

func (h *history) addCounters(counters report.Counters) {
	h.viewer.recorder.AddCounters(h.viewer.edge, counters)
}

func (h *history) addViolation(promise report.Promise, format string, arguments ...any) {
	h.viewer.recorder.AddViolation(promise, h.viewer.edge, format, arguments...)
}

func (h *history) recordJoinAttempt() {
	if h.joinTime.IsZero() {
		h.joinTime = time.Now()
	}
}

func (h *history) recordRefusal() {
	h.joinTime = time.Time{}
	h.addCounters(report.Counters{Refusals: 1})
}

func (h *history) recordFailover() {
	h.failoverTime = time.Now()
	h.addCounters(report.Counters{Failovers: 1})
}

// checkReload checks that current only appends to previous, which is the last
// playlist from the same URL or nil.
func (h *history) checkReload(previous, current *playlist) {
	if previous == nil {
		return
	}
	if current.getEndMSN() < previous.getEndMSN() || current.mediaSequence < previous.mediaSequence {
		h.addViolation(report.IncreasingNumbers, "playlist moved back from MSN %d-%d to %d-%d",
			previous.mediaSequence, previous.getEndMSN()-1, current.mediaSequence, current.getEndMSN()-1)
		return
	}
	msn := previous.getEndMSN() - 1
	if before, after := previous.findEntry(msn), current.findEntry(msn); before != nil && after != nil && getFileName(before.uri) != getFileName(after.uri) {
		h.addViolation(report.IncreasingNumbers, "MSN %d changed from %s to %s", msn, getFileName(before.uri), getFileName(after.uri))
	}
}

// recordSkip records that the window has passed the segments from firstMSN up to endMSN.
func (h *history) recordSkip(firstMSN, endMSN int64) {
	h.continuous = false
	if !h.viewer.profile.slow {
		h.addViolation(report.IncreasingNumbers, "MSN %d to %d skipped", firstMSN, endMSN-1)
		h.recordMissing(firstMSN, endMSN-firstMSN, time.Now())
	}
}

// recordMissing records count segments from firstMSN on that never arrived. In
// the time series they belong to their first listing, or else to fallbackTime.
func (h *history) recordMissing(firstMSN, count int64, fallbackTime time.Time) {
	h.addViolation(report.BoundedDelay, "%d segments never arrived", count)
	sample := report.DelaySample{Delay: report.Infinite, Count: 1, Blocking: h.isBlocking()}
	for ; count > 0; firstMSN, count = firstMSN+1, count-sample.Count {
		if sample.UploadStart = h.viewer.video.rendition.getListingTime(firstMSN); sample.UploadStart.IsZero() {
			sample.UploadStart, sample.Count = fallbackTime, count
		}
		h.viewer.recorder.AddDelay(h.viewer.edge, sample)
	}
}

func (h *history) isBlocking() bool { return h.viewer.video.canBlock && !h.viewer.profile.polling }

// recordSegment records the arrival at now of the segment listed with msn.
// verified is nil for a gap.
func (h *history) recordSegment(msn int64, listed *entry, verified *verifiedSegment, now time.Time) {
	if listed.discontinuity {
		h.continuous = false
		h.addCounters(report.Counters{Discontinuities: 1})
	}
	if verified == nil {
		h.addCounters(report.Counters{Gaps: 1})
		h.bufferEnd = h.bufferEnd.Add(listed.duration)
		return
	}
	sample := report.DelaySample{Count: 1, Blocking: h.isBlocking(), FromListing: !verified.synthetic}
	if verified.synthetic {
		h.checkOrder(msn, &verified.info)
		sample.UploadStart = verified.info.UploadStart.Add(h.viewer.options.ClockOffset)
	} else {
		sample.UploadStart = h.viewer.video.rendition.getListingTime(msn)
	}
	sample.Delay = now.Sub(sample.UploadStart)
	if msn >= h.liveMSN && !h.viewer.profile.slow {
		h.viewer.recorder.AddDelay(h.viewer.edge, sample)
		if video := &h.viewer.video; sample.Blocking && verified.synthetic && msn >= video.firstNewMSN {
			h.viewer.recorder.AddListingDelay(h.viewer.edge, sample.UploadStart, video.loadTime)
		}
		if limit := h.viewer.getMaxDelay(); sample.Delay > limit {
			h.addViolation(report.BoundedDelay, "MSN %d arrived after %s, limit %v", msn, report.FormatDelay(sample.Delay), limit)
		}
	}
	switch {
	case !h.hasStarted():
		h.bufferEnd = now
		h.addCounters(report.Counters{Joins: 1})
		h.viewer.recorder.AddPlaying(1)
		if !h.viewer.profile.slow {
			h.viewer.recorder.AddStartup(now.Sub(h.joinTime))
		}
	case now.After(h.bufferEnd):
		// A segment delivered within its own duration was late only at the encoder.
		h.recordStall(now, verified.synthetic && sample.Delay < listed.duration)
		h.bufferEnd = now
	}
	h.bufferEnd = h.bufferEnd.Add(listed.duration)
	h.lastArrival = now
	h.segmentCount++
}

// checkOrder checks that the encoder's numbers advance with the MSNs, which
// detects a stale or misplaced segment whose checksum is valid.
func (h *history) checkOrder(msn int64, info *encoder.SegmentInfo) {
	if previous := h.previous; previous != nil {
		expected := previous.Number + uint64(msn-h.previousMSN)
		switch sameInstance := info.Instance == previous.Instance; {
		case sameInstance && info.Number <= previous.Number:
			h.addViolation(report.IncreasingNumbers, "MSN %d holds encoder segment %d, after segment %d", msn, info.Number, previous.Number)
		case h.continuous && !sameInstance:
			h.addViolation(report.RightBytes, "MSN %d is from another encoder instance, without a discontinuity", msn)
		case h.continuous && info.Number != expected:
			h.addViolation(report.RightBytes, "MSN %d: expected encoder segment %d, got %d", msn, expected, info.Number)
		}
	}
	h.previous, h.previousMSN, h.continuous = info, msn, true
}

// recordStall records a buffer that was empty from h.bufferEnd until endTime.
func (h *history) recordStall(endTime time.Time, uploadWasLate bool) {
	if h.viewer.profile.slow {
		h.addCounters(report.Counters{SlowViewerStalls: 1})
		return
	}
	counters := report.Counters{Stalls: 1}
	switch {
	case uploadWasLate:
		counters.EncoderStalls = 1
	case h.failoverTime.After(h.lastArrival):
		counters.FailoverStalls = 1
	default:
		h.addViolation(report.RefusesJoinsOnly, "playback stalled for %s", report.FormatDelay(endTime.Sub(h.bufferEnd)))
	}
	if !h.hasStalled {
		h.hasStalled, counters.StalledViewers = true, 1
	}
	h.addCounters(counters)
}

// recordEnd closes a session that was to end at endTime, which is zero if the
// stream ended. Whatever it still lacks counts as infinitely late.
func (h *history) recordEnd(endTime time.Time) {
	v := h.viewer
	if !h.hasStarted() {
		h.addCounters(report.Counters{NeverStarted: 1})
		if !h.joinTime.IsZero() && !v.profile.slow {
			v.recorder.AddStartup(report.Infinite)
		}
		return
	}
	v.recorder.AddPlaying(-1)
	if endTime.IsZero() || v.profile.slow {
		return
	}
	missingCount := v.video.rendition.countListedBefore(v.video.nextMSN, endTime)
	if silence := endTime.Sub(h.lastArrival); v.failureCount > 0 && silence > v.getMaxDelay() {
		// No server answers, so nobody may have seen the missing segments listed.
		missingCount = max(missingCount, int64(silence/v.targetDuration))
	}
	if missingCount > 0 {
		h.recordMissing(v.video.nextMSN, missingCount, h.lastArrival.Add(v.targetDuration))
	}
	if endTime.After(h.bufferEnd) {
		h.failoverTime = time.Time{}
		h.recordStall(endTime, false)
	}
}
