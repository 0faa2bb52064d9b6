package hlspush

import (
	"math"
	"slices"
	"time"
)

// comparison describes how a listing relates to a history.
//
// A listing that does not advance is either a delayed upload or the first after
// a restart with the same names and numbers, and its text can be the same in
// both cases. Only a restart also uploads the bodies again, so bodies decide.
// See journal/design/ingest/encoder-restart.md.
type comparison struct {
	listedCount int
	// advances and regresses compare the last numbers.
	advances, regresses bool
	// isDisjoint: the listing starts after the history's last number.
	isDisjoint bool
	// hasShrunk: the listing is shorter than the previous one, as in a new encoder process.
	hasShrunk bool
	// hasReplacedSection: the listing is disjoint from a history of one entry, and the section was replaced without a discontinuity.
	hasReplacedSection bool
	// breaksTimestamps: the listing is disjoint, and the timestamp or the date of its first segment does not continue the history's.
	breaksTimestamps bool
	// isDistant: the numbers jump further than any reordering explains, or from one first playlist to another.
	isDistant bool
	// resumesAfterEnd: the history has EXT-X-ENDLIST and the listing does not.
	resumesAfterEnd bool
	// followsRestart: another source has already started the next run.
	followsRestart bool

	// hasConflict: a number has another path, duration or time than in the history.
	hasConflict, hasPathConflict bool
	// hasConflictingBody: the body of such an entry has arrived, or the listing advances and a second upload of it has begun.
	hasConflictingBody bool
	// hasBody: some listed body has arrived and is unconsumed.
	hasBody bool
	// hasNewBody: the upload of such a body began after the history's last listing.
	hasNewBody bool
	// matchCount counts the entries that the history has with the same values.
	matchCount int
	// reuploadCount counts those whose body was paired and then arrived again, or arrived late.
	reuploadCount int
	// lateCount is the part of reuploadCount that was never paired, so that the upload may be the first.
	lateCount int
	// hasChangedBody: such a body differs from the paired one.
	hasChangedBody bool
	// hasLaterRunBody: such a body satisfies isFromLaterRun.
	hasLaterRunBody bool
	// lacksReupload: the body of a matching entry was paired and has not arrived again.
	lacksReupload bool
	// incompleteCount counts the matching entries whose body was paired, and whose second upload has failed or is in flight.
	incompleteCount int
	// followsRepeatedStart: the first playlist of the process has arrived again, and the listing is too late for that process.
	followsRepeatedStart bool
}

