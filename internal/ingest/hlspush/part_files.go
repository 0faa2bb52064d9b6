package hlspush

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"time"
)

// duplicateTimeout is how long after a segment has been paired its other form, parts or whole, may still begin to arrive.
const duplicateTimeout = 3 * time.Second

// ObserveProgress offers the first bytes of an upload in flight, for parts that are byte ranges of it. They never change.
func (a *Adapter) ObserveProgress(upload Upload, prefix []byte, now time.Time) {
	a.files.prefixes[upload.order] = prefix
	_ = a.advanceSources(now) // The sequencer has reported the error, and the rest of the upload may still be of use.
}

// NeedsProgress reports whether a playlist has listed a part as a byte range. It is safe for concurrent use.
func (a *Adapter) NeedsProgress() bool { return a.hasByteRanges.Load() }

func (l *listing) hasByteRanges() bool {
	return l.open != nil && slices.ContainsFunc(l.open.parts, func(part listedPart) bool { return part.length > 0 })
}

// findPart returns the bytes of part, or nil if they have not arrived.
func (s *fileStore) findPart(part listedPart, now time.Time) *file {
	path := s.resolvePath(part.paths)
	var found file
	if stored := s.files[path]; stored != nil {
		found = *stored
		found.earlier = nil
	}
	for order, upload := range s.inFlight {
		if upload.path == path && order > found.order {
			found = file{Upload: Upload{path: path, order: order, startedAt: now, followsFailure: upload.followsFailure}, data: s.prefixes[order]}
		}
	}
	if part.length == 0 && found.completedAt.IsZero() || part.offset+part.length > int64(len(found.data)) {
		return nil
	}
	if part.length > 0 {
		found.tracks = nil
		found.data, found.completedAt = found.data[part.offset:part.offset+part.length], cmp.Or(found.completedAt, now)
	}
	return &found
}

// hasUpload reports whether one of paths is stored or being uploaded.
func (s *fileStore) hasUpload(paths []string) bool {
	path := s.resolvePath(paths)
	return s.files[path] != nil || s.isUploading(path, 0, math.MaxUint64)
}

// hasIncompleteUpload reports whether the last upload of one of paths is in flight or has failed.
func (s *fileStore) hasIncompleteUpload(paths []string) bool {
	path := s.resolvePath(paths)
	return !s.failedAt[path].IsZero() || s.isUploading(path, 0, math.MaxUint64)
}

// hasIncompleteUploadAfter reports whether an upload of one of paths that began after order is in flight or has failed.
func (s *fileStore) hasIncompleteUploadAfter(paths []string, order uint64) bool {
	path := s.resolvePath(paths)
	return s.failedOrders[path] > order || s.isUploading(path, order, math.MaxUint64)
}

// findOwnPart is findPart for a part of pending, an entry of current. It ignores the files of other encoder processes.
func (a *Adapter) findOwnPart(current *history, pending *entry, part listedPart, now time.Time) *file {
	found := a.files.findPart(part, now)
	if found == nil {
		return nil
	} else if part.length > 0 {
		// After a failed upload, other bytes in the first part are those of a restarted encoder.
		first := a.files.findPart(pending.parts[0], now)
		appended := current.appended.bodies
		hasOtherStart := len(appended) > 0 && first != nil && !bytes.Equal(first.data, appended[0])
		if found.followsFailure && pending.number == current.floor && hasOtherStart {
			return nil
		}
		return found
	}
	if restarted := current.findReplacedFirstPart(pending, &a.files); restarted != nil && found.order > restarted.order {
		return nil
	}
	isOverwritten := !found.replacedAt.IsZero() && pending != current.open && isLateBody(pending, found)
	owner := a.sources[current.path]
	isOfOtherRun := owner.isOpenedByOtherRun(current, pending, found) || owner.isLeftByOtherRun(current, pending, found)
	if isOverwritten || isOfOtherRun || current.isPartOfAnotherCycle(pending, part, found) {
		return nil
	}
	first := current.firstListing
	precedesHistory := pending.number > first.getLastNumber() && found.order < current.firstOrder && first.getArrivalTime().Sub(found.completedAt) > first.entries[0].duration
	if found.isSuperseded() || precedesHistory && (first.open == nil || pending.number > first.open.number) {
		return nil
	}
	return found
}

// isPartOfAnotherCycle reports whether the encoder's names have wrapped, and found, the file of part of pending, belongs to another
// entry: it began before the successor of an earlier entry with its path was listed, or after the predecessor of a later one.
func (h *history) isPartOfAnotherCycle(pending *entry, part listedPart, found *file) bool {
	listsPart := func(other *entry) bool {
		return slices.ContainsFunc(other.parts, func(listed listedPart) bool { return slices.Equal(listed.paths, part.paths) })
	}
	for index, other := range h.entries {
		next := h.open
		if index+1 < len(h.entries) {
			next = h.entries[index+1]
		}
		if next == nil || next.number <= other.number {
			break
		}
		isFromEarlierCycle := other.number+2 < pending.number && found.order < next.listedOrder && next.listedOrder < pending.listedOrder && listsPart(other)
		isRepeated := other.number < pending.number && part.length == 0 && pending.listedAt.Sub(found.completedAt) > other.duration &&
			slices.Contains(other.partChecksums, found.checksum) && listsPart(other)
		isFromLaterCycle := other.number > pending.number && found.order > other.listedOrder && listsPart(next)
		if isFromEarlierCycle || isRepeated || isFromLaterCycle {
			return true
		}
	}
	return false
}

