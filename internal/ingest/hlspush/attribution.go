package hlspush

import (
	"errors"
	"slices"
	"time"
)

// Two runs may upload under the same names at once. This file decides which of them sent a listing or a body. The evidence is,
// in this order: the run identifier, the contents of the playlists, the timestamps, and that a body arrives with its listing.
// See journal/design/ingest/run-model.md.

// conflictAdvice tells the operator how to end a conflict.
const conflictAdvice = "stop both and start one, or give each encoder process its own directory /ingest/STREAM/run=ID/"

var errUnattributable = errors.New("two encoders upload that name at once, and their initialization sections or keys differ; " + conflictAdvice)

// receiveListing applies received, and the listings before it, once the history of each is known.
func (s *source) receiveListing(received *listing, files *fileStore) {
	s.recordListing(received)
	s.unattributed = append(s.unattributed, received)
	s.attributeListings(files, received.receivedAt)
}

func (s *source) attributeListings(files *fileStore, now time.Time) {
	for ; len(s.unattributed) > 0; s.unattributed = s.unattributed[1:] {
		received := s.unattributed[0]
		mayWait := now.Sub(received.receivedAt) < settleDelay && len(s.unattributed) <= maxSupersededCount
		switch predecessor, isDecided := s.findPredecessor(received, files, mayWait); {
		case !isDecided && mayWait:
			return
		case predecessor != nil && isDecided:
			received.alternative = nil
			predecessor.merge(received)
		default:
			s.applyListing(received, files)
		}
	}
}

// findPredecessor returns the superseded history whose run sent received, or nil if that is the newest or a new run. isDecided is
// false while the body that would tell is missing. If nothing tells, it sets received.alternative.
func (s *source) findPredecessor(received *listing, files *fileStore, mayWait bool) (predecessor *history, isDecided bool) {
	current := s.getHistory()
	for _, candidate := range slices.Backward(s.superseded) {
		if candidate.runID != received.runID {
			continue
		} else if received.runID != current.runID {
			if len(received.entries) > 0 && !compareListing(candidate, received, files).isRestart() {
				return candidate, true
			}
			return nil, true
		}
		if len(received.entries) == 0 || candidate.isEnded {
			continue
		}
		if candidate.isRepeatedBy(received, files) && received.getLastNumber() > current.getLastNumber()+1 && current.isTooEarly(received) {
			return candidate, true
		}
		if sender, isDecided := current.compareClocks(candidate, received, files); sender == candidate || !isDecided && mayWait {
			return candidate, isDecided
		} else if sender == nil && candidate.isContinuedBy(received, files) && !s.hasUnclaimedSection(candidate, received, files) {
			if isSender, isDecided := current.yieldsListing(candidate, received, files); isSender || !isDecided {
				return candidate, isDecided
			}
		}
	}
	return nil, true
}

// isContinuedBy reports whether the run of h can have sent received as one of its next playlists.
func (h *history) isContinuedBy(received *listing, files *fileStore) bool {
	compared := compareListing(h, received, files)
	adds := h.isAdvancedBy(received) || received.isEnded && !compared.regresses
	keepsWindow := received.getFirstNumber() >= h.lastListing.getFirstNumber() && len(received.entries) >= min(h.listedCount, max(h.listedCount-1, 2))
	isPossible := received.getLastNumber() <= h.getLastNumber()+1 || !h.isTooEarly(received) && len(received.entries) > 1
	return adds && keepsWindow && isPossible && !h.isEnded && !compared.hasConflict && (compared.matchCount > 0 || h.isLive(received.receivedAt))
}

// isRepeatedBy reports whether received has only entries of h, whose run is live. Shaka Packager sends some playlists twice.
func (h *history) isRepeatedBy(received *listing, files *fileStore) bool {
	return h.isLive(received.receivedAt) && compareListing(h, received, files).matchCount == len(received.entries)
}

// hasUnclaimedSection reports whether received, which would wake the silent history h, may instead be from a new run that
// has sent its section.
func (s *source) hasUnclaimedSection(h *history, received *listing, files *fileStore) bool {
	section := files.files[files.resolvePath(received.entries[0].initPaths)]
	if section == nil || h.files[section.path] != nil && h.files[section.path].checksum == section.checksum {
		return false
	}
	return !h.isLive(received.receivedAt) && section.order > s.getHistory().firstOrder && section.resource == nil
}

