package hlspush

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/sequencer"
)

// discoveryDelay is how long the first segments wait for a multivariant playlist, which ffmpeg sends after them,
// or otherwise for further renditions.
const discoveryDelay = 500 * time.Millisecond

// run is one encoder process. The first source that restarts starts the next run, and the others join it.
type run struct {
	output    *sequencer.Run
	startedAt time.Time
	// arrivedAt is startedAt without the time that its first listing waited in the listen backlog.
	arrivedAt time.Time
	hasMedia  bool
	// restartedAt is the estimated start of an encoder process that replaced another, or zero.
	restartedAt time.Time
	// resumedFrom is the listing time of the segment with which it has resumed after being superseded, or zero.
	resumedFrom time.Time
	// successor is the next run, or nil.
	successor *run
	// isReplaced is true once a source under another path has taken the name of one of its renditions.
	isReplaced bool
	// restartTime is the media time at which the source that started the next run left this one.
	restartTime time.Duration
	// firstTime is the media time of the first appended segment.
	firstTime time.Duration
	// firstSequence is the encoder's discontinuity sequence number of that segment if a listed discontinuity precedes it, or 0.
	firstSequence uint64
	// savedTime is the media time at which the anchors were last persisted.
	savedTime time.Duration
	// snapshotOffset converts the media times of the restored snapshot into those of this run. It is nil until known.
	snapshotOffset *time.Duration
}

// hasJoinedLate reports whether h began well after its run, so that it may be the first sign of the next one.
func (h *history) hasJoinedLate() bool {
	return h.startedAt.Sub(h.run.startedAt) > settleDelay || h.firstListing.getArrivalTime().Sub(h.run.arrivedAt) > settleDelay && h.listsRunStart()
}

// assignRun gives started, a history of owner, its run, unless it has one.
func (a *Adapter) assignRun(owner *source, started *history) {
	if started.run != nil {
		return
	}
	if index := slices.Index(owner.histories, started); index > 0 && started.restart.run == nil {
		started.restart.run = owner.histories[index-1].run // Both began since the last call.
	}
	switch {
	case a.newestRun == nil:
		a.startRun(started, len(started.entries) > 1)
		a.dateFirstRun(owner, started)
		started.dateRun(started.run)
	case started.restart != nil && started.restart.run == a.newestRun && !(started.isWithheld && a.isDisplaced(owner.path)) && !started.refutesReassignment():
		previous := a.newestRun
		previous.restartTime = started.restart.endTime
		a.startRun(started, false)
		started.dateRun(started.run)
		started.run.restartedAt = estimateEncoderStart(started.firstListing, 0)
	default:
		started.run = a.newestRun
	}
}

// refutesReassignment reports whether h, which follows a restart, began too soon after the run of its predecessor to be
// from a later process. The predecessor then belonged to the run before.
func (h *history) refutesReassignment() bool {
	return h.restart.wasReassigned && h.firstListing.getArrivalTime().Sub(h.restart.run.arrivedAt) < h.entries[0].duration*3/4
}

// startRun starts a run with first, and with the histories that began at about the same time or after the previous run's last listing.
func (a *Adapter) startRun(first *history, isResumed bool) {
	cutoff := first.startedAt
	if stoppedAt := a.findRunListingTime(); !stoppedAt.IsZero() && stoppedAt.Before(cutoff) {
		cutoff = stoppedAt
	}
	first.run = &run{output: a.output.StartRun(isResumed, first.startedAt), startedAt: first.startedAt, arrivedAt: first.firstListing.getArrivalTime()}
	if a.newestRun != nil {
		a.newestRun.successor = first.run
	}
	a.newestRun = first.run
	for _, owner := range a.sources {
		other := owner.getHistory()
		isUnanchored := other != nil && other.run != nil && other.anchor == nil
		if isUnanchored && other.hasJoinedLate() && cutoff.Sub(other.startedAt) <= settleDelay {
			other.run, other.isReassigned = a.newestRun, true
		}
	}
}

// findRunListingTime returns when the last listing with a new segment arrived for a source that has supplied the newest run, or the zero time.
func (a *Adapter) findRunListingTime() (listedAt time.Time) {
	for _, owner := range a.sources {
		for _, listed := range slices.Concat(owner.superseded, owner.histories) {
			if listed.run == a.newestRun && listed.anchor != nil {
				listedAt = getLaterTime(listedAt, listed.getLastEntry().arrivedAt)
			}
		}
	}
	return listedAt
}

