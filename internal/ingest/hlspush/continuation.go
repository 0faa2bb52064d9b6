package hlspush

import "time"

// maxProgressErrorIntervals is how far, in target durations, a running encoder's first listing may be from the position
// that the snapshot predicts. A pull starts three segments from the live edge.
const maxProgressErrorIntervals = 4

// dateFirstRun estimates when the encoder process of first, the adapter's first history, started. An operator's
// end discards the media of an older process, so one that may have restarted counts as new.
func (a *Adapter) dateFirstRun(owner *source, first *history) {
	listed, own := first.firstListing, first.process
	if own.isContinuation {
		return
	}
	var earlierCount uint64
	if listed.getFirstNumber() < maxCountedNumber {
		earlierCount = listed.getFirstNumber()
	}
	startedAt := estimateEncoderStart(listed, earlierCount)
	saved, isSaved := a.restored.Anchors[owner.path]
	// This process has missed no upload, so numbers that stood still show a suspension and not a restart.
	if isSaved && a.wasIdle && len(listed.entries) > 1 && listed.getLastNumber() > saved.Number && hasAdvancedBy(saved, first, 0) && !first.hasDiscontinuityAfter(saved.Number) {
		own.startedAt, own.isContinuation = a.restored.ObservedAt, true
		return
	}
	own.isContinuation = startedAt.Before(a.restored.ObservedAt) && (isSaved && hasAdvancedBy(saved, first, listed.getWriteTime().Sub(a.restored.ObservedAt)) || len(a.restored.Anchors) == 0 && len(listed.entries) > 1)
	if own.isContinuation || !isSaved && len(listed.entries) > 1 {
		own.startedAt = startedAt
	}
}

// hasAdvancedBy reports whether the media from saved, a restored anchor, to the first listing of current lasts about elapsed.
func hasAdvancedBy(saved Anchor, current *history, elapsed time.Duration) bool {
	tolerance := observationInterval + maxProgressErrorIntervals*max(saved.Duration, time.Second) + elapsed/10
	return (current.measureInterval(saved.Number+1, current.firstListing.getLastNumber()+1) - elapsed).Abs() <= tolerance
}
