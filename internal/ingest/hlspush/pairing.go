package hlspush

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"
)

const (
	// settleDelay is how long pairing waits when a body may belong to another
	// encoder process, so that the upload which would show this can arrive.
	// Regular uploads never wait.
	settleDelay = 200 * time.Millisecond
	// maxIrregularCount is the number of consecutive early or late bodies after
	// which that timing counts as normal for the encoder, and does not wait either.
	maxIrregularCount = 3
)

// pairEntries pairs every pending entry of current whose body and resources have arrived.
func (a *Adapter) pairEntries(owner *source, current *history, now time.Time) {
	for _, pending := range current.listEntriesBefore(current.getLastNumber() + 1) {
		if pending.state != statePending || pending.isGap || current.isPulled {
			continue
		}
		body := a.findBody(owner, current, pending, now)
		if body != nil && !pending.isRepetition && current.isBrokenBy(&pending.listedEntry, 0, body) {
			if a.isBreakConfirmed(current, pending, body, now) && pending.number > current.clock.number {
				owner.splitHistory(current, pending)
				return
			}
			body = nil
		}
		if body != nil {
			a.pairBody(owner, current, pending, body, now)
		}
		if pending.state == statePending && !errors.Is(pending.resourceError, errReplaced) && now.Sub(pending.listedAt) > 2*a.getReorderTimeout() {
			a.reportPending(owner, current, pending)
		}
	}
}

// findBody returns the file that pending lists, or nil if none can be used yet.
func (a *Adapter) findBody(owner *source, current *history, pending *entry, now time.Time) *file {
	path := a.files.resolvePath(pending.paths)
	body := a.files.files[path]
	pending.isSettling = false
	joined, partBodies, partTimeout := a.joinParts(current, pending, now)
	if pending.PartBodies = partBodies; joined != nil {
		body = joined
	} else if now.Sub(pending.listedAt) < partTimeout {
		pending.isSettling = true
		return nil
	} else if a.files.isUploading(path, cmp.Or(body, &file{}).order, math.MaxUint64) {
		return nil
	}
	if earlier := a.files.paired.find(path); joined == nil && body != nil && earlier != nil && earlier.checksum == body.checksum &&
		current.listsPathBefore(pending) && body.startedAt.Before(current.entries[max(0, current.countEntriesBefore(pending)-1)].listedAt) {
		body = nil // It repeats the upload of the previous cycle of names.
	}
	if pending.isRepetition = false; body == nil {
		if shared := a.findSharedBody(current, pending, path); shared != nil {
			return shared
		}
		body = a.findRepeatedBody(current, pending, path, now)
		pending.isRepetition = body != nil
		return body
	}
	if body = a.attributeBody(owner, current, pending, body.listVersions(), now); body == nil {
		return nil
	}
	delay, isUsable := a.computePairingDelay(current, pending, body)
	if current.isClosed {
		isUsable = isUsable && !isLateBody(pending, body) && !isEarlyBody(pending, body)
	}
	isOnTime := !isEarlyBody(pending, body) && !isLateBody(pending, body)
	if current.clock.isConfirmed && current.compareTimestamp(&pending.listedEntry, 0, body) == continuityKept && isOnTime {
		delay = 0
	}
	pending.isSettling = now.Sub(getLaterTime(pending.listedAt, body.completedAt)) < delay && !a.isDraining
	if pending.isSettling || !isUsable && !pending.isListedTwice {
		return nil
	}
	return body
}