// findReplacedFirstPart returns the upload that has other bytes than the appended first part of pending, or nil.
func (h *history) findReplacedFirstPart(pending *entry, files *fileStore) *file {
	if pending.number != h.floor || len(h.appended.bodies) == 0 {
		return nil
	}
	if stored := files.files[h.appended.firstPath]; stored != nil && !bytes.Equal(stored.data, h.appended.bodies[0]) {
		return stored
	}
	return nil
}

// joinParts returns the file that the parts of pending make up and their bodies, or nil. timeout is how long after
// its listing pending waits for a missing part, before it takes the upload of the whole segment.
func (a *Adapter) joinParts(current *history, pending *entry, now time.Time) (joined *file, bodies [][]byte, timeout time.Duration) {
	if len(pending.parts) == 0 || pending.hasEncryptedParts {
		return nil, nil, 0
	}
	if pending.number == current.floor {
		bodies = slices.Clone(current.appended.bodies)
	}
	joined = &file{Upload: Upload{order: pending.listedOrder, startedAt: pending.listedAt}, completedAt: pending.listedAt}
	for _, part := range pending.parts[min(len(bodies), len(pending.parts)):] {
		if part.isUnlisted && part.duration <= maxFrameDuration && now.Sub(pending.listedAt) >= settleDelay && !a.files.hasUpload(pending.paths) {
			break // Nothing contradicts an imprecise EXTINF.
		}
		if joined = a.findOwnPart(current, pending, part, now); joined == nil {
			if a.files.isUploading(a.files.resolvePath(part.paths), 0, math.MaxUint64) {
				return nil, nil, a.getReorderTimeout()
			}
			return nil, nil, settleDelay
		}
		if joined.completedAt.Sub(joined.replacedAt) < pending.duration*3/4 || !current.continuesParts(bodies, pending, joined) {
			return nil, nil, 0 // Two encoders have sent the part, so the others may be from either.
		}
		bodies = append(bodies, joined.data)
	}
	joined.path, joined.data = a.files.resolvePath(pending.paths), slices.Concat(bodies...)
	joined.checksum, joined.tracks = crc32.ChecksumIEEE(joined.data), nil
	return joined, bodies, 0
}

// discardDuplicates removes the files of paired, whose media has been taken from some of them, and expects those that
// have not arrived. They would otherwise look like the uploads of a restarted encoder.
func (a *Adapter) discardDuplicates(current *history, paired *entry, isWhole bool, now time.Time) {
	discard := func(paths []string) {
		if path := a.files.resolvePath(paths); a.files.files[path] != nil {
			a.files.remove(path)
		} else if len(a.files.duplicates) < maxFileCount {
			a.files.duplicates[path] = now
		}
	}
	for index, part := range paired.parts {
		if isAppended := paired.number == current.floor && index < len(current.appended.bodies); !isAppended && part.length == 0 {
			discard(part.paths)
		}
	}
	if paired.PartBodies != nil && !isWhole {
		discard(paired.paths)
	}
}

// takeDuplicate reports whether upload is one that discardDuplicates expects, and whether it began within duplicateTimeout.
func (s *fileStore) takeDuplicate(upload Upload) (isExpected, isTimely bool) {
	pairedAt, isExpected := s.duplicates[upload.path]
	delete(s.duplicates, upload.path)
	return isExpected, isExpected && upload.startedAt.Sub(pairedAt) < duplicateTimeout
}

// continuesParts reports whether the timestamp of next, if it has one, is that of the part of pending after bodies.
func (h *history) continuesParts(bodies [][]byte, pending *entry, next *file) bool {
	if len(bodies) == 0 {
		return true
	}
	var section []byte
	if owned := h.files[strings.Join(pending.initPaths[:min(1, len(pending.initPaths))], "")]; owned != nil {
		section = owned.data
	}
	offset, isKnown := readClock(pending.number, &file{data: bodies[0]}, section).measureOffset(next)
	return !isKnown || (offset-pending.measureParts(len(bodies))).Abs() < max(h.partTarget, 2*maxFrameDuration)
}

// measureParts returns the duration of the first partCount parts of e.
func (e *listedEntry) measureParts(partCount int) (duration time.Duration) {
	for _, part := range e.parts[:min(partCount, len(e.parts))] {
		duration += part.duration
	}
	return duration
}