// yieldsListing reports whether received, which continues predecessor, is from that run rather than from the run of h.
func (h *history) yieldsListing(predecessor *history, received *listing, files *fileStore) (isPredecessors, isDecided bool) {
	compared, newest := compareListing(h, received, files), &received.entries[len(received.entries)-1]
	if compared.hasConflict || received.order < h.firstOrder || h.startsAfter(received) || compared.regresses && compared.matchCount == 0 {
		return true, true
	}
	body := files.findNewestBody(newest)
	if known := h.findEntry(newest.number); !h.isAdvancedBy(received) {
		// h has this listing already. It is a retry unless it comes with a second body.
		isSecondBody := body != nil && known != nil && (known.isPaired && known.checksum != body.checksum || !known.isPaired && len(body.earlier) > 0)
		if received.getLastNumber() != predecessor.getLastNumber() {
			return isSecondBody, isSecondBody
		}
		isPredecessors = predecessor.overlaps(h, received.receivedAt) && !(received.isEnded && predecessor.mayHaveEnded)
		if isPredecessors && received.isEnded && newest.number == h.getLastNumber() {
			predecessor.mayHaveEnded, received.isEnded = true, false // Either run has ended, and the other goes on.
		}
		return isPredecessors, true
	}
	if last := received.getLastNumber(); last == predecessor.getLastNumber() && last > h.getLastNumber() && predecessor.isLive(received.receivedAt) {
		return true, true // It adds parts or EXT-X-ENDLIST to a segment that h has not reached.
	}
	if received.getLastNumber() > h.getLastNumber()+1 && (predecessor.overlaps(h, received.receivedAt) || h.isTooEarly(received)) {
		return predecessor.getLastNumber() > h.getLastNumber(), true
	}
	if predecessor.getLastNumber() >= h.getLastNumber() {
		received.alternative = predecessor
	}
	return false, true
}

// compareClocks returns h or predecessor if the timestamp of the newest media of received is only that run's, and otherwise nil.
// isDecided is false if that media has yet to arrive.
func (h *history) compareClocks(predecessor *history, received *listing, files *fileStore) (sender *history, isDecided bool) {
	newest, offset := &received.entries[len(received.entries)-1], time.Duration(0)
	compared := compareListing(predecessor, received, files)
	isNear := !compared.regresses && !compared.hasConflict && (compared.matchCount > 0 || predecessor.isLive(received.receivedAt))
	if !predecessor.clock.isConfirmed || !isNear || predecessor.startsAfter(received) {
		return nil, true
	}
	body := files.findNewestBody(newest)
	if received.open != nil && len(received.open.parts) > 0 {
		newest, body = received.open, nil
	}
	if lastIndex := len(newest.parts) - 1; body == nil && lastIndex >= 0 && newest.parts[lastIndex].length == 0 {
		body, offset = files.files[files.resolvePath(newest.parts[lastIndex].paths)], newest.measureParts(lastIndex)
	}
	if body == nil {
		return nil, !predecessor.isAdvancedBy(received) || !predecessor.isLive(received.receivedAt) || received.open != nil
	}
	files.decryptTimestamps(newest, body)
	isOnlyOf := func(own, other *history) bool {
		return slices.ContainsFunc(body.listVersions(), func(version *file) bool {
			return own.compareTimestamp(newest, offset, version) == continuityKept &&
				other.compareTimestamp(newest, offset, version) == continuityBroken
		})
	}
	switch {
	case isOnlyOf(h, predecessor) && h.isAdvancedBy(received) && !h.startsAfter(received) && !compareListing(h, received, files).hasConflict:
		return h, true
	case isOnlyOf(predecessor, h):
		return predecessor, true
	}
	return nil, true
}

// findNewestBody returns the unconsumed upload of the segment of listed, or nil.
func (s *fileStore) findNewestBody(listed *listedEntry) *file {
	return s.files[s.resolvePath(listed.paths)]
}