func (a *Adapter) pairBody(owner *source, current *history, pending *entry, body *file, now time.Time) {
	if !owner.isVerified {
		a.verifyRestoredFiles(owner, pending, body)
		a.adoptUnusedFiles(owner.encoderStartedAt, pending, now)
	} else if current.runID != "" && len(current.files) == 0 {
		a.adoptUnusedFiles(current.estimateStart(pending, body), pending, now) // No other run has these paths.
	}
	var bound Segment
	bound, pending.resourceError = a.bindResources(current, pending, body, now)
	sectionPath := a.files.resolvePath(pending.initPaths)
	if current.updateClock(pending, body, cmp.Or(current.files[sectionPath], a.files.files[sectionPath])); pending.resourceError != nil {
		if pending.waitingBody == nil || pending.waitingBody.checksum != body.checksum {
			pending.isReported = false // An earlier report did not concern body.
		}
		body.needsNoReport, pending.waitingBody = body.needsNoReport || pending.isReported, body
		return
	}
	if pending.PartBodies == nil {
		pending.PartBodies = a.splitSegment(current, pending, body.data, now)
	}
	bound.Run, bound.Number, bound.Body, bound.PartBodies = current.runID, pending.number, body.data, pending.PartBodies
	isWhole := a.files.files[body.path] != nil
	a.keepPairedBody(current, pending, body)
	a.discardDuplicates(current, pending, isWhole, now)
	a.acceptSegment(owner, current, pending, bound, body, now)
	if pending.isRepetition {
		pending.uploadedAt = pending.listedAt
		return
	}
	if current.irregularCount++; !isEarlyBody(pending, body) && !isLateBody(pending, body) {
		current.irregularCount = 0
	}
	if current.firstBodyOrder == 0 {
		current.firstBodyOrder, current.firstBodyAt = body.order, body.startedAt
	}
}

// computePairingDelay decides whether body can be the segment that pending
// lists, and how long to wait first for an upload that contradicts it.
func (a *Adapter) computePairingDelay(current *history, pending *entry, body *file) (delay time.Duration, isUsable bool) {
	if current.restart == nil && pending.listedOrder != current.firstOrder && current.firstBodyAt.Sub(body.completedAt) > pending.duration*3/4 {
		return 0, false // An encoder process of which this publisher saw no listing sent it.
	}
	if pending.isChangedBy(body) {
		return 0, false
	}
	if body.isSuperseded() && isEarlyBody(pending, body) || current.isBodyOfLaterEntry(pending, body) || current.isBodyOfEarlierEntry(pending, body) {
		return 0, false
	}
	if isFromEarlierRun(a.newestRun, pending, body) || isFromLaterRun(current, pending, body) {
		return 0, false
	}
	followsRunStart := current.hasJoinedLate() && body.startedAt.After(current.run.startedAt)
	if current.restart == nil || body.order > current.firstOrder || followsRunStart {
		isSecondUpload := !body.replacedAt.IsZero() || a.files.isUploading(body.path, 0, body.order)
		if isSecondUpload && body.order > current.lastOrder && pending.number < current.getLastNumber() {
			return settleDelay, true // The names may have wrapped, which the next listing would show.
		}
		precedesListing := pending.listedAt.Sub(body.completedAt) > pending.followingDuration+settleDelay
		if current.listsPathBefore(pending) && precedesListing && current.irregularCount < maxIrregularCount {
			return settleDelay, true // It may be a late upload of the previous cycle of names.
		}
		if (isEarlyBody(pending, body) || isLateBody(pending, body)) && current.irregularCount < maxIrregularCount {
			return settleDelay, true
		}
		return 0, true
	}
	// The body precedes the first listing after a restart, so either process may have sent it.
	precedesFirstBody := current.firstBodyOrder == 0 || body.order < current.firstBodyOrder
	switch {
	case pending.listedOrder != current.firstOrder:
		isInFirstBurst := current.firstBodyOrder != 0 && current.firstBodyAt.Sub(body.startedAt) < settleDelay/2 &&
			body.order > current.restart.lastOrder && pending.number != current.restart.lastNumber+1
		if isEarlyBody(pending, body) {
			delay = settleDelay // Its own may still replace it.
		}
		return delay, !precedesFirstBody || isInFirstBurst
	case pending.number == current.restart.lastNumber+1 && isEarlyBody(pending, body):
		return 0, false // The old process sent it and died before it could list it.
	case body.order < current.restart.lastOrder && isEarlyBody(pending, body):
		return 0, false // The old process sent it, and the playlists that listed it were lost.
	case precedesFirstBody && current.firstBodyOrder != 0:
		return a.getReorderTimeout(), true
	}
	return settleDelay, true
}

// isChangedBy reports whether e has had its segment, and body has other bytes. An unpaired entry has had it if a body that
// arrived with its listing waits for a resource, and body arrived much later.
func (e *entry) isChangedBy(body *file) bool {
	if own := e.waitingBody; !e.isPaired && own != nil {
		return own.checksum != body.checksum && !isEarlyBody(e, own) && !isLateBody(e, own) && isLateBody(e, body)
	}
	return e.isPaired && body.checksum != e.checksum
}

