package hlspush

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/sequencer"
)

// Two encoder processes may upload under the same names at once. The second looks like a restart until the first lists
// its next segment. The first then gets its own files back, and keeps the source. See journal/bugs/ingest/n14-overlapping-encoders.md.

const (
	// maxSupersededCount bounds source.superseded.
	maxSupersededCount = 3
	// maxRejectedCount is the number of newest entries of a rejected process whose segments may still be stored.
	maxRejectedCount = 4
	// maxProcessFileCount bounds process.files. It covers two segments with a section and 16 keys each.
	maxProcessFileCount = 34
)

// errReplaced marks the wait of getReplacementTimeout, after which the segment is published.
var errReplaced = errors.New("was replaced, perhaps by another encoder process")

// process is one encoder process, as one source knows it. Its histories share it.
type process struct {
	// first is its first history.
	first *history
	// files holds the resources that its segments last used, by path.
	files map[string]usedFile
	// multivariant is the one that it uploaded, or else the one with which its first segment was appended.
	multivariant *uploadedMultivariant
	// hasReturned is true once it has continued after another process, and isReported once its uploads were rejected.
	hasReturned, isReported bool
	// startedAt and isContinuation become the fields of each sequencer.Run that it starts.
	startedAt      time.Time
	isContinuation bool
	// mayBeStandby is true if it may be the encoder of the restored Snapshot.Standby.
	mayBeStandby   bool
	clock          encoderClock
	fragmentOffset fragmentOffset
	// hasAmbiguousFiles is true if another process may have sent its resources.
	hasAmbiguousFiles bool
	// decryptedCount counts the consecutive segments that their AES-128 keys decrypted, and stays at minDecryptedCount.
	decryptedCount int
	// hasDecryptedBeforeRestore is true if decryptedCount reached minDecryptedCount in an earlier process of the publisher.
	hasDecryptedBeforeRestore bool
}

// dateRun gives started the age of p, so that an operator's end applies to p however often it returns.
func (p *process) dateRun(started *run) {
	started.output.StartedAt, started.output.IsContinuation = p.startedAt, p.isContinuation
}

// followsEnd reports whether an operator's end discards the media of previous, and would not discard that of next.
func (a *Adapter) followsEnd(next *process, previous *run) bool {
	return a.output.IsRunEnded(previous.output) && !a.output.IsRunEnded(&sequencer.Run{StartedAt: next.startedAt, IsContinuation: next.isContinuation})
}

type usedFile struct {
	*file
	// foreignChecksum is that of the last file that another process sent under this path, or 0.
	foreignChecksum uint32
	// previous is the file that this one replaced for the process, or nil.
	previous *file
}

func (p *process) useFile(used *file) {
	entry := p.files[used.path]
	if entry.file != nil && entry.checksum != used.checksum {
		entry.previous = entry.file
	} else if entry.file != used {
		entry.previous = nil // Two uploads had these bytes, so the second may be another process's.
	}
	entry.file = used
	p.files[used.path] = entry
	if len(p.files) > maxProcessFileCount {
		delete(p.files, slices.MinFunc(slices.Collect(maps.Values(p.files)), func(a, b usedFile) int {
			return cmp.Or(a.usedAt.Compare(b.usedAt), cmp.Compare(a.order, b.order))
		}).path)
	}
}

// measureLead returns how much earlier received arrived than the live encoder of h would send it.
func (h *history) measureLead(received *listing) time.Duration {
	return h.measureInterval(h.getLastNumber()+1, received.getLastNumber()+1) - received.receivedAt.Sub(h.getLastEntry().listedAt) + received.measureOpenParts()
}

// measureOpenParts returns the duration of the parts after the last segment of l.
func (l *listing) measureOpenParts() (duration time.Duration) {
	if l.open != nil {
		for _, part := range l.open.parts {
			duration += part.duration
		}
	}
	return duration
}