func compareListing(current *history, received *listing, files *fileStore) comparison {
	lastNumber := current.getLastNumber()
	result := comparison{
		listedCount: len(received.entries),
		advances:    received.getLastNumber() > lastNumber,
		regresses:   received.getLastNumber() < lastNumber,
		isDisjoint:  received.getFirstNumber() > lastNumber,
		hasShrunk:   len(received.entries) < current.listedCount,
		isDistant: received.getFirstNumber() > lastNumber+maxListedCount ||
			received.getFirstNumber() > lastNumber+1 && len(current.entries)+len(received.entries) == 2,
		resumesAfterEnd: current.isEnded && !received.isEnded,
		followsRestart:  current.run != nil && current.run.successor != nil,
	}
	result.followsRepeatedStart = current.hasRepeatedStart && len(received.entries) > 1 && -current.measureLead(received) > current.getLastEntry().duration*3/4
	if only := received.entries[0]; result.isDisjoint && len(current.entries) == 1 && !only.discontinuity {
		path := files.resolvePath(only.initPaths)
		used, stored := current.files[path], files.files[path]
		result.hasReplacedSection = used != nil && stored != nil && used.checksum != stored.checksum
		// The listing may overtake the section. An encoder that only resends its section skips no number.
		if used != nil && only.number > lastNumber+1 && files.isUploading(path, used.order, math.MaxUint64) {
			result.hasReplacedSection = true
		}
	}
	if body := files.findNewestBody(&received.entries[0]); result.isDisjoint && body != nil && body.checksum != current.getLastEntry().checksum {
		files.decryptTimestamps(&received.entries[0], body)
		result.breaksTimestamps = current.compareTimestamp(&received.entries[0], 0, body) == continuityBroken
	}
	if last, first := current.getLastEntry(), received.entries[0]; first.number == last.number+1 && !first.discontinuity && !last.programDateTime.IsZero() {
		expected := listedEntry{programDateTime: last.programDateTime.Add(last.duration)}
		result.breaksTimestamps = result.breaksTimestamps || hasTimeConflict(expected, first)
	}
	isOvertaken := received.order < current.lastOrder && !result.advances && (len(received.entries) > 1 || received.open != nil)
	for _, listed := range received.entries {
		body, knownEntry := files.files[files.resolvePath(listed.paths)], current.findEntry(listed.number)
		isFirstPart := body == nil && len(listed.parts) > 0
		if isFirstPart {
			body = files.files[files.resolvePath(listed.parts[0].paths)]
		}
		if listed.isListedTwice && knownEntry != nil && result.advances {
			body = nil // The upload belongs to a new entry with the same path.
		}
		if body != nil && isOvertaken && body.order > received.order {
			body = nil // A later listing has overtaken this one, and the encoder may have reused the name since.
		}
		result.hasBody = result.hasBody || body != nil
		result.hasNewBody = result.hasNewBody || body != nil && body.order > current.lastOrder
		switch {
		case knownEntry == nil && listed.number >= current.entries[0].number && listed.number <= lastNumber:
			result.matchCount++ // It fills a hole that an overtaking listing left.
		case knownEntry == nil, listed.isGap, knownEntry.isGap:
		case knownEntry.getPath() != listed.getPath() || knownEntry.duration != listed.duration || hasTimeConflict(knownEntry.listedEntry, listed):
			result.hasConflict = true
			result.hasPathConflict = result.hasPathConflict || knownEntry.getPath() != listed.getPath()
			result.hasConflictingBody = result.hasConflictingBody || body != nil || result.advances && knownEntry.isPaired && files.hasIncompleteUpload(listed.paths)
		default:
			result.matchCount++
			result.lacksReupload = result.lacksReupload || knownEntry.isPaired && body == nil
			if knownEntry.isPaired && body == nil && len(listed.parts) == 0 && files.hasIncompleteUploadAfter(listed.paths, max(current.lastOrder, knownEntry.bodyOrder)) {
				result.incompleteCount++
			}
			if body == nil || !knownEntry.isPaired && !isLateBody(knownEntry, body) {
				continue
			}
			isDelayedUpload := body.isOverdue && (isFirstPart || body.checksum == knownEntry.checksum)
			if len(listed.parts) > 0 && (!knownEntry.isPaired && (isFirstPart || !knownEntry.isChangedBy(body)) || isDelayedUpload) {
				continue // The file is delayed, and has arrived only once.
			}
			// The same bytes are a retry if they have the same program date-time, or if the history has advanced since.
			isChanged := knownEntry.isChangedBy(body) && !(isFirstPart && slices.Index(knownEntry.partChecksums, body.checksum) == 0)
			if isChanged || listed.programDateTime.IsZero() && (!knownEntry.isPaired || body.order > current.lastOrder) {
				result.reuploadCount++
				if !knownEntry.isPaired {
					result.lateCount++
				}
			}
			result.hasChangedBody = result.hasChangedBody || isChanged
			result.hasLaterRunBody = result.hasLaterRunBody || !knownEntry.isPaired && isFromLaterRun(current, knownEntry, body)
		}
	}
	return result
}

func hasTimeConflict(knownEntry, listed listedEntry) bool {
	if knownEntry.programDateTime.IsZero() || listed.programDateTime.IsZero() {
		return false
	}
	return knownEntry.programDateTime.Sub(listed.programDateTime).Abs() > listed.duration/2
}

// isUnrelated reports whether the listing cannot be merged into the history.
func (c comparison) isUnrelated() bool {
	regressesWithoutMatch := c.regresses && c.matchCount == 0
	startsNewSequence := c.isDisjoint && (c.hasShrunk || c.hasReplacedSection || c.breaksTimestamps || c.isDistant || c.resumesAfterEnd)
	return c.hasPathConflict || regressesWithoutMatch || startsNewSequence
}

