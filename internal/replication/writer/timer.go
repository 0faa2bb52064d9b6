package writer

import "time"

// NeedsTick reports whether the passage of time alone may start a request or complete a grant. The owner then calls the
// Start methods after replication.TickInterval. Otherwise only another event changes their results.
func (w *Writer) NeedsTick(now time.Time) bool {
	mayClaim := now.Before(w.demandUntil) || now.Before(w.forcedUntil)
	if !w.IsActive() && (mayClaim || now.Before(w.slowLinkUntil)) {
		return true
	}
	hasPendingGrant := w.pending.latest != nil && w.pending.epoch == w.progress.Epoch
	return hasPendingGrant || !w.closure.deadline.IsZero() || w.hasWaitingUpload()
}

// hasWaitingUpload reports whether a retry, or a change of originView.isOverdue, may start an upload.
func (w *Writer) hasWaitingUpload() bool {
	if w.isFenced() {
		return false
	}
	for _, origin := range w.origins {
		for name := range w.renditions {
			queue := origin.queues[name]
			if origin.isReachable && (queue == nil || !queue.isEmpty && queue.uploading == nil) {
				return true
			}
		}
	}
	return len(w.openSegments) > 0
}
