package hlspush

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Two encoder processes may upload under the same names at once. The second looks like a restart until the first lists
// its next segment. The first then gets its own files back, and keeps the source. See journal/n14-overlapping-encoders.md.

const (
	// maxSupersededCount bounds source.superseded.
	maxSupersededCount = 3
	// maxProcessFileCount bounds process.files. It covers two segments with a section and 16 keys each.
	maxProcessFileCount = 34
)

// process is one encoder process, as one source knows it. Its histories share it.
type process struct {
	// first is its first history.
	first *history
	// files holds the resources that its segments last used, by path.
	files map[string]usedFile
	// multivariant was the uploaded one when its last segment was appended.
	multivariant *uploadedMultivariant
	// hasReturned is true once it has continued after another process, and isReported once its uploads were rejected.
	hasReturned, isReported bool
}

type usedFile struct {
	*file
	// foreignChecksum is that of the last file that another process sent under this path, or 0.
	foreignChecksum uint32
}

func (p *process) useFile(used *file) {
	p.files[used.path] = usedFile{used, p.files[used.path].foreignChecksum}
	if len(p.files) > maxProcessFileCount {
		delete(p.files, slices.MinFunc(slices.Collect(maps.Values(p.files)), func(a, b usedFile) int {
			return cmp.Or(a.usedAt.Compare(b.usedAt), cmp.Compare(a.order, b.order))
		}).path)
	}
}

// measureLead returns how much earlier received arrived than the live encoder of h would send it.
func (h *history) measureLead(received *listing) time.Duration {
	return h.measureInterval(h.getLastNumber()+1, received.getLastNumber()+1) - received.receivedAt.Sub(h.getLastEntry().listedAt)
}

// findContinuedHistory returns the superseded history that received continues rather than the current one, or nil.
// withCurrent is its comparison with the current one.
func (s *source) findContinuedHistory(received *listing, withCurrent comparison, files *fileStore) (found *history) {
	current := s.getHistory()
	fitsCurrent := !withCurrent.isUnrelated() && !withCurrent.hasConflict && !withCurrent.isRestart()
	if fitsCurrent && !current.isOvertakenBy(received, files) {
		return nil
	}
	for _, candidate := range s.superseded {
		compared, lead := compareListing(candidate, received, files), candidate.measureLead(received).Abs()
		isTimely := lead < candidate.getLastEntry().duration*3/4
		continues := compared.advances && len(received.entries) > 1 && !compared.hasConflict && !compared.hasShrunk && !candidate.isEnded
		wasPaused := !fitsCurrent && compared.lacksReupload && received.getFirstNumber() > candidate.process.first.firstListing.getFirstNumber()
		addsEnd := received.isEnded && current.process.hasReturned && received.getLastNumber() == candidate.getLastNumber() && !compared.hasConflict
		if (addsEnd || continues && (isTimely || wasPaused)) && (found == nil || lead < found.measureLead(received).Abs()) {
			found = candidate
		}
	}
	return found
}

// isOvertakenBy reports whether received is too early for the encoder of h, and skips a segment that was not uploaded.
func (h *history) isOvertakenBy(received *listing, files *fileStore) bool {
	nextNumber := h.getLastNumber() + 1
	if received.getLastNumber() <= nextNumber || h.measureLead(received) < h.getLastEntry().duration {
		return false
	}
	if received.getFirstNumber() > nextNumber {
		return true
	}
	path := files.resolvePath(received.entries[nextNumber-received.getFirstNumber()].paths)
	return files.files[path] == nil && !files.isUploading(path, 0, math.MaxUint64)
}

// resumeProcess applies received, which continues the superseded history continued.
func (s *source) resumeProcess(continued *history, received *listing, files *fileStore) {
	current := s.getHistory()
	if current.process.hasReturned && !current.isEnded && received.receivedAt.Sub(current.getLastEntry().listedAt) < 2*max(s.targetDuration, time.Second) {
		continued.merge(received)
		continued.raiseFloor(received.getLastNumber() + 1)
		if !continued.process.isReported {
			continued.process.isReported = true
			files.reportProblem("two encoders upload %s, and the segments of one are not published; use a second publisher for a standby", s.path)
		}
		return
	}
	s.superseded = slices.DeleteFunc(s.superseded, func(other *history) bool { return other == continued })
	resumed := s.startHistory(received)
	resumed.raiseFloor(continued.getLastNumber() + 1)
	resumed.process = continued.process
	resumed.process.hasReturned = true
}

// updateProcessMultivariant gives a process that has returned its own multivariant playlist again, and otherwise records the present one.
func (a *Adapter) updateProcessMultivariant(current *history) {
	own := current.process
	if own.first != current && current.anchor == nil && own.multivariant != nil {
		a.setUploadedMultivariant(own.multivariant)
	}
	own.multivariant = a.uploaded
}

// chooseResourceVersion returns stored, or the file that it has replaced for the process of current if another process sent it.
func (a *Adapter) chooseResourceVersion(kind string, current *history, pending *entry, stored *file, now time.Time) (*file, error) {
	own, isKnown := current.process.files[stored.path]
	switch {
	case !stored.knownAt.IsZero(), isKnown && own.checksum == stored.checksum:
	case kind == kindKey && current.hasChangedRun && !current.process.hasReturned: // Only another source has shown the restart.
	case !isKnown:
		if current.process.hasReturned && kind == kindSection && a.assignToOtherProcess(kind, current, stored) {
			return nil, fmt.Errorf("another encoder has replaced its %s %s; restart the encoder or have it resend the file", kind, stored.path)
		}
	case own.foreignChecksum == stored.checksum || a.assignToOtherProcess(kind, current, stored):
		current.process.files[stored.path] = usedFile{own.file, stored.checksum}
		return own.file, nil
	case now.Sub(stored.completedAt) < a.getTargetDuration()*3/2+settleDelay && !pending.discontinuity && !a.isDraining:
		return nil, fmt.Errorf("its %s %s was replaced, perhaps by another encoder process", kind, stored.path)
	}
	return stored, nil
}

// assignToOtherProcess reports whether a process that overlaps that of current sent stored, and records it there.
func (a *Adapter) assignToOtherProcess(kind string, current *history, stored *file) (isAssigned bool) {
	_, hasOwnFile := current.process.files[stored.path]
	for _, owner := range a.sources {
		for _, other := range slices.Concat(owner.superseded, owner.histories) {
			if other.process == current.process {
				continue
			}
			first, used := other.process.first, other.process.files[stored.path]
			// A late rendition of the same encoder may begin with a rotated key.
			isLaterProcess := first.startedAt.Sub(current.process.first.startedAt) > settleDelay && (first.restart != nil || kind == kindSection)
			listsFile := slices.Contains(first.entries[0].initPaths, stored.path) || first.entries[0].usesKey(stored.path)
			if hasOwnFile && isLaterProcess && listsFile && stored.startedAt.Sub(first.startedAt) < settleDelay {
				other.process.useFile(stored)
				isAssigned = true
			}
			haveOverlapped := current.process.hasReturned && other.process.hasReturned && slices.Contains(owner.histories, current)
			isAssigned = isAssigned || haveOverlapped && used.file == stored
		}
	}
	return isAssigned
}