// isRestart reports whether the listing is certainly from a new encoder process.
func (c comparison) isRestart() bool {
	switch {
	case c.isUnrelated():
		return c.hasBody
	case c.hasConflictingBody, c.hasLaterRunBody && !c.advances:
		return true
	case c.followsRepeatedStart && c.incompleteCount > 0 && c.reuploadCount+c.incompleteCount == c.matchCount:
		return true
	case c.hasChangedBody:
		// A second encoder's first bodies have the names of the oldest entries of a playlist that goes on.
		return c.regresses || c.followsRestart && (!c.advances || 2*c.reuploadCount > c.matchCount) || c.reuploadCount == c.matchCount
	case c.regresses && c.followsRestart:
		return c.reuploadCount > 0 || c.hasNewBody
	case c.regresses && (!c.hasShrunk || c.lacksReupload):
		// A new process starts with a short playlist and uploads all of its bodies. With any other listing, a late body
		// is no evidence of a restart, because it may have been delayed together with that listing.
		return c.reuploadCount-c.lateCount >= min(2, c.listedCount)
	case c.regresses:
		// A deterministic encoder repeats its bytes.
		return c.reuploadCount >= min(2, c.listedCount)
	case c.resumesAfterEnd:
		return c.reuploadCount == c.listedCount
	}
	// Epoch numbering reused the number of an entry whose body the old process did not deliver.
	return c.hasShrunk && c.listedCount == 1 && c.hasBody && !c.advances
}

// mayBeOvertaken reports whether received, whose comparison with current is c, may instead be an early upload of the same
// process that the first listing of current overtook. That process would list another segment by now.
func (c comparison) mayBeOvertaken(current *history, received *listing, now time.Time) bool {
	first, last := current.firstListing, received.entries[len(received.entries)-1]
	hasOnlyFirstUploads := !c.hasConflict && !c.hasChangedBody && !c.followsRestart && c.reuploadCount == c.lateCount
	precedesFirst := last.number < first.getLastNumber() && !last.programDateTime.After(current.getLastEntry().programDateTime)
	return hasOnlyFirstUploads && precedesFirst && current.anchor != nil && !current.isEnded &&
		current.measureInterval(last.number, current.getLastNumber()) < maxArrivalError &&
		now.Sub(current.getLastEntry().listedAt) < received.targetDuration*7/4
}

// mayBeRestart reports whether a body that arrives later can make isRestart true.
// It is false for a repeat of the current listing, whose names a restart may reuse.
func (c comparison) mayBeRestart() bool {
	return c.regresses || c.hasConflict || c.listedCount == 1 || c.followsRestart || c.followsRepeatedStart && c.incompleteCount > 0
}

// mayPrecedeAnotherProcess reports whether h and received have one segment each, with consecutive numbers and nothing else
// that connects them. Either the encoder's playlist has one entry, or it has restarted and its next playlist has two.
func (h *history) mayPrecedeAnotherProcess(received *listing) bool {
	if len(h.entries) != 1 || len(received.entries) != 1 || h.isEnded || received.isEnded || h.open != nil {
		return false
	}
	previous, next := h.entries[0], received.entries[0]
	continuesDate := !previous.programDateTime.IsZero() && (next.programDateTime.Sub(previous.programDateTime)-previous.duration).Abs() < maxFrameDuration
	return next.number == previous.number+1 && !continuesDate && !next.discontinuity
}

// isRestartConfirmedBy reports whether received extends candidate, which may be nil: a listing of one segment after the end of h whose
// body has not arrived. Only a new process has a playlist that shrinks to one entry and then grows.
func (h *history) isRestartConfirmedBy(candidate, received *listing, files *fileStore) bool {
	if candidate == nil || len(candidate.entries) != 1 || len(received.entries) < 2 || received.getFirstNumber() != candidate.getFirstNumber() {
		return false
	}
	compared := compareListing(h, candidate, files)
	return compared.isDisjoint && (compared.hasShrunk || compared.hasReplacedSection || compared.breaksTimestamps)
}

// isContinuedOnTime reports whether received, whose comparison with h is compared, extends h when its run is due.
// A process that has restarted with the same numbers would be later.
func (h *history) isContinuedOnTime(received *listing, compared comparison) bool {
	isOnTime := (h.measureLead(received) + measureOpenParts(received)).Abs() < settleDelay
	return h.isAdvancedBy(received) && !h.isEnded && compared.matchCount > 0 && !compared.hasConflict && isOnTime
}

// isOutlivedBy reports whether received, whose comparison with h is compared, follows candidate at the pace of a live encoder
// while the run of h is silent. Delayed uploads of that run would arrive together. candidate may be nil.
func (h *history) isOutlivedBy(candidate, received *listing, compared comparison) bool {
	if candidate == nil || !compared.regresses || !compared.hasNewBody || h.isLive(candidate.receivedAt) {
		return false
	}
	interval := received.receivedAt.Sub(candidate.receivedAt)
	return received.getLastNumber() == candidate.getLastNumber()+1 && interval > received.entries[len(received.entries)-1].duration*3/4
}

func measureOpenParts(received *listing) time.Duration {
	if received.open == nil {
		return 0
	}
	return received.open.measureParts(len(received.open.parts))
}