// isAdvancedBy reports whether received has a later segment than h, or further parts of its next one.
func (h *history) isAdvancedBy(received *listing) bool {
	if received.getLastNumber() != h.getLastNumber() || received.open == nil {
		return received.getLastNumber() > h.getLastNumber()
	}
	return h.open == nil || h.open.number < received.open.number || len(h.open.parts) < len(received.open.parts)
}

// startsAfter reports whether received lists a segment from before the first of the run of h, and so is another run's.
func (h *history) startsAfter(received *listing) bool {
	return len(h.firstListing.entries) == 1 && received.getFirstNumber() < h.firstListing.getFirstNumber()
}

// measureLead returns how much earlier received arrived than the live encoder of h would send it.
func (h *history) measureLead(received *listing) time.Duration {
	return h.measureInterval(h.getLastNumber()+1, received.getLastNumber()+1) - received.getArrivalTime().Sub(h.getLastEntry().arrivedAt)
}

// isTooEarly reports whether an encoder that runs in real time cannot have produced received since the last entry of h.
func (h *history) isTooEarly(received *listing) bool {
	return h.measureLead(received) >= h.getLastEntry().duration*3/4
}

// listContenders returns the other histories of s whose runs may have sent a body under the name of pending, an entry of current.
func (s *source) listContenders(current *history, pending *entry) (contenders []*history) {
	for _, other := range s.listHistories() {
		isDue := other.getLastNumber()+1 == pending.number && other.isLive(pending.listedAt) && other.startedAt.Before(pending.listedAt)
		if other != current && other.runID == current.runID && (isDue || other.findContendingEntry(pending) != nil) {
			contenders = append(contenders, other)
		}
	}
	return contenders
}

// findUnpairedEntry returns the recent entry of h that has path and no body, or nil.
func (h *history) findUnpairedEntry(path string) *entry {
	for _, listed := range slices.Backward(h.entries[max(0, len(h.entries)-2*maxRetainedCount):]) {
		if !listed.isPaired && listed.getPath() == path {
			return listed
		}
	}
	return nil
}

// findContendingEntry returns the unpaired entry of h that was listed with the path of pending and at about the same time, or nil.
func (h *history) findContendingEntry(pending *entry) *entry {
	if listed := h.findUnpairedEntry(pending.getPath()); listed != nil && listed.arrivedAt.Sub(pending.arrivedAt).Abs() < pending.duration {
		return listed
	}
	return nil
}

// isLeftByOtherRun reports whether upload, the segment or a part of pending, came too early for the run of current, and while
// another run of s was at that number. That run may have died before it could list it, or have passed it in a burst.
func (s *source) isLeftByOtherRun(current *history, pending *entry, upload *file) bool {
	arrivedAt, previous := upload.completedAt.Add(-upload.queueDelay), current.findEntry(pending.number-1)
	precedesSegment := previous != nil && arrivedAt.Before(previous.arrivedAt.Add(-settleDelay/2))
	return slices.ContainsFunc(s.listHistories(), func(other *history) bool {
		if other == current || other.runID != current.runID || upload.completedAt.Sub(other.getLastEntry().listedAt) > other.getListingTimeout() {
			return false
		}
		if listed := other.findEntry(pending.number); listed != nil && other.getLastNumber() > pending.number {
			return upload.completedAt.Sub(listed.listedAt).Abs() < settleDelay && pending.listedAt.Sub(upload.completedAt) > settleDelay
		}
		return precedesSegment && other.getLastNumber() <= pending.number && pending.number <= other.getLastNumber()+1
	})
}

// isDueFromOtherRun reports whether body has the timestamp of the next segment of another run than that of current. If that run's
// names wrap, its body can replace one of current before its listing has arrived.
func (s *source) isDueFromOtherRun(current *history, body *file) bool {
	return slices.ContainsFunc(s.listHistories(), func(other *history) bool {
		return other != current && other.runID == current.runID && other.isNextSegment(body)
	})
}

