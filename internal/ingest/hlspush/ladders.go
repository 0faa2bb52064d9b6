package hlspush

import (
	"slices"
	"time"
)

// Runs with different playlist names share no source, so their multivariant playlists tell them apart. As with equal names, the
// newer is published, and the older resumes if the newer stops first.

// isDisplaced reports whether only the multivariant playlist of an earlier run lists the media playlist path.
func (a *Adapter) isDisplaced(path string) bool {
	return a.displaced.lists(path) && !a.uploaded.lists(path)
}

// receiveMultivariant applies a multivariant playlist that an encoder has uploaded, unless a superseded run has resent it.
func (a *Adapter) receiveMultivariant(received *uploadedMultivariant, now time.Time) {
	if a.uploaded != nil {
		a.multivariantResentAt = now
	}
	for _, owner := range a.sources {
		for _, older := range owner.listHistories() {
			isSuperseded := older.isClosed && older.overlaps(owner.getHistory(), now) || older.isWithheld && older.isLive(now)
			if isSuperseded && older.multivariant.equals(received) {
				return
			}
		}
	}
	a.replaceMultivariant(received)
}

func (a *Adapter) replaceMultivariant(next *uploadedMultivariant) {
	if slices.ContainsFunc(a.uploaded.listPaths(), func(path string) bool { return !next.lists(path) }) {
		a.displaced = a.uploaded
	}
	a.setUploadedMultivariant(next)
}

// withholdDisplacedMedia reports whether current, a history of owner, is of a displaced ladder whose successor has begun.
// It lets current join the newest run once its ladder has returned.
func (a *Adapter) withholdDisplacedMedia(owner *source, current *history, now time.Time) bool {
	if !a.isDisplaced(owner.path) && !current.isClosed {
		if current.isWithheld {
			current.isWithheld = false
			a.changeRun(current, a.newestRun)
		}
		return false
	}
	next := current.findFirstReady()
	hasReturnedLate := current.anchor == nil && a.hasLiveLadder(a.uploaded, now) && next != nil && next.listedAt.After(a.newestRun.startedAt)
	isOutsideRun := next != nil && a.findFinalEntry(current) == nil || hasReturnedLate
	if !current.isWithheld && !(a.isDisplaced(owner.path) && isOutsideRun) {
		return false
	}
	current.isWithheld, current.multivariant = true, a.displaced
	a.discardSuperseded(owner, current, current.isClosed || a.isDraining, now)
	return !current.isClosed
}

// hasLiveLadder reports whether a run is live in one of the media playlists of ladder, other than one of subtitles, whose
// segments may be much longer.
func (a *Adapter) hasLiveLadder(ladder *uploadedMultivariant, now time.Time) bool {
	return slices.ContainsFunc(ladder.listPaths(), func(path string) bool {
		owner := a.sources[path]
		return owner != nil && owner.getHistory() != nil && !owner.isSubtitles && owner.getHistory().isLive(now)
	})
}

// resumeDisplacedLadder returns to the displaced ladder if it has outlived its successor.
func (a *Adapter) resumeDisplacedLadder(sources []*source, now time.Time) {
	index := slices.IndexFunc(sources, func(owner *source) bool {
		if !a.isDisplaced(owner.path) || owner.getHistory() == nil || !owner.getHistory().isWithheld || owner.isEnded() {
			return false
		}
		ready := owner.getHistory().findLastReady()
		return ready != nil && now.Sub(ready.readyAt) >= settleDelay && ready.listedAt.After(a.findRunListingTime())
	})
	if index < 0 || a.hasLiveLadder(a.uploaded, now) || slices.ContainsFunc(a.displaced.paths, a.uploaded.lists) {
		return // With a shared source, resumeHistory returns to the ladder.
	}
	resumed := sources[index].getHistory()
	a.replaceMultivariant(a.displaced)
	resumed.startedAt = now
	a.startRun(resumed, false)
	resumed.dateRun(resumed.run)
}

// findListingTimeout returns the time after listedAt, the newest listing of the media playlists paths, within which their
// encoder lists again. The shortest segments decide, so that long ones of subtitles or thumbnails do not hide that it has stopped.
func (a *Adapter) findListingTimeout(paths []string, listedAt time.Time) time.Duration {
	timeout := computeListingTimeout(a.getTargetDuration())
	for _, path := range paths {
		if owner := a.sources[path]; owner != nil && owner.hasPaired && !owner.isSubtitles && !owner.isEnded() {
			if own := computeListingTimeout(owner.targetDuration); listedAt.Sub(owner.listedAt) < own {
				timeout = min(timeout, own)
			}
		}
	}
	return timeout
}
