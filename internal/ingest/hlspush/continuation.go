package hlspush

import (
	"slices"
	"time"
)

// maxProgressErrorIntervals is how far, in target durations, a running encoder's first listing may be from the position
// that the snapshot predicts. A pull starts three segments from the live edge.
const maxProgressErrorIntervals = 4

const (
	// maxSilenceIntervals is how many target durations after its last listing an encoder counts as live.
	maxSilenceIntervals = 3
	// maxContinuedOutage bounds the outage of the publisher across which continuesClockNumbers assumes that an encoder ran on.
	// After a longer one, the next broadcast is the likelier source.
	maxContinuedOutage = 10 * time.Minute
)

// recordLiveness has Snapshot.IsEncoderLive persisted when it changes.
func (a *Adapter) recordLiveness(now time.Time) {
	isLive := slices.ContainsFunc(a.listSources(), func(owner *source) bool {
		return !owner.isEnded() && now.Sub(owner.listedAt) < maxSilenceIntervals*max(owner.targetDuration, time.Second)
	})
	if isLive != a.isEncoderLive {
		a.isEncoderLive = isLive
		a.files.revision++
	}
}

// continuesClockNumbers reports whether first, whose numbers began at a clock's value and so do not show its age, is from the encoder
// of saved: that one was live when the publisher stopped, and first is the playlist that it would have sent by now.
func (a *Adapter) continuesClockNumbers(owner *source, first *history, saved Anchor) bool {
	listed := first.firstListing
	outage := listed.getWriteTime().Sub(a.restored.ObservedAt)
	isWindowFull := len(listed.entries) > 1 && len(listed.entries)+1 >= a.restored.ListedCounts[owner.path] // A window of fixed duration varies by one entry.
	return listed.getFirstNumber() >= maxCountedNumber && a.restored.IsEncoderLive && outage <= maxContinuedOutage &&
		isWindowFull && hasAdvancedBy(saved, first, outage) && !first.hasDiscontinuityAfter(saved.Number)
}

// dateFirstRun estimates when the encoder process of first, the adapter's first history, started. An operator's
// end discards the media of an older process, so one that may have restarted counts as new.
func (a *Adapter) dateFirstRun(owner *source, first *history) {
	listed := first.firstListing
	if first.isContinuation {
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
		first.encoderStartedAt, first.isContinuation = a.restored.ObservedAt, true
		return
	}
	continuesAnchor := isSaved && hasAdvancedBy(saved, first, listed.getWriteTime().Sub(a.restored.ObservedAt))
	isUnanchored := len(a.restored.Anchors) == 0 && len(listed.entries) > 1
	first.isContinuation = startedAt.Before(a.restored.ObservedAt) && (continuesAnchor || isUnanchored)
	if first.isContinuation || !isSaved && len(listed.entries) > 1 {
		first.encoderStartedAt = startedAt
	} else if isSaved && a.continuesClockNumbers(owner, first, saved) {
		first.encoderStartedAt, first.isContinuation = a.restored.ObservedAt, true
	}
}

// hasAdvancedBy reports whether the media from saved, a restored anchor, to the first listing of current lasts about elapsed.
func hasAdvancedBy(saved Anchor, current *history, elapsed time.Duration) bool {
	tolerance := observationInterval + maxProgressErrorIntervals*max(saved.Duration, time.Second) + elapsed/10
	return (current.measureInterval(saved.Number+1, current.firstListing.getLastNumber()+1) - elapsed).Abs() <= tolerance
}
