package hlspush

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// A run owns the section and the keys that it uploaded for its first segment. A later upload under the same name does not change
// them: it is another run's, unless it comes with a discontinuity, or is a key, which may rotate at any segment.

// The kinds of resources, as messages name them.
const (
	kindSection = "initialization section"
	kindKey     = "key"
)

// maxOwnedCount bounds history.files. It covers two segments with a section and 16 keys each.
const maxOwnedCount = 34

// These errors complete a sentence about a resource.
var (
	errMissing   = errors.New("was not uploaded, or only by an earlier encoder process; restart the encoder or have it resend the file")
	errAmbiguous = errors.New("may be that of either of two encoders; " + conflictAdvice)
	errUploading = errors.New("is still being uploaded")
	// errReplaced marks the wait for a run that claims the resource.
	errReplaced = errors.New("was replaced, perhaps by another encoder process")
)

// resourceRequest asks for the section or a key of pending, an entry of history whose segment or first part is body.
type resourceRequest struct {
	kind    string
	history *history
	pending *entry
	body    *file
	now     time.Time
}

// bindResources returns a Segment with only the initialization section and the keys of pending, whose segment is body.
func (a *Adapter) bindResources(current *history, pending *entry, body *file, now time.Time) (bound Segment, err error) {
	findKeys := func(listedKeys []listedKey) (keys []segment.Key, err error) {
		for _, listed := range listedKeys {
			resource, err := a.findResource(resourceRequest{kindKey, current, pending, body, now}, listed.paths)
			if err != nil {
				return nil, err
			}
			keys = append(keys, segment.Key{Attributes: listed.attributes, Resource: resource})
		}
		return keys, nil
	}
	if bound.Init, err = a.findResource(resourceRequest{kindSection, current, pending, body, now}, pending.initPaths); err != nil {
		return bound, err
	}
	if bound.InitKeys, err = findKeys(pending.initKeys); err != nil {
		return bound, err
	}
	if bound.Keys, err = findKeys(pending.keys); err != nil {
		return bound, err
	}
	return bound, a.verifyRestoredKeys(pending, bound.Keys, body.data)
}

// findResource returns the upload to one of paths that belongs to the segment of r. The result is nil if paths is empty.
func (a *Adapter) findResource(r resourceRequest, paths []string) (*segment.Resource, error) {
	path, current := a.files.resolvePath(paths), r.history
	if path == "" {
		return nil, nil
	}
	newest := cmp.Or(a.files.files[path], current.files[path])
	if newest != nil && r.kind == kindSection && a.isSectionLost(r, newest) {
		a.files.remove(path)
		a.files.revision++
		delete(current.files, path)
		newest = nil
	}
	if newest == nil {
		a.lacksResource = true
	}
	chosen, err := a.chooseVersion(r, newest)
	if (err == errMissing || err == errAmbiguous) && r.pending.resourceMissingAt.IsZero() {
		r.pending.resourceMissingAt = r.now
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("its %s %s %w", r.kind, path, err)
	case len(chosen.data) > MaxResourceSize:
		return nil, fmt.Errorf("its %s %s has %d bytes, which exceeds the limit of %d", r.kind, path, len(chosen.data), MaxResourceSize)
	case r.kind == kindKey && current.isKeyLost(r.pending, r.body, chosen, &a.files):
		return nil, fmt.Errorf("its stored key %s does not decrypt it; restart the encoder or have it resend the file", path)
	}
	a.files.useAsResource(newest, r.now)
	if later := current.findLastReady(); current.files[path] != chosen && (later == nil || later.number < r.pending.number) {
		current.ownFile(chosen)
		a.files.revision++
	}
	if r.kind == kindKey {
		current.recordDecryption(r.pending, r.body, chosen)
	}
	if chosen.resource == nil {
		chosen.resource = &segment.Resource{Extension: getExtension(path), Data: chosen.data, Path: path}
	}
	return chosen.resource, nil
}

func (h *history) ownFile(owned *file) {
	if h.files[owned.path] = owned; len(h.files) > maxOwnedCount {
		delete(h.files, slices.MinFunc(slices.Collect(maps.Values(h.files)), func(a, b *file) int { return cmp.Compare(a.order, b.order) }).path)
	}
}

