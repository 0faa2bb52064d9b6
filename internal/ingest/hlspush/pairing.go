package hlspush

import (
	"cmp"
	"errors"
	"hash/crc32"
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
		if pending.state != statePending || pending.isGap {
			continue
		}
		a.pairEntry(owner, current, pending, now)
		if pending.state == statePending && !errors.Is(pending.resourceError, errReplaced) && now.Sub(pending.listedAt) > 2*a.getReorderTimeout() {
			a.reportPending(owner, current, pending)
		}
	}
}

// findBody returns the file that pending lists, or nil if none can be used yet.
func (a *Adapter) findBody(current *history, pending *entry, now time.Time) *file {
	path := a.files.resolvePath(pending.paths)
	body := a.files.files[path]
	pending.isSettling = false
	joined, partBodies, partTimeout := a.joinParts(current, pending, now)
	if pending.partBodies = partBodies; joined != nil {
		body = joined
	} else if now.Sub(pending.listedAt) < partTimeout {
		pending.isSettling = true
		return nil
	} else if a.files.isUploading(path, cmp.Or(body, &file{}).order, math.MaxUint64) {
		return nil
	}
	if pending.isRepetition = false; body == nil {
		if shared := a.findSharedBody(current, pending, path); shared != nil {
			return shared
		}
		body = a.findRepeatedBody(current, pending, path, now)
		pending.isRepetition = body != nil
		return body
	}
	delay, isUsable := a.computePairingDelay(current, pending, body)
	if a.hasNewSection(current, pending) {
		// Two encoders that number their segments by the clock may send one name at once.
		isUsable = isUsable && body.measureReplacementInterval() >= pending.duration/2 && !a.sources[current.path].isListedByAnotherProcess(pending, current)
		if len(current.process.files) > 0 || current.restart != nil && pending.number >= current.restart.lastNumber {
			delay = max(delay, settleDelay)
		}
	}
	pending.isSettling = now.Sub(getLaterTime(pending.listedAt, body.completedAt)) < delay && !a.isDraining
	if pending.isSettling || !isUsable && !pending.isListedTwice {
		return nil
	}
	return body
}

func (a *Adapter) pairEntry(owner *source, current *history, pending *entry, now time.Time) {
	if body := a.findBody(current, pending, now); body != nil {
		a.pairBody(owner, current, pending, body, now)
	}
}

// pairSupersededEntries pairs the entries of closed histories that were waiting to see whether another process had replaced
// their initialization section. One has appeared, so they get their own.
func (a *Adapter) pairSupersededEntries(owner *source, now time.Time) {
	for _, closed := range owner.histories[:len(owner.histories)-1] {
		for _, pending := range closed.listEntriesBefore(closed.getLastNumber() + 1) {
			if pending.state == statePending && (pending.wasHeld || pending.isSettling && a.hasNewSection(closed, pending)) && pending.waitingBody == nil && !pending.isGap {
				a.pairHeldEntry(owner, closed, pending, now)
			}
			isWaiting := errors.Is(pending.resourceError, errReplaced) || errors.Is(pending.resourceError, errUploading)
			// With numbers from the clock, the body may be the first of the new process.
			if pending.state != statePending || !isWaiting || pending.awaitedKeys != nil || owner.hasProcessThatStartsWith(pending, closed) {
				continue
			}
			body, section := pending.waitingBody, a.files.files[a.files.resolvePath(pending.initPaths)]
			if stored := a.files.files[body.path]; section != nil && section.order < max(body.order, pending.listedOrder) && (stored == nil || stored.checksum == body.checksum) {
				a.pairBody(owner, closed, pending, body, now)
			}
		}
	}
}

// hasProcessThatStartsWith reports whether a process that began after that of listing has listed the path of pending first.
func (s *source) hasProcessThatStartsWith(pending *entry, listing *history) bool {
	return slices.ContainsFunc(slices.Concat(s.superseded, s.histories), func(other *history) bool {
		first := other.process.first
		return first.firstOrder > listing.process.first.firstOrder && first.firstListing.entries[0].getPath() == pending.getPath()
	})
}

