package hlspush

import (
	"slices"
	"time"
)

// Of two runs that overlap, the newer is published. The older is superseded: it still pairs its own uploads, so that they cannot
// be taken for those of the newer, and it resumes if the newer stops first.

const (
	// maxSupersededCount bounds source.superseded.
	maxSupersededCount = 3
	// maxRetainedCount is the number of newest segments that a superseded history keeps for its resumption.
	maxRetainedCount = 3
)

// getListingTimeout returns the time within which the live encoder of h lists its next segment.
func (h *history) getListingTimeout() time.Duration {
	return computeListingTimeout(h.lastListing.targetDuration)
}

// isLive reports whether the run of h has neither ended nor missed a segment at now.
func (h *history) isLive(now time.Time) bool {
	return !h.isEnded && now.Sub(h.continuedAt) < h.getListingTimeout()
}

// overlaps reports whether the run of h has listed a segment since that of newer began, and may still be live at now.
func (h *history) overlaps(newer *history, now time.Time) bool {
	last := h.getLastEntry()
	return last.listedOrder > newer.firstOrder && !h.isEnded && now.Sub(last.listedAt) < 2*h.getListingTimeout()
}

// listHistories returns the superseded histories of s and then the newest.
func (s *source) listHistories() []*history {
	if s.getHistory() == nil {
		return nil
	}
	return append(slices.Clip(s.superseded), s.getHistory())
}

// supersedeHistory makes next the newest history of s.
func (s *source) supersedeHistory(next *history) {
	if previous := s.getHistory(); previous != nil {
		next.restart = &restart{lastNumber: previous.getLastNumber(), lastOrder: previous.lastOrder, run: previous.run}
		next.restart.wasReassigned = previous.isReassigned && previous.anchor == nil
		if previous.anchor != nil {
			next.restart.endTime = previous.getStart(previous.getLastNumber() + 1)
		}
		previous.isClosed = true
		s.superseded = append(s.superseded, previous)
	}
	s.histories = append(s.histories, next)
	s.candidate, s.deferred, s.successor = nil, nil, nil
}

// reviewSuperseded resumes a superseded history of owner that has outlived the newest, and discards what the others cannot use.
func (a *Adapter) reviewSuperseded(owner *source, now time.Time) {
	for _, older := range slices.Backward(owner.superseded) {
		if a.hasOutlived(older, owner.getHistory(), now) {
			a.resumeHistory(owner, older, now)
			break
		}
	}
	for index, older := range owner.superseded {
		if !slices.Contains(owner.histories, older) {
			isEvicted := index < len(owner.superseded)-maxSupersededCount
			a.discardSuperseded(owner, older, isEvicted || a.isDraining, now)
		}
	}
	owner.superseded = owner.superseded[max(0, len(owner.superseded)-maxSupersededCount):]
}

// hasOutlived reports whether older has supplied a segment after newest stopped, or became unable to publish. After a pause of the publisher, both seem
// to have stopped, so newest gets settleDelay to show that it has not.
func (a *Adapter) hasOutlived(older, newest *history, now time.Time) bool {
	ready := older.findLastReady()
	if ready == nil || older.run == nil || older.isPulled || older.isEnded || ready.listedAt.Before(getLaterTime(newest.suppliedAt, newest.startedAt)) {
		return false
	}
	isBlocked := now.Sub(getLaterTime(newest.suppliedAt, newest.startedAt)) > 3*newest.getListingTimeout()
	return newest.isEnded && newest.floor > newest.getLastNumber() || (!newest.isLive(now) || isBlocked) && now.Sub(ready.readyAt) >= settleDelay
}

// resumeHistory makes resumed, a superseded history of owner, the newest, from the last segment of the present one.
func (a *Adapter) resumeHistory(owner *source, resumed *history, now time.Time) {
	// The first rendition that resumes sets the time for all, so that none begins with a gap.
	previous := resumed.run
	if previous.resumedFrom.IsZero() {
		previous.resumedFrom = resumed.findLastReady().listedAt
		for _, waiting := range slices.Backward(resumed.listEntriesBefore(resumed.getLastNumber())) {
			if !waiting.listedAt.Before(owner.getHistory().suppliedAt) {
				previous.resumedFrom = waiting.listedAt
			}
		}
	}
	for _, stale := range resumed.listEntriesBefore(resumed.getLastNumber()) {
		if previous.resumedFrom.Sub(stale.listedAt) > stale.duration/2 {
			a.skipEntries(owner, resumed, stale.number+1)
		}
	}
	isResumed := func(other *history) bool { return other == resumed }
	owner.superseded, owner.histories = slices.DeleteFunc(owner.superseded, isResumed), slices.DeleteFunc(owner.histories, isResumed)
	owner.supersedeHistory(resumed)
	resumed.isClosed, resumed.startedAt = false, now
	a.changeRun(resumed, nil)
	if resumed.multivariant != nil {
		a.replaceMultivariant(resumed.multivariant)
	}
}

// changeRun continues h in next, or in the run that assignRun gives it if next is nil.
func (a *Adapter) changeRun(h *history, next *run) {
	if h.run, h.anchor, h.hasChangedRun = next, nil, true; len(h.appended.bodies) > 0 {
		a.output.ReportProblem("%s ends after %d parts: another encoder took the stream within it", h.appended.first.Label, len(h.appended.bodies))
		h.raiseFloor(h.floor + 1)
	}
}

// discardSuperseded reports and drops the segments of older, a history of owner that is not published, which are too old for a
// resumption. isFinal drops all.
func (a *Adapter) discardSuperseded(owner *source, older *history, isFinal bool, now time.Time) {
	for _, waiting := range older.listEntriesBefore(older.getLastNumber() + 1) {
		if isFinal || waiting.number+maxRetainedCount <= older.getLastNumber() || now.Sub(waiting.listedAt) > 2*older.getListingTimeout() {
			a.skipEntries(owner, older, waiting.number+1)
		}
	}
}

// findFinalEntry returns the next entry that closed, a superseded history, appends, or nil. Its segments end where the next run
// begins, or with the last that another rendition of its run has appended.
func (a *Adapter) findFinalEntry(closed *history) *entry {
	next := closed.findFirstReady()
	if next == nil || closed.run.successor == nil || !next.listedAt.After(closed.run.successor.startedAt.Add(settleDelay)) {
		return next
	} else if appended := a.findAppendedSibling(closed, next.number); appended != nil && next.listedAt.Sub(appended.listedAt) < appended.duration {
		return next
	}
	return nil
}

// awaitsFinalEntry reports whether findFinalEntry may still have a result for closed.
func (a *Adapter) awaitsFinalEntry(closed *history, now time.Time) bool {
	if a.isDraining || closed.findFirstReady() != nil {
		return false
	}
	if first := closed.findEntry(closed.floor); first != nil && first.isSettling {
		return true
	}
	if next := closed.run.successor; next != nil && closed.anchor != nil && closed.isLive(now) && now.Sub(next.startedAt) < settleDelay {
		return true
	}
	appended := a.findAppendedSibling(closed, closed.floor)
	return appended != nil && closed.anchor != nil && !closed.isEnded && now.Sub(appended.listedAt) < appended.duration/2
}

// findAppendedSibling returns the entry number of another history in the run of h if it is the last that was appended there, or nil.
func (a *Adapter) findAppendedSibling(h *history, number uint64) *entry {
	for _, other := range a.sources {
		for _, sibling := range other.listHistories() {
			if sibling != h && sibling.run == h.run && sibling.anchor != nil && sibling.anchor.Number == number {
				return sibling.findEntry(number)
			}
		}
	}
	return nil
}
