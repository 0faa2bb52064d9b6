package viewer

import (
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// If an encoder fails within a segment of parts, a relay can list that segment only when other media follows. The upload time
// of the next segment shows whether the encoder or the relay caused that wait, so the verdict is deferred until then.

// deferredSegment is a late segment of parts, with the stalls since its arrival.
type deferredSegment struct {
	msn      int64
	instance uint64
	sample   report.DelaySample
	stalls   []report.Interval
}

// mayHaveStayedOpen reports whether the verdict on a video segment that arrived after delay is deferred.
func (h *history) mayHaveStayedOpen(listed *entry, verified *verifiedSegment, delay time.Duration) bool {
	return !listed.isPart && verified.info.PartSize > 0 && delay > 2*h.viewer.targetDuration && !h.failoverTime.After(h.lastArrival)
}

// getUnjudgedStart returns the time from which only the next segment shows the cause of a wait: the upload time of
// h.deferred, or else the end of the buffer. A session that was to end after that time waits for the segment.
func (h *history) getUnjudgedStart() time.Time {
	if h.deferred != nil && h.deferred.sample.UploadStart.Before(h.bufferEnd) {
		return h.deferred.sample.UploadStart
	}
	return h.bufferEnd
}

// resolveDeferredSegment records h.deferred, if any. next is the following video segment, which lasts duration, or nil.
func (h *history) resolveDeferredSegment(next *verifiedSegment, duration time.Duration) {
	deferred := h.deferred
	if h.deferred = nil; deferred == nil {
		return
	}
	if sample := &deferred.sample; next != nil && next.synthetic && next.info.Instance != deferred.instance {
		// The outage ended when the encoder of next began its segment 0, even if the relay has omitted that. next has the upload time of its last part.
		resumeTime := next.info.UploadStart.Add(h.viewer.options.ClockOffset - time.Duration(next.info.Number+1)*duration)
		if wait := min(resumeTime.Sub(sample.UploadStart), sample.Delay); wait > duration*3/2 {
			h.outage = report.Interval{Start: sample.UploadStart, End: resumeTime}
			sample.UploadStart, sample.Delay = sample.UploadStart.Add(wait), sample.Delay-wait
		}
	}
	h.addDelaySample(deferred.msn, deferred.sample)
	failoverTime := h.failoverTime
	h.failoverTime = time.Time{} // A failover after the segment's arrival excuses no stall before it.
	for _, stall := range deferred.stalls {
		h.recordStall(stall)
	}
	h.failoverTime = failoverTime
}