// findContinuedHistory returns the superseded history that received continues rather than the current one, or nil.
// withCurrent is its comparison with the current one.
func (s *source) findContinuedHistory(received *listing, withCurrent comparison, files *fileStore) (found *history) {
	current := s.getHistory()
	fitsCurrent := !withCurrent.isUnrelated() && !withCurrent.hasConflict && !withCurrent.isRestart()
	if rival := s.findRival(received, files); rival != nil && !rival.startsAfter(received) && !compareListing(rival, received, files).hasConflict {
		advances := current.isAdvancedBy(received)
		isFarBehind := rival.process.isReported && received.getLastNumber()+maxReorderedCount < current.getLastNumber()
		if !fitsCurrent || isFarBehind || !advances && current.startsAfter(received) || !advances && withCurrent.hasChangedBody || advances && current.yieldsTo(rival, received, files) {
			return rival
		}
	}
	// A listing that goes back fits until its body arrives, which is often a moment later.
	if fitsCurrent && !withCurrent.regresses && !current.isOvertakenBy(received, files) {
		return nil
	}
	// The reordered backlog of a process that has paused is never ahead of its clock.
	if fitsCurrent && !current.process.hasReturned && current.measureClockLead(received) < current.getLastEntry().duration*3/4 {
		return nil
	}
	for _, candidate := range s.superseded {
		compared, lead := compareListing(candidate, received, files), candidate.measureLead(received).Abs()
		// Time in the listen backlog can make another process's listing look timely.
		isTimely := lead < candidate.getLastEntry().duration*3/4 && (received.readDelay == 0 || !candidate.isTooEarly(received))
		addsParts := received.open != nil && !compared.regresses && isTimely
		continues := (compared.advances && len(received.entries) > 1 || addsParts) && !compared.hasConflict && !compared.hasShrunk && !candidate.isEnded
		wasPaused := !fitsCurrent && compared.lacksReupload && received.getFirstNumber() > candidate.process.first.firstListing.getFirstNumber()
		addsEnd := received.isEnded && current.process.hasReturned && received.getLastNumber() == candidate.getLastNumber() && !compared.hasConflict
		if (addsEnd || continues && (isTimely || wasPaused)) && (found == nil || lead < found.measureLead(received).Abs()) {
			found = candidate
		}
	}
	return found
}

// isOvertakenBy reports whether received is too early for the encoder of h, and skips a segment that was not uploaded since h began.
func (h *history) isOvertakenBy(received *listing, files *fileStore) bool {
	nextNumber := h.getLastNumber() + 1
	if received.getLastNumber() <= nextNumber || h.measureLead(received) < h.getLastEntry().duration {
		return false
	}
	if received.getFirstNumber() > nextNumber {
		return true
	}
	return slices.ContainsFunc(received.entries[nextNumber-received.getFirstNumber():len(received.entries)-1], func(skipped listedEntry) bool {
		path := files.resolvePath(skipped.paths)
		return (files.files[path] == nil || files.files[path].order < h.firstOrder) && !files.isUploading(path, 0, math.MaxUint64)
	})
}

// resumeProcess applies received, which continues the superseded history continued.
func (s *source) resumeProcess(continued *history, received *listing, files *fileStore) {
	current := s.getHistory()
	timeout := 2 * max(s.targetDuration, time.Second)
	hasReplacedIt := current.process.clock.arrivedAt.Sub(continued.getLastEntry().listedAt) > timeout
	isLive := received.getArrivalTime().Sub(current.getLastEntry().listedAt) < timeout
	if (current.process.hasReturned || current.run != nil && current.run.followsEnd || hasReplacedIt) && !current.isEnded && isLive {
		current.process.hasReturned = current.process.hasReturned || hasReplacedIt
		s.rejectListing(continued, received, files)
		return
	}
	s.superseded = slices.DeleteFunc(s.superseded, func(other *history) bool { return other == continued })
	resumed := s.startHistory(received)
	resumed.raiseFloor(continued.getLastNumber() + 1)
	if last := continued.getLastEntry(); last.number == resumed.getLastNumber() {
		resumed.getLastEntry().listedAt = last.listedAt // measureLead counts from it.
	}
	resumed.process = continued.process
	resumed.process.hasReturned = true
	resumed.updateClock(received)
}

// rejectListing adds received to continued, a superseded history, without publishing its segments.
func (s *source) rejectListing(continued *history, received *listing, files *fileStore) {
	continued.merge(received)
	continued.raiseFloor(received.getLastNumber() + 1)
	if !continued.process.isReported {
		continued.process.isReported = true
		files.revision++
		files.reportProblem("two encoders upload %s, and the segments of one are not published; use a second publisher for a standby", s.path)
	}
}