// identifyHistory decides the run and the rendition name of current before its first segment, and reports whether
// both are final.
func (a *Adapter) identifyHistory(owner *source, current *history, now time.Time) bool {
	awaitsRestart := current.hasJoinedLate() && (now.Sub(current.startedAt) < settleDelay || slices.ContainsFunc(a.listSources(), func(other *source) bool {
		return other.defersRestart(current.startedAt, &a.files)
	}))
	awaitsMultivariant := !a.uploaded.lists(owner.path) && a.adopted == nil && now.Sub(a.firstListedAt) < discoveryDelay
	awaitsBacklog := a.IsReadingBacklog(now) // A takeover must see all of it to find where to continue.
	if (awaitsRestart || awaitsMultivariant || awaitsBacklog || a.awaitsEarlierBacklog(current, now)) && !a.isDraining && !current.isFull() {
		return false
	}
	if a.assignNames(now); a.names[owner.path] == "" {
		return false
	}
	_, isKnown := a.restored.ListedCounts[owner.path]
	isNewPlaylist := !isKnown && !current.isEnded
	isNewProcess := current.restart == nil && (len(current.firstListing.entries) == 1 || isNewPlaylist && current.listsRunStart()) ||
		current.restart != nil && !current.hasChangedRun
	isLateInNewestRun := current.run == a.newestRun && current.hasJoinedLate()
	if !isNewProcess || !isLateInNewestRun || owner.isSubtitles || a.completesFirstRound(owner, current) {
		return true
	}
	hasStopped := a.hasRunStopped(owner, now)
	if listedAt := a.findRunListingTime(); !hasStopped && current.mayFollowRun(listedAt) && !a.isDeclaredByRun(owner.path) {
		var paths []string
		for _, other := range a.listAnchoredSources(a.newestRun) {
			paths = append(paths, other.path)
		}
		// Only the next segment of the run shows that current is an added rendition.
		if hasStopped = now.Sub(listedAt) >= a.findListingTimeout(paths, listedAt); !hasStopped && !a.isDraining && !current.isFull() {
			return false
		}
	}
	if hasStopped {
		a.startRun(current, false) // The encoder restarted with other playlist names than the newest run's.
	}
	return true
}

// completesFirstRound reports whether current is the first history of a rendition that the newest run has declared, and no source of that
// run is over one segment ahead. Their silence then shows only that the encoder waits for this upload, and not that it has restarted.
func (a *Adapter) completesFirstRound(owner *source, current *history) bool {
	others := a.listAnchoredSources(a.newestRun)
	isAlignable := current.startedAt.Sub(a.newestRun.startedAt) < maxArrivalError // See findSiblingStart.
	return current.restart == nil && isAlignable && len(others) > 0 && !slices.ContainsFunc(others, func(other *source) bool {
		sibling := other.getHistory()
		mayHaveRestarted := a.multivariantResentAt.After(other.listedAt)
		return mayHaveRestarted || other.isEnded() || !sibling.multivariant.lists(owner.path) || !sibling.listsRunStart() ||
			sibling.getLastNumber() > current.getLastNumber()+1 || sibling.getLastNumber() < current.firstListing.getFirstNumber() // A restart may continue the numbers.
	})
}

// awaitsEarlierBacklog reports whether current began late in a backlog, of which another source has yet to append older segments.
func (a *Adapter) awaitsEarlierBacklog(current *history, now time.Time) bool {
	first := current.firstListing
	isInBacklog := first.readDelay > 0 && now.Sub(a.dequeuedAt) < computeListingTimeout(a.getTargetDuration())
	return isInBacklog && current.hasJoinedLate() && slices.ContainsFunc(a.listSources(), func(other *source) bool {
		return other.hasReady() && first.getArrivalTime().Sub(other.getHistory().getLastEntry().arrivedAt) > settleDelay
	})
}

// isDeclaredByRun reports whether the multivariant playlist of a process of the newest run lists the media playlist path.
func (a *Adapter) isDeclaredByRun(path string) bool {
	return slices.ContainsFunc(a.listAnchoredSources(a.newestRun), func(other *source) bool {
		anchored := other.getHistory()
		return anchored.multivariant.lists(path) && !a.multivariantResentAt.After(anchored.startedAt.Add(anchored.getListingTimeout()))
	})
}

// mayFollowRun reports whether the process of h may have started after listedAt, the last listing of the newest run.
func (h *history) mayFollowRun(listedAt time.Time) bool {
	return !listedAt.IsZero() && h.firstListing.getArrivalTime().Sub(listedAt) > h.entries[0].duration*3/4
}

// defersRestart reports whether s has a listing from about listedAt that only comparison.mayBeOvertaken keeps from starting a run.
func (s *source) defersRestart(listedAt time.Time, files *fileStore) bool {
	return s.candidate != nil && s.candidate.receivedAt.Sub(listedAt).Abs() <= settleDelay && compareListing(s.getHistory(), s.candidate, files).isRestart()
}

// hasRunStopped reports whether no source that has supplied the newest run continues beside added.
func (a *Adapter) hasRunStopped(added *source, now time.Time) bool {
	return a.newestRun.isReplaced || a.newestRun.hasMedia && !slices.ContainsFunc(a.listAnchoredSources(a.newestRun), func(other *source) bool {
		return a.isLive(other, now) && (a.uploaded.lists(other.path) || !a.uploaded.lists(added.path))
	})
}

// hasOutlivedRun reports whether next, an entry of current, was produced after another source had restarted. Each
// rendition then has its own encoder process, and current must join the newest run to share its discontinuity.
func (a *Adapter) hasOutlivedRun(current *history, next *entry) bool {
	delay := next.listedAt.Sub(a.newestRun.startedAt)
	if current.run == a.newestRun || current.isClosed || delay <= settleDelay {
		return false
	}
	return current.anchor == nil || delay > maxArrivalError || current.getStart(next.number) >= current.run.restartTime+next.duration*3/4
}

// dateRun gives started the age of the encoder process of h, so that an operator's end applies to it however often it resumes.
func (h *history) dateRun(started *run) {
	started.output.StartedAt, started.output.IsContinuation = h.encoderStartedAt, h.isContinuation
}