// isPairedByOtherRun reports whether a run with other files has paired the bytes of body: just now, as it does with a segment's
// parts, or at another number, so that body is a repeated upload.
func (a *Adapter) isPairedByOtherRun(owner *source, current *history, pending *entry, body *file) bool {
	return slices.ContainsFunc(owner.listHistories(), func(other *history) bool {
		hasBody := other != current && slices.ContainsFunc(other.entries, func(listed *entry) bool {
			isCurrent := listed.number != pending.number || body.completedAt.Sub(listed.listedAt) < listed.duration
			return listed.isPaired && listed.checksum == body.checksum && isCurrent
		})
		return hasBody && len(a.files.listDifferingFiles(current, other)) > 0
	})
}

// isOpenedByOtherRun reports whether part, a part of pending, may be from the first segment of a process that has started
// beside the run of current and uses the same names.
func (s *source) isOpenedByOtherRun(current *history, pending *entry, part *file) bool {
	if s.opening == nil || s.opening.open == nil || s.opening.order < current.firstOrder || s.opening.runID != current.runID {
		return false
	}
	if pending.number == s.opening.open.number && pending.number == current.firstListing.getFirstNumber() {
		return false // The listing is a delayed one of the same run.
	}
	return slices.ContainsFunc(s.opening.open.parts, func(opened listedPart) bool { return slices.Contains(opened.paths, part.path) }) &&
		part.completedAt.Sub(s.opening.receivedAt).Abs() < current.getListingTimeout()
}

// mayShareNames reports whether a superseded run may be uploading the parts of pending, an entry of current, too.
func (a *Adapter) mayShareNames(owner *source, current *history, pending *entry, now time.Time) bool {
	return slices.ContainsFunc(owner.superseded, func(older *history) bool {
		if older.runID != current.runID || older.isEnded || older.getLastNumber() > pending.number {
			return false
		}
		isNear := older.getLastNumber()+1 >= pending.number
		return isNear && older.isLive(now) || (isNear || older.overlaps(current, now)) && len(a.files.listDifferingFiles(current, older)) > 0
	})
}

// attributeBody returns the one of versions, the uploads under the name of pending, that the run of current sent. It returns
// nil if none is known to be, and sets pending.isSettling if time may tell.
func (a *Adapter) attributeBody(owner *source, current *history, pending *entry, versions []*file, now time.Time) *file {
	contenders := owner.listContenders(current, pending)
	a.files.decryptTimestamps(&pending.listedEntry, versions[0])
	keeps := func(h *history, body *file) bool {
		return h.compareTimestamp(&pending.listedEntry, 0, body) == continuityKept
	}
	isKeptByContender := func(body *file) bool {
		return slices.ContainsFunc(owner.listHistories(), func(other *history) bool {
			if other == current || other.runID != current.runID {
				return false
			} else if listed := other.findUnpairedEntry(pending.getPath()); listed != nil && !isLateBody(listed, body) {
				return other.compareTimestamp(&listed.listedEntry, 0, body) == continuityKept
			}
			return slices.Contains(contenders, other) && keeps(other, body) && current.clock.track.Timescale != 0
		})
	}
	if versions = slices.DeleteFunc(versions, func(body *file) bool {
		return owner.isLeftByOtherRun(current, pending, body) || a.isPairedByOtherRun(owner, current, pending, body)
	}); len(versions) == 0 {
		return nil
	}
	if own := slices.DeleteFunc(slices.Clone(versions), func(body *file) bool { return !keeps(current, body) }); len(own) > 0 {
		versions = own
	} else if versions = slices.DeleteFunc(versions, isKeptByContender); len(versions) == 0 {
		return nil
	} else if len(versions) > 1 && owner.isDueFromOtherRun(current, versions[0]) && !isEarlyBody(pending, versions[1]) {
		versions = versions[1:]
	}
	if pending.alternative != nil && !slices.Contains(contenders, pending.alternative) {
		contenders = append(contenders, pending.alternative)
	}
	contenders = slices.DeleteFunc(contenders, func(other *history) bool {
		isExcluded := other.compareTimestamp(&pending.listedEntry, 0, versions[0]) == continuityBroken
		return isExcluded || keeps(current, versions[0]) && other.clock.track.Timescale == 0
	})
	switch {
	case pending.resourceError == errUnattributable && !keeps(current, versions[0]):
		return nil
	case len(contenders) == 0:
		return versions[0]
	case slices.Contains(contenders, pending.alternative):
		return a.attributeUndecidedEntry(current, pending, versions, now)
	}
	if pending.isSettling = now.Sub(getLaterTime(pending.listedAt, versions[0].completedAt)) < settleDelay && !a.isDraining; pending.isSettling {
		return nil
	}
	// measureMargin returns how much nearer to the listing of pending body arrived than to that of any contender.
	measureMargin := func(body *file) time.Duration {
		margin, arrivedAt := maxSegmentDuration, body.completedAt.Add(-body.queueDelay)
		for _, other := range contenders {
			if listed := other.findContendingEntry(pending); listed != nil {
				margin = min(margin, arrivedAt.Sub(listed.arrivedAt).Abs()-arrivedAt.Sub(pending.arrivedAt).Abs())
			}
		}
		return margin
	}
	timely := slices.DeleteFunc(slices.Clone(versions), func(body *file) bool {
		return measureMargin(body) < -settleDelay/2 || body != versions[0] && isEarlyBody(pending, body)
	})
	switch {
	case len(timely) == 0:
		return nil
	case len(timely) == 1 && measureMargin(timely[0]) > settleDelay/2:
	case slices.ContainsFunc(contenders, func(other *history) bool { return len(a.files.listDifferingFiles(current, other)) > 0 }):
		pending.resourceError = errUnattributable
		return nil
	default:
		current.markMixed(pending, timely[0])
		for _, other := range contenders {
			if listed := other.findContendingEntry(pending); listed != nil {
				listed.isMixed = pending.isMixed
			}
		}
	}
	return timely[0]
}