// chooseVersion returns newest or an upload that it has replaced. newest may be nil.
func (a *Adapter) chooseVersion(r resourceRequest, newest *file) (chosen *file, err error) {
	if newest == nil {
		return nil, errMissing
	}
	own := r.history.files[newest.path]
	if r.kind == kindKey {
		if decrypting := findDecryptingKey(r.pending, r.body.data, newest, own); decrypting != nil {
			return decrypting, nil
		}
	}
	restored := newest.listVersions()[len(newest.earlier)]
	if own == nil && !restored.knownAt.IsZero() && a.isPreviousEncoder(a.sources[r.history.path], r.history) {
		own = restored
	}
	if own == nil || own.isAmbiguous || own.changedOrder > r.getBound() && r.history.hasDiscontinuityAfter(r.pending.number) {
		chosen, err = a.chooseFirstVersion(r, newest)
	} else {
		chosen, err = a.chooseLaterVersion(r, newest, own)
	}
	if err == nil && chosen.isAmbiguous {
		return nil, errAmbiguous
	}
	return chosen, err
}

// getBound returns the upload order before which a resource of the segment of r must have begun.
func (r resourceRequest) getBound() uint64 {
	if r.history.hasDiscontinuityAfter(r.pending.number) && r.body.order < r.pending.listedOrder {
		return r.body.order // The next process has listed the segment.
	}
	return max(r.body.order, r.pending.listedOrder)
}

// listPrecedingVersions returns the versions of newest whose bytes were sent before the segment of r, newest first.
func (r resourceRequest) listPrecedingVersions(newest *file) []*file {
	return slices.DeleteFunc(newest.listVersions(), func(version *file) bool { return version.changedOrder > r.getBound() })
}

// chooseFirstVersion is chooseVersion for a run that owns no file under that path.
func (a *Adapter) chooseFirstVersion(r resourceRequest, newest *file) (*file, error) {
	current, preceding := r.history, r.listPrecedingVersions(newest)
	// A predecessor that is still running may resend its file after this run has sent its own.
	if len(preceding) > 1 && a.isResent(current, preceding[0]) && a.isFresh(current, preceding[1]) {
		preceding = preceding[1:]
	}
	chosen := newest
	if len(preceding) > 0 && (a.isFresh(current, preceding[0]) || !a.isFresh(current, newest) || current.isClosed) {
		chosen = preceding[0]
	}
	isLate := chosen.changedOrder > r.getBound()
	mayBeOvertaken := r.kind == kindSection && (isLate || r.now.Sub(r.pending.listedAt) < current.getClaimTimeout(r.kind))
	switch {
	case a.files.isUploading(chosen.path, chosen.order, r.getBound()), mayBeOvertaken && a.files.isUploading(chosen.path, 0, r.getBound()):
		return nil, errUploading
	case isLate && (current.isClosed || r.kind == kindSection && current.precedesNewSection(r.pending, r.body, chosen)):
		return nil, errors.New("was uploaded only for a later discontinuity or encoder process")
	case chosen.order > current.lastOrder && r.mayBelongToSuccessor(chosen):
		// Only a later listing of this history shows that the encoder did not restart.
		return nil, errors.New("arrived so late that it may be from the next encoder process")
	case current.isClosed && len(current.firstListing.entries) > 1 && a.hasMissedFiles(current) && !a.isOnlyRestoredVersion(r, chosen):
		return nil, errAmbiguous // The file may be that of the run which has superseded current.
	case a.isFresh(current, chosen):
		if len(preceding) > 1 && a.mayBeSimultaneous(r, chosen, preceding[1]) {
			return nil, errors.New("was uploaded twice within one segment, perhaps by two encoders; " + conflictAdvice)
		}
	case chosen.failedReplacement.order > 0 && !a.continuesLiveRun(r):
		return nil, errMissing
	case r.now.Sub(r.pending.listedAt) < a.getReorderTimeout() && !a.isDraining:
		return nil, errors.New("may still be replaced by the restarted encoder")
	default:
		return a.inheritVersion(r, newest, chosen)
	}
	return chosen, nil
}