// isBodyOfLaterEntry reports whether the encoder's names have wrapped, and body began when a later entry with the path of pending was due.
func (h *history) isBodyOfLaterEntry(pending *entry, body *file) bool {
	index, _ := h.search(pending.number)
	for later := index + 2; later < len(h.entries); later++ {
		if h.entries[later].getPath() == pending.getPath() {
			return body.order > h.entries[later-1].listedOrder
		}
	}
	return false
}

// isBodyOfEarlierEntry reports whether the encoder's names have wrapped, and an earlier entry with the path of pending waits for body.
func (h *history) isBodyOfEarlierEntry(pending *entry, body *file) bool {
	return slices.ContainsFunc(h.listEntriesBefore(pending.number), func(earlier *entry) bool {
		return earlier.state == statePending && earlier.isSettling && earlier.getPath() == pending.getPath() && !h.isBodyOfLaterEntry(earlier, body)
	})
}

// isFromEarlierRun reports whether body arrived too early for pending, and before the restart that another source has
// shown. The previous process sent it under the same name, and the playlist that listed it was lost.
func isFromEarlierRun(newest *run, pending *entry, body *file) bool {
	return pending.listedAt.Sub(newest.startedAt) > settleDelay && body.completedAt.Before(newest.restartedAt) && isEarlyBody(pending, body)
}

// isFromLaterRun reports whether pending was listed before another source restarted, and body began a whole segment
// duration after that. The new process has then reused the name of a segment that the old one did not deliver.
func isFromLaterRun(current *history, pending *entry, body *file) bool {
	if current.run == nil || current.run.successor == nil {
		return false
	}
	restartedAt := current.run.successor.startedAt
	return pending.listedAt.Before(restartedAt) && body.startedAt.Sub(restartedAt) > pending.duration
}

// isEarlyBody reports whether body arrived most of a segment duration before a live encoder would send it.
func isEarlyBody(pending *entry, body *file) bool {
	return pending.listedAt.Sub(body.completedAt) > pending.followingDuration+pending.duration*3/4
}

// isLateBody reports whether body began most of a segment duration after its entry was listed.
func isLateBody(pending *entry, body *file) bool {
	return body.startedAt.Sub(pending.listedAt) > pending.duration*3/4
}

// reportPending reports, once, why pending is not paired.
func (a *Adapter) reportPending(owner *source, current *history, pending *entry) {
	switch {
	case pending.state == stateReady:
		a.output.ReportProblem("segment %s was not published: two encoders upload the stream, and the newer one is published; "+
			"stop one, or use a second publisher for a standby", pending.getPath())
	case pending.isReported, pending.isGap, current.isPulled:
	case pending.resourceError != nil:
		a.output.ReportProblem("segment %s cannot be published: %v", pending.getPath(), pending.resourceError)
	case current.restart == nil && pending.listedOrder == current.firstOrder:
		return // The first listing of a source may name segments from before this process started.
	default:
		a.output.ReportProblem("segment %d of %s did not arrive in time: %s is listed but was not uploaded", pending.number, owner.path, pending.getPath())
	}
	pending.isReported = true
}

// measureSource updates what a synthesised multivariant playlist says about owner.
func (a *Adapter) measureSource(owner *source, paired *entry) {
	if !owner.hasPaired {
		owner.hasPaired, a.multivariant = true, nil
	}
	owner.isSubtitles = IsSubtitleSegment(paired.getPath())
	// A short final segment is mostly container overhead, so it does not raise a known peak.
	if owner.peakBitrate > 0 && paired.duration < owner.targetDuration/4 {
		return
	}
	if bitrate := int(8 * float64(len(paired.Body)) / max(paired.duration.Seconds(), 0.1)); bitrate > owner.peakBitrate {
		owner.peakBitrate = bitrate + bitrate/10 // The margin avoids a new playlist for each small increase.
		a.multivariant = nil
	}
}

func (h *history) countEntriesBefore(pending *entry) int {
	index, _ := h.search(pending.number)
	return index
}

// listsPathBefore reports whether the encoder's names have wrapped, so that an earlier entry of h has the path of pending.
func (h *history) listsPathBefore(pending *entry) bool {
	return slices.ContainsFunc(h.entries[:h.countEntriesBefore(pending)], func(earlier *entry) bool { return earlier.getPath() == pending.getPath() })
}