// findRejectedHistory returns the history of a live process whose uploads to owner are rejected, or nil.
func (a *Adapter) findRejectedHistory(owner *source, now time.Time) *history {
	for _, other := range owner.superseded {
		if other.process.isReported && !other.isEnded && now.Sub(other.getLastEntry().listedAt) < a.getOverlapTimeout() {
			return other
		}
	}
	return nil
}

// discardRejectedBodies removes the segments that a rejected process sent with its newest listings. The process that
// keeps the source may reach their names later.
func (s *source) discardRejectedBodies(files *fileStore) {
	for _, other := range s.superseded {
		for index, listed := range slices.Backward(other.entries) {
			if index < len(other.entries)-maxRejectedCount && other.getLastEntry().listedAt.Sub(listed.listedAt) > settleDelay {
				break
			}
			if !other.process.isReported || listed.isPaired {
				continue
			}
			discard := func(paths []string, maxLead time.Duration) {
				if body := files.files[files.resolvePath(paths)]; body != nil && !body.isResource && !body.isFromCurrentProcess && listed.listedAt.Sub(body.completedAt) < maxLead && !isLateBody(listed, body) {
					files.remove(body.path)
				}
			}
			discard(listed.paths, listed.followingDuration+listed.duration*3/4)
			for _, part := range listed.parts {
				discard(part.paths, listed.followingDuration+listed.duration*5/4)
			}
		}
	}
}

// chooseResourceVersion returns stored, or the file that it has replaced for the process of current if another process sent it.
func (a *Adapter) chooseResourceVersion(kind string, current *history, pending *entry, stored *file, now time.Time) (*file, error) {
	own, isKnown := current.process.files[stored.path]
	switch {
	case stored.isContested && !stored.knownAt.IsZero() && current.process.mayBeStandby:
		return nil, fmt.Errorf("its stored %s %s may be that of another encoder; restart the encoder or have it resend the file", kind, stored.path)
	case kind == kindSection && own.file == stored && own.previous != nil && a.assignToLaterProcess(kind, current, stored):
		// The other process took longer than the timeout to list a segment.
		current.process.files[stored.path] = usedFile{file: own.previous, foreignChecksum: stored.checksum}
		return own.previous, nil
	case !stored.knownAt.IsZero(), isKnown && own.checksum == stored.checksum:
	case !isKnown && stored.selected != nil && current.process.first.startedAt.Sub(stored.completedAt) > current.getReplacementTimeout(kindSection):
		return stored.selected, nil // The process has sent no file, and stored is that of a rejected one.
	case !isKnown && a.mayBeSimultaneous(current, stored):
		return nil, fmt.Errorf("its %s %s was uploaded twice within one segment, perhaps by two encoders; stop both and start one", kind, stored.path)
	case !isKnown:
		if current.process.hasReturned && kind == kindSection && a.isUsedByOverlappingProcess(current, stored) && !a.isSentByBothProcesses(current, stored) {
			return nil, fmt.Errorf("another encoder has replaced its %s %s; restart the encoder or have it resend the file", kind, stored.path)
		}
	case own.foreignChecksum == stored.checksum || a.assignToLaterProcess(kind, current, stored) || a.isUsedByOverlappingProcess(current, stored):
		current.process.files[stored.path] = usedFile{file: own.file, foreignChecksum: stored.checksum}
		return own.file, nil
	case now.Sub(stored.completedAt) < current.getReplacementTimeout(kind) && !pending.discontinuity && !a.isDraining:
		return nil, fmt.Errorf("its %s %s %w", kind, stored.path, errReplaced)
	}
	return stored, nil
}