// continuesLiveRun reports whether the history of r began without a pause after one whose timestamps it continues, as when
// another run's EXT-X-ENDLIST has ended that one.
func (a *Adapter) continuesLiveRun(r resourceRequest) bool {
	return len(r.history.firstListing.entries) > 1 && slices.ContainsFunc(a.sources[r.history.path].superseded, func(older *history) bool {
		isPrompt := r.history.startedAt.Sub(older.suppliedAt) < older.getListingTimeout()
		return isPrompt && older.compareTimestamp(&r.pending.listedEntry, 0, r.body) == continuityKept
	})
}

// inheritVersion returns the file of an earlier run for one that has sent none. previous is the last of the versions of newest
// that precede the segment of r.
func (a *Adapter) inheritVersion(r resourceRequest, newest, previous *file) (*file, error) {
	if slices.ContainsFunc(newest.listVersions(), func(unused *file) bool {
		isRecent := r.history.startedAt.Sub(unused.completedAt) < 2*r.history.getClaimTimeout(r.kind)
		return unused.order < previous.order && unused.resource == nil && isRecent
	}) {
		return nil, errAmbiguous
	}
	var continued *file
	hasOtherOwner := false
	for _, older := range a.sources[r.history.path].superseded {
		switch owned := older.files[previous.path]; {
		case owned == nil:
		case older.isDirectlyContinuedBy(r.pending, r.body):
			if continued != nil && continued.checksum != owned.checksum {
				return nil, errAmbiguous
			}
			continued = owned
		case owned.checksum != previous.checksum:
			hasOtherOwner = hasOtherOwner || older.getLastEntry().listedAt.After(previous.completedAt.Add(older.getListingTimeout()))
		}
	}
	switch {
	case continued != nil:
	case hasOtherOwner:
		return nil, errAmbiguous
	case a.hasMissedFiles(r.history) && a.isOnlyRestoredVersion(r, previous):
		return previous, nil
	case a.hasMissedFiles(r.history):
		return nil, errAmbiguous
	}
	previous = cmp.Or(continued, previous)
	if r.kind == kindSection {
		a.output.ReportProblem("the restarted encoder did not send its %s %s; its segments get the previous one", r.kind, previous.path)
	}
	return previous, nil
}

// isFresh reports whether version may have been uploaded for the run of current, rather than left by an earlier one.
func (a *Adapter) isFresh(current *history, version *file) bool {
	for _, older := range a.sources[current.path].listHistories() {
		if owned := older.files[version.path]; older.firstOrder < current.firstOrder && owned != nil && version.order <= owned.order {
			return false
		}
	}
	isOldKey := len(version.data) == keySize && current.restart != nil && version.order <= current.restart.lastOrder &&
		current.getLastEntry().listedAt.Sub(version.completedAt) > current.getClaimTimeout(kindSection)
	return current.restart == nil || version.knownAt.IsZero() && !isOldKey
}

// isResent reports whether version has the bytes of another run than that of current, which was still listing at that time.
func (a *Adapter) isResent(current *history, version *file) bool {
	for _, owner := range a.sources {
		for _, other := range owner.listHistories() {
			owned := other.files[version.path]
			isOtherRun := other != current && (other.path == current.path || other.isWithheld)
			if isOtherRun && owned != nil && owned.checksum == version.checksum && version.startedAt.Sub(other.getLastEntry().listedAt) < settleDelay {
				return true
			}
		}
	}
	return false
}

// mayBelongToSuccessor reports whether version, which followed the last listing, replaces a file that the segment of r lacked.
func (r resourceRequest) mayBelongToSuccessor(version *file) bool {
	cutoff := version.completedAt.Add(-r.pending.duration * 3 / 4)
	wasMissing := slices.ContainsFunc(r.history.entries, func(waiting *entry) bool {
		lacked := !waiting.resourceMissingAt.IsZero() && waiting.resourceMissingAt.Before(cutoff)
		return waiting.state == statePending && lacked && waiting.usesFile(version.path)
	})
	return wasMissing || r.kind == kindSection && version.followsFailure && version.order > r.body.order && len(r.history.entries) == 1
}

