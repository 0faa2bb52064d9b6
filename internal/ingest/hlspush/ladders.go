package hlspush

import (
	"cmp"
	"slices"
	"time"
)

// Two encoders with different playlist names share no source, and differ in their multivariant playlists. As with equal
// names, one keeps the stream while it is live, and the other takes over when it stops.

// standbyLadder is a multivariant playlist that shares no media playlist with Adapter.uploaded.
type standbyLadder struct {
	uploaded *uploadedMultivariant
	// replacedAt is when it ceased to be Adapter.uploaded, or zero. What it listed until then is still appended.
	replacedAt time.Time
	// listedAt is the time of the newest listing of its sources, or zero.
	listedAt time.Time
	// hasLostMedia is true once a segment was discarded, or once it has been replaced.
	hasLostMedia, isReported bool
}

// isStandby reports whether the media playlist path belongs to the standby ladder.
func (a *Adapter) isStandby(path string) bool {
	return a.standby != nil && a.standby.uploaded.lists(path) && !a.uploaded.lists(path)
}

// receiveMultivariant applies a multivariant playlist that an encoder has uploaded.
func (a *Adapter) receiveMultivariant(received *uploadedMultivariant, now time.Time) {
	if a.uploaded == nil || slices.ContainsFunc(received.paths, a.uploaded.lists) {
		if slices.ContainsFunc(received.paths, a.isStandby) {
			a.standby = nil
		}
		a.replaceMultivariant(received, now)
		return
	}
	if !slices.ContainsFunc(received.paths, a.isStandby) {
		a.standby = &standbyLadder{}
	}
	a.standby.uploaded = received
	a.files.revision++
	if !a.isLadderLive(now) {
		a.switchLadder(now)
	}
}

// findLadderListingTime returns when a source of Adapter.uploaded that has not ended last listed a new segment, or the zero time.
func (a *Adapter) findLadderListingTime() (listedAt time.Time) {
	for _, path := range a.uploaded.listPaths() {
		if owner := a.sources[path]; owner != nil && owner.getHistory() != nil && !owner.isEnded() {
			listedAt = getLaterTime(listedAt, owner.getHistory().getLastEntry().listedAt)
		}
	}
	return listedAt
}

// isLadderLive reports whether no source of Adapter.uploaded is overdue that was on time at the ladder's last listing.
func (a *Adapter) isLadderLive(now time.Time) bool {
	listedAt := a.findLadderListingTime()
	timeout := a.findListingTimeout(a.uploaded.listPaths(), listedAt)
	if a.restoredStandby.equals(a.standby.uploaded) {
		listedAt = getLaterTime(listedAt, cmp.Or(a.firstListedAt, now)) // Either encoder may reach a restarted publisher first.
	}
	return now.Sub(listedAt) < timeout
}

// findListingTimeout returns the time after listedAt, the newest listing of the media playlists paths, within which their
// encoder lists again. The shortest segments decide, so that long ones of subtitles or thumbnails do not hide that it has stopped.
func (a *Adapter) findListingTimeout(paths []string, listedAt time.Time) time.Duration {
	timeout := a.getOverlapTimeout()
	for _, path := range paths {
		if owner := a.sources[path]; owner != nil && owner.hasPaired && !owner.isSubtitles && !owner.isEnded() {
			if own := computeListingTimeout(owner.targetDuration); listedAt.Sub(owner.listedAt) < own {
				timeout = min(timeout, own)
			}
		}
	}
	return timeout
}

// selectLadder lets the standby ladder take over if it has a new segment, and the other encoder has stopped or its
// media is discarded by an operator's end that precedes the standby's start.
func (a *Adapter) selectLadder(now time.Time) {
	if a.standby == nil {
		return
	}
	for _, owner := range a.listSources() {
		if current := owner.getHistory(); a.isStandby(owner.path) && current != nil && current.getLastEntry().listedAt.After(a.standby.replacedAt) {
			a.standby.listedAt = getLaterTime(a.standby.listedAt, owner.listedAt)
			if current.floor <= current.getLastNumber() && (a.followsEnd(current.process, a.newestRun) || !a.isLadderLive(now)) {
				a.switchLadder(now)
				return
			}
		}
	}
	if activeAt := getLaterTime(a.standby.listedAt, a.standby.replacedAt); !activeAt.IsZero() && now.Sub(activeAt) > maxSegmentDuration {
		a.standby = nil
	}
}

// switchLadder exchanges Adapter.uploaded and the standby ladder.
func (a *Adapter) switchLadder(now time.Time) {
	selected := a.standby
	if a.standby = nil; !a.findLadderListingTime().IsZero() {
		a.standby = &standbyLadder{uploaded: a.uploaded, replacedAt: now, hasLostMedia: true}
	}
	a.setUploadedMultivariant(selected.uploaded)
	a.unassigned = unassignedMultivariant{uploaded: selected.uploaded, receivedAt: now}
	var started *run
	for _, owner := range a.listSources() {
		if current := owner.getHistory(); selected.hasLostMedia && current != nil && selected.uploaded.lists(owner.path) && !a.isSilent(owner, now) {
			if started == nil {
				a.startRun(current, false)
				started, current.run.startedAt, current.run.arrivedAt = current.run, now, now
				current.process.dateRun(started)
			}
			current.run, current.anchor, current.hasChangedRun = started, nil, current.floor > 0
		}
	}
}

// withholdStandbyMedia reports whether the next segment of current, a history of owner, belongs to the standby ladder. It
// discards the segments after which the other encoder has continued.
func (a *Adapter) withholdStandbyMedia(owner *source, current *history, now time.Time) bool {
	if !a.isStandby(owner.path) {
		if a.isOnlyInRejectedLadder(owner.path, now) {
			current.raiseFloor(current.getLastNumber() + 1)
		}
		return false
	}
	if next := current.findFirstReady(); next != nil && !next.listedAt.After(a.standby.replacedAt) {
		return false
	}
	cutoff := a.findLadderListingTime().Add(-settleDelay)
	for _, waiting := range current.listEntriesBefore(current.getLastNumber() + 1) {
		if !waiting.listedAt.Before(cutoff) && !current.isClosed && !current.isFull() && !a.isDraining {
			break
		}
		current.raiseFloor(waiting.number + 1)
		if a.standby.hasLostMedia = true; !a.standby.isReported && waiting.listedAt.After(a.standby.replacedAt) {
			a.standby.isReported = true
			a.output.ReportProblem("two encoders upload different ladders, and the segments of the one with %s are not published; use a second publisher for a standby", owner.path)
		}
	}
	return !current.isClosed
}