// mayBeSimultaneous reports whether stored has replaced an unused file so quickly that either may be that of the process of
// current. That ends when the process has listed a second segment, and no other process has appeared.
func (a *Adapter) mayBeSimultaneous(current *history, stored *file) bool {
	duration := current.getLastEntry().duration
	isReplacement := func(later *file) bool { return later.completedAt.Sub(later.replacedAt) <= duration }
	if !isReplacement(stored) || current.process.first.startedAt.Sub(stored.completedAt) > duration+maxStartDelay {
		return current.process.hasAmbiguousFiles || stored.isAmbiguous // A later process may still replace it.
	}
	for _, owner := range a.sources {
		for _, other := range slices.Concat(owner.superseded, owner.histories) {
			first := other.firstListing
			isRival := other.hasOverlapped(current)
			if owner.path != current.path {
				isRival = slices.Contains(first.entries[0].initPaths, stored.path) && other.startedAt.Sub(current.process.first.startedAt).Abs() <= 2*duration
			}
			hasTwoBodies := other.process == current.process && slices.ContainsFunc(first.listNewestBodies(&a.files), func(body *file) bool {
				return isReplacement(body) && !body.replacedAt.Before(stored.startedAt) // A process that had died sent none after stored.
			})
			current.process.hasAmbiguousFiles = current.process.hasAmbiguousFiles || isRival || hasTwoBodies
		}
	}
	stored.isAmbiguous = stored.isAmbiguous || current.process.hasAmbiguousFiles
	current.process.hasAmbiguousFiles = stored.isAmbiguous
	return current.process.hasAmbiguousFiles || len(current.entries) == 1 && !current.isEnded && !a.isDraining
}

// getReplacementTimeout returns how long after a replaced resource of kind the first segment of another process is awaited.
// Only keys are replaced in ordinary use, so a section can wait for an encoder that first waits for a keyframe.
func (h *history) getReplacementTimeout(kind string) time.Duration {
	targetDuration := max(h.firstListing.targetDuration, h.getLastEntry().duration, time.Second)
	if kind == kindSection {
		return 3*targetDuration + settleDelay
	}
	return computeListingTimeout(targetDuration)
}

// assignToLaterProcess reports whether a process that began after that of current sent stored, and records it there.
func (a *Adapter) assignToLaterProcess(kind string, current *history, stored *file) (isAssigned bool) {
	for _, owner := range a.sources {
		for _, other := range slices.Concat(owner.superseded, owner.histories) {
			first := other.process.first
			// A late rendition of the same encoder may begin with a rotated key.
			isLaterProcess := first.startedAt.Sub(current.process.first.startedAt) > settleDelay && (first.restart != nil || kind == kindSection || a.isStandby(owner.path))
			listsFile := slices.Contains(first.entries[0].initPaths, stored.path) || first.entries[0].usesKey(stored.path)
			if lead := first.startedAt.Sub(stored.startedAt); isLaterProcess && listsFile && -settleDelay < lead && lead < maxSegmentDuration {
				other.process.useFile(stored)
				isAssigned = true
			}
		}
	}
	return isAssigned
}

// isSentByBothProcesses reports whether stored repeats, with no other bytes in between, the file of a process that began before that of current.
func (a *Adapter) isSentByBothProcesses(current *history, stored *file) bool {
	return slices.ContainsFunc(a.sources[current.path].superseded, func(other *history) bool {
		startedAt := other.process.first.startedAt
		return startedAt.Before(current.process.first.startedAt) && !stored.changedAt.After(startedAt) && stored.startedAt.After(startedAt)
	})
}

// isUsedByOverlappingProcess reports whether the process of another encoder than that of current uses the bytes of stored.
func (a *Adapter) isUsedByOverlappingProcess(current *history, stored *file) bool {
	for _, owner := range a.sources {
		for _, other := range slices.Concat(owner.superseded, owner.histories) {
			sharesSource := owner.path == current.path && current.process.hasReturned && other.process.hasReturned
			haveOverlapped := other.process != current.process && (sharesSource || a.isStandby(owner.path) != a.isStandby(current.path))
			if used := other.process.files[stored.path]; haveOverlapped && used.file != nil && used.checksum == stored.checksum {
				return true
			}
		}
	}
	return false
}

// findRoundEnd returns until when the process of owner may still list the segment that another source of its run has listed,
// or the zero time if it lacks none.
func (a *Adapter) findRoundEnd(owner *source) (end time.Time) {
	current := owner.getHistory()
	if current == nil || current.run == nil || current.isEnded {
		return end
	}
	for _, other := range a.sources {
		for _, sibling := range slices.Concat(other.superseded, other.histories) {
			if sibling.run == current.run && sibling.getLastNumber() == current.getLastNumber()+1 {
				end = getLaterTime(end, sibling.getLastEntry().arrivedAt.Add(settleDelay))
			}
		}
	}
	return end
}