// mayBeSimultaneous reports whether chosen replaced an unused upload so quickly that either may be that of the run of r. If a
// second run shows itself, by a history or by a second body, both are ambiguous. Otherwise the earlier one's process has died.
func (a *Adapter) mayBeSimultaneous(r resourceRequest, chosen, replaced *file) bool {
	current, timeout := r.history, r.history.getClaimTimeout(r.kind)
	isAccountedFor := replaced.resource != nil || !replaced.knownAt.IsZero()
	isResolved := replaced.isAmbiguous && !chosen.isAmbiguous
	if isAccountedFor || isResolved || current.startedAt.Sub(replaced.completedAt) > 2*timeout {
		return false
	}
	hasTwoBodies := slices.ContainsFunc(current.listEntriesBefore(current.getLastNumber()+1), func(listed *entry) bool {
		body := a.files.findNewestBody(&listed.listedEntry)
		return body != nil && len(body.earlier) > 0 && body.earlier[0].order > chosen.order
	})
	for _, owner := range a.sources {
		for _, other := range owner.listHistories() {
			isOtherLadder := a.isDisplaced(other.path) != a.isDisplaced(current.path)
			isOtherRun := other != current && (other.path == current.path || other.run != current.run || isOtherLadder)
			usesFile := other.firstListing.entries[0].usesFile(chosen.path)
			if hasTwoBodies || isOtherRun && usesFile && other.firstListing.receivedAt.After(chosen.startedAt) && other.files[chosen.path] == nil {
				a.files.markAmbiguous(chosen)
			}
		}
	}
	return chosen.isAmbiguous || r.now.Sub(chosen.completedAt) < timeout && !a.isDraining
}

// chooseLaterVersion is chooseVersion for a run that owns own.
func (a *Adapter) chooseLaterVersion(r resourceRequest, newest, own *file) (*file, error) {
	current := r.history
	spanStart, spanOrder := current.findSpanStart(r.pending)
	// A run that has inherited its section, or has passed a discontinuity since, may still send one.
	isSettled := r.kind == kindSection && own.order > spanOrder && own.knownAt.IsZero() && a.isFresh(current, own)
	keepsMuxer := isSettled && current.clock.isConfirmed && current.compareTimestamp(&r.pending.listedEntry, 0, r.body) == continuityKept
	preceding := slices.DeleteFunc(r.listPrecedingVersions(newest), func(version *file) bool {
		return version.checksum != own.checksum && (version.order < own.order || a.isClaimed(r, version))
	})
	switch {
	case !keepsMuxer && !current.isClosed && a.files.isUploading(own.path, newest.order, r.getBound()):
		return nil, errUploading
	case !keepsMuxer && !current.isClosed && newest.checksum != own.checksum && r.mayBeFirstOfClaimant(newest) && !a.isDraining:
		return nil, errReplaced
	case len(preceding) == 0 || preceding[0].checksum == own.checksum:
		return own, nil
	}
	sent := preceding[0]
	awaitedSince := sent.completedAt
	if r.pending.canVerifyKey(own.path, r.body.data) {
		awaitedSince = getLaterTime(awaitedSince, r.pending.listedAt) // The next segment may show that the key is a raw one.
	}
	if a.hasMissedRestart(current) {
		awaitedSince = getLaterTime(awaitedSince, a.newestRun.startedAt) // The restart may still show in this source.
	}
	isAwaited := r.now.Sub(awaitedSince) < current.getClaimTimeout(r.kind) && !a.isDraining
	switch isConfirmed := sent.order != sent.changedOrder && sent.isReported; {
	case spanStart != nil && own.order <= spanOrder && sent.changedAt.Sub(spanStart.listedAt) < spanStart.duration*3/4, isConfirmed:
		return sent, nil
	case keepsMuxer:
		if !isAwaited && !sent.isReported {
			sent.isReported = true
			a.output.ReportProblem("the %s %s was replaced without a discontinuity or a restart, so %s keeps its own; if the new one is right, "+
				"restart the encoder or have it resend the file", r.kind, own.path, current.path)
		}
		return own, nil
	case isAwaited:
		return nil, errReplaced
	case isSettled && !a.hasMissedRestart(current):
		sent.isReported = true
		return nil, errors.New("was replaced without a discontinuity, and its timestamps cannot be read; restart the encoder or have it resend the file")
	}
	return sent, nil
}