// pairHeldEntry pairs pending, whose wait the start of another process has ended, with the body that came with its listing.
func (a *Adapter) pairHeldEntry(owner *source, closed *history, pending *entry, now time.Time) {
	body := a.findBody(closed, pending, now.Add(settleDelay)) // No further upload can be awaited.
	if body != nil && body.replacedAt.IsZero() && body.startedAt.Sub(pending.listedAt) < settleDelay && !owner.hasProcessThatStartsWith(pending, closed) {
		a.pairBody(owner, closed, pending, body, now)
	}
}

func (a *Adapter) pairBody(owner *source, current *history, pending *entry, body *file, now time.Time) {
	if !owner.isVerified {
		a.verifyRestoredFiles(owner, pending, body)
		a.adoptUnusedFiles(owner, pending, now)
	}
	var resources entryResources
	if resources, pending.resourceError = a.collectResources(current, pending, body, now); pending.resourceError != nil {
		if pending.waitingBody == nil || pending.waitingBody.checksum != body.checksum {
			pending.isReported = false // An earlier report did not concern body.
		}
		body.needsNoReport, pending.waitingBody = body.needsNoReport || pending.isReported, body
		return
	}
	if pending.partBodies == nil {
		pending.partBodies = a.splitSegment(current, pending, body.data, now)
	}
	if len(pending.partBodies) > 0 {
		pending.firstPartChecksum = crc32.ChecksumIEEE(pending.partBodies[0])
	}
	a.discardDuplicates(current, pending, now)
	a.keepPairedBody(current, pending, body)
	current.process.fragmentOffset.record(pending.number, body.data)
	if newest := current.findLastReady(); newest != nil && newest.number > pending.number {
		current.reorderedAt = now
	}
	pending.state, pending.isPaired, pending.readyAt, pending.bodyOrder = stateReady, true, now, body.order
	pending.body, pending.checksum, pending.uploadedAt, pending.resources = body.data, body.checksum, body.getArrivalTime(), resources
	a.measureSource(owner, pending)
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
	if previous := current.findEntry(pending.number - 1); current.process.hasReturned && previous != nil && body.replacedAt.After(previous.listedAt) && body.order > pending.listedOrder {
		return 0, false // Each of two encoders has sent a body for the entry.
	}
	followsRunStart := current.hasJoinedLate() && body.startedAt.After(current.run.startedAt)
	if current.restart == nil || body.order > current.firstOrder || followsRunStart {
		isSecondUpload := !body.replacedAt.IsZero() || a.files.isUploading(body.path, 0, body.order)
		if isSecondUpload && body.order > current.lastOrder && pending.number < current.getLastNumber() {
			return settleDelay, true // The names may have wrapped, which the next listing would show.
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

// hasNewSection reports whether another process has used or sent other bytes for the initialization section of pending,
// and its current bytes first arrived at most two segments before pending.
func (a *Adapter) hasNewSection(current *history, pending *entry) bool {
	section := a.files.files[a.files.resolvePath(pending.initPaths)]
	if section == nil || pending.discontinuity || pending.arrivedAt.Sub(section.changedAt.Add(-section.queueDelay)) > 2*pending.duration {
		return false
	}
	return slices.ContainsFunc(append(slices.Clip(a.sources[current.path].superseded), current), func(other *history) bool {
		used := other.process.files[section.path].file
		return used != nil && used.checksum != section.checksum
	})
}

// isListedByAnotherProcess reports whether a process other than that of current listed the path of pending at about the same time.
func (s *source) isListedByAnotherProcess(pending *entry, current *history) bool {
	return slices.ContainsFunc(slices.Concat(s.superseded, s.histories), func(other *history) bool {
		listed := other.findEntry(pending.number)
		return other.process != current.process && listed != nil && listed.getPath() == pending.getPath() && listed.arrivedAt.Sub(pending.arrivedAt).Abs() < settleDelay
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
	case pending.isReported, pending.isGap:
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
	if bitrate := int(8 * float64(len(paired.body)) / max(paired.duration.Seconds(), 0.1)); bitrate > owner.peakBitrate {
		owner.peakBitrate = bitrate + bitrate/10 // The margin avoids a new playlist for each small increase.
		a.multivariant = nil
	}
}