// attributeUndecidedEntry is attributeBody for an entry that the run of pending.alternative may have listed instead. That run is
// taken to have stopped unless it shows otherwise by the time that the run of current is due. If it does, either may have sent
// every later segment too, so the files in which they differ are of no further use.
func (a *Adapter) attributeUndecidedEntry(current *history, pending *entry, versions []*file, now time.Time) *file {
	differing := a.files.listDifferingFiles(current, pending.alternative)
	hasTwoBodies := len(versions) > 1 && !isEarlyBody(pending, versions[1])
	last := pending.alternative.getLastEntry()
	wasDue := pending.alternative.overlaps(current, pending.listedAt) && pending.listedAt.Sub(last.listedAt) < pending.duration+settleDelay
	if hasTwoBodies || wasDue || last.number >= pending.number {
		for _, shared := range differing {
			a.files.markAmbiguous(shared)
		}
		current.markMixed(pending, versions[0])
	} else if previous := current.findLastDecided(pending); len(differing) > 0 && previous != nil && !a.isDraining && !current.isClosed {
		if pending.isSettling = now.Before(previous.listedAt.Add(pending.duration + settleDelay)); pending.isSettling {
			return nil
		}
	}
	return versions[0]
}

// findLastDecided returns the last entry of h before pending that only its run can have listed, or nil.
func (h *history) findLastDecided(pending *entry) *entry {
	previous := h.findEntry(pending.number - 1)
	for previous != nil && previous.alternative != nil {
		previous = h.findEntry(previous.number - 1)
	}
	return previous
}

// markMixed records that body, the segment of pending, may be from another run with equal files. A discontinuity on each side
// of it is right under both readings, and is needless if the timestamps continue.
func (h *history) markMixed(pending *entry, body *file) {
	pending.isMixed = h.compareTimestamp(&pending.listedEntry, 0, body) != continuityKept
}

// listDifferingFiles returns the uploads for which the runs of first and second have other bytes under one path. A run that has
// not used a path yet is taken to have sent the newest upload.
func (s *fileStore) listDifferingFiles(first, second *history) (differing []*file) {
	for _, pair := range [][2]*history{{first, second}, {second, first}} {
		for path, own := range pair[0].files {
			other := pair[1].files[path]
			if other == nil {
				other = s.files[path]
			}
			if other != nil && other.checksum != own.checksum {
				differing = append(differing, own, other)
			}
		}
	}
	return differing
}