// mayBeFirstOfClaimant reports whether the body of r may be the first segment of the run that sent section, whose listing would follow at once.
func (r resourceRequest) mayBeFirstOfClaimant(section *file) bool {
	isRecent := r.kind == kindSection && !r.pending.discontinuity && r.body.completedAt.Sub(section.completedAt).Abs() < 2*r.pending.duration
	return isRecent && r.now.Sub(getLaterTime(r.pending.listedAt, r.body.completedAt)) < settleDelay
}

// findSpanStart returns the last entry of h with a discontinuity up to pending, or nil, and the upload order after which a
// section for that entry can have begun.
func (h *history) findSpanStart(pending *entry) (start *entry, order uint64) {
	if pending.discontinuity {
		start = pending
	}
	for _, listed := range slices.Backward(h.entries) {
		if start != nil && listed.number < start.number {
			return start, cmp.Or(listed.bodyOrder, listed.listedOrder)
		} else if listed.discontinuity && listed.number < pending.number {
			start = listed
		}
	}
	return nil, 0
}

// getClaimTimeout returns how long after a replaced resource of kind the first segment of another run is awaited.
// Only keys are replaced in ordinary use, so a section can wait for an encoder that first waits for a keyframe.
func (h *history) getClaimTimeout(kind string) time.Duration {
	if kind == kindSection {
		return 2*h.getListingTimeout() - settleDelay
	}
	return h.getListingTimeout()
}

// isClaimed reports whether another run than that of r began after the upload of version and lists its path, or has resent it.
func (a *Adapter) isClaimed(r resourceRequest, version *file) bool {
	if r.history.foreignChecksums[version.path] == version.checksum && !r.pending.discontinuity {
		return true
	}
	for _, owner := range a.sources {
		for _, other := range owner.listHistories() {
			// A late rendition of the same encoder may begin with a rotated key.
			isOtherLadder := a.isDisplaced(other.path) != a.isDisplaced(r.history.path) || a.isDisplaced(r.history.path) && other.run != r.history.run ||
				other.run != r.history.run && r.kind == kindSection && !a.hasMissedRestart(r.history)
			isOtherRun := other.path == r.history.path || isOtherLadder
			isLater := other.firstOrder > r.history.firstOrder && other.firstListing.receivedAt.Sub(version.changedAt) > -settleDelay
			if isOtherRun && isLater && other.firstListing.entries[0].usesFile(version.path) {
				r.history.foreignChecksums[version.path] = version.checksum
				return true
			}
		}
	}
	return a.isResent(r.history, version)
}

// hasMissedRestart reports whether the other renditions of the ladder of h have restarted since h began, and h has not. Lost
// uploads can hide a restart in one playlist.
func (a *Adapter) hasMissedRestart(h *history) bool {
	return !h.isClosed && !a.isDisplaced(h.path) && !a.newestRun.restartedAt.IsZero() && h.startedAt.Before(a.newestRun.restartedAt)
}

// isSectionLost reports whether a failed replacement of section may have been that of the segment of r: no segment has used
// section, or no segment since the last discontinuity is paired, and the replacement began after the entry before that was listed.
func (a *Adapter) isSectionLost(r resourceRequest, section *file) bool {
	h, pending := r.history, r.pending
	if h.files[section.path] == nil && section.resource == nil && section.knownAt.IsZero() && section.isSuperseded() {
		return section.failedReplacement.order < r.getBound()
	}
	for next, previous := pending, h.findEntry(pending.number-1); previous != nil && !next.isPaired; next, previous = previous, h.findEntry(previous.number-1) {
		if next.discontinuity {
			return section.failedReplacement.order > previous.listedOrder && (next == pending || section.failedReplacement.order < pending.listedOrder)
		}
	}
	return false
}

// precedesNewSection reports whether the bytes of section first arrived after body, the segment of pending, either much later or in
// place of an earlier upload, and a discontinuity follows pending. They are then those of the segments after that discontinuity.
func (h *history) precedesNewSection(pending *entry, body, section *file) bool {
	delay := section.changedAt.Sub(body.startedAt)
	isSecondUpload := delay > 0 && (section.followsFailure || len(section.earlier) > 0) && section.order < pending.listedOrder
	return (delay > pending.duration*3/4 || isSecondUpload) && slices.ContainsFunc(append(slices.Clip(h.entries), h.open), func(later *entry) bool {
		return later != nil && later.number > pending.number && later.discontinuity && later.listedOrder > section.order
	})
}
