package hlspush

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// The kinds of resources, as messages name them.
const (
	kindSection = "initialization section"
	kindKey     = "key"
)

var errUploading = errors.New("has not finished")

// collectResources returns the initialization section and the keys of pending, whose segment is body.
func (a *Adapter) collectResources(current *history, pending *entry, body *file, now time.Time) (entryResources, error) {
	findKeys := func(listedKeys []listedKey) (keys []segment.Key, err error) {
		for _, listed := range listedKeys {
			resource, err := a.findResource(kindKey, listed.paths, current, pending, body, now)
			if err != nil {
				return nil, err
			}
			keys = append(keys, segment.Key{Attributes: listed.attributes, Resource: resource})
		}
		return keys, nil
	}

	var resources entryResources
	var err error
	if resources.init, err = a.findResource(kindSection, pending.initPaths, current, pending, body, now); err != nil {
		return resources, err
	}
	if resources.initKeys, err = findKeys(pending.initKeys); err != nil {
		return resources, err
	}
	if resources.keys, err = findKeys(pending.keys); err != nil {
		return resources, err
	}
	return resources, a.verifyRestoredKeys(pending, resources.keys, body.data)
}

// findResource returns the file at one of paths if it belongs to the encoder process that listed pending. The result
// is nil if paths is empty.
func (a *Adapter) findResource(kind string, paths []string, current *history, pending *entry, body *file, now time.Time) (*segment.Resource, error) {
	path := a.files.resolvePath(paths)
	if path == "" {
		return nil, nil
	}
	stored := a.files.files[path]
	if awaited := pending.awaitedKeys[path]; awaited != nil {
		stored = awaited
	}
	if replaced := current.findReplacedSection(pending, body, stored); kind == kindSection && replaced != nil {
		return replaced, nil
	}
	if stored != nil {
		own, err := a.chooseResourceVersion(kind, current, pending, stored, now)
		if decrypting := findDecryptingKey(pending, body.data, stored, cmp.Or(current.process.files[path].file, stored.selected)); kind == kindKey && decrypting != nil {
			own, err = decrypting, nil
		}
		if err != nil && kind == kindKey {
			if pending.awaitedKeys == nil {
				pending.awaitedKeys = map[string]*file{}
			}
			pending.awaitedKeys[path] = stored
		}
		if err != nil {
			return nil, err
		}
		if !a.isStandby(current.path) && (own != stored || a.uploaded == nil || a.uploaded.lists(current.path)) {
			a.files.selectVersion(stored, own)
		}
		stored = own
	}
	precedesRestart := stored != nil && stored != current.process.files[path].file && current.restart != nil && max(stored.order, stored.confirmedOrder) <= current.restart.lastOrder
	if precedesRestart && !a.files.failedAt[path].IsZero() || stored != nil && kind == kindSection && current.isSectionLostAt(pending, stored) {
		// The restarted encoder tried to replace the file.
		a.files.remove(path)
		a.files.revision++
		stored = nil
	}
	replacesLostSection := kind == kindSection && stored != nil && stored.followsFailure && stored.order > body.order && len(current.entries) == 1 && current.process.files[path].file == nil
	switch {
	case stored == nil:
		a.lacksResource = true
		if pending.resourceMissingAt.IsZero() {
			pending.resourceMissingAt = now
		}
		return nil, fmt.Errorf("its %s %s was not uploaded, or only by an earlier encoder process; restart the encoder or have it resend the file", kind, path)
	case len(stored.data) > maxResourceSize:
		return nil, fmt.Errorf("its %s %s has %d bytes, which exceeds the limit of %d", kind, path, len(stored.data), maxResourceSize)
	case kind == kindKey && current.process.isKeyLost(pending, body, stored, &a.files):
		return nil, fmt.Errorf("its stored key %s does not decrypt it; restart the encoder or have it resend the file", path)
	case kind == kindSection && current.precedesNewSection(pending, body, stored):
		return nil, fmt.Errorf("its %s %s was uploaded only for a later discontinuity", kind, path)
	case a.files.isUploading(path, stored.order, max(pending.listedOrder, body.order)) && !(current.isClosed && kind == kindSection && stored == current.process.files[path].file):
		return nil, fmt.Errorf("the upload of its %s %s %w", kind, path, errUploading)
	case stored.order > current.lastOrder && (replacesLostSection || current.wasResourceMissing(path, stored.completedAt.Add(-pending.duration*3/4))):
		// Only a later listing of this history shows that the encoder did not restart.
		return nil, fmt.Errorf("its %s %s arrived so late that it may be from the next encoder process", kind, path)
	case precedesRestart && now.Sub(pending.listedAt) < a.getReorderTimeout():
		return nil, fmt.Errorf("the restarted encoder may still replace its %s %s", kind, path)
	case precedesRestart && kind == kindSection:
		a.output.ReportProblem("the restarted encoder did not send its %s %s; its segments get the previous one", kind, path)
	}
	a.files.useAsResource(stored, now)
	current.process.useFile(stored)
	if kind == kindKey {
		current.process.recordDecryption(pending, body, stored)
	}
	stored.confirmedOrder = max(stored.confirmedOrder, current.firstOrder)
	if stored.resource == nil {
		stored.resource = &segment.Resource{Extension: getExtension(path), Data: stored.data, Path: path}
	}
	return stored.resource, nil
}

// wasResourceMissing reports whether an entry of h that is still pending lacked the resource path before cutoff.
func (h *history) wasResourceMissing(path string, cutoff time.Time) bool {
	return slices.ContainsFunc(h.entries, func(waiting *entry) bool {
		wasMissing := !waiting.resourceMissingAt.IsZero() && waiting.resourceMissingAt.Before(cutoff)
		return waiting.state == statePending && wasMissing && (slices.Contains(waiting.initPaths, path) || waiting.usesKey(path))
	})
}

// isSectionLostAt reports whether a failed replacement of section may have been that of pending: no segment has used section, or
// no segment since the last discontinuity is paired, and the replacement began after the entry before that discontinuity was listed.
func (h *history) isSectionLostAt(pending *entry, section *file) bool {
	if section.resource == nil && section.knownAt.IsZero() && section.isSuperseded() {
		return true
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
	isSecondUpload := delay > 0 && (section.followsFailure || !section.replacedAt.IsZero()) && section.order < pending.listedOrder
	return (delay > pending.duration*3/4 || isSecondUpload) && h.hasDiscontinuityAfterUpload(pending, section)
}

// findReplacedSection returns the section of the predecessor of pending if stored, which may be nil, replaced it after body, the segment
// of pending, and for a later discontinuity. It otherwise returns nil.
func (h *history) findReplacedSection(pending *entry, body, stored *file) *segment.Resource {
	previous := h.findEntry(pending.number - 1)
	if stored == nil || previous == nil || !previous.isPaired || pending.discontinuity || stored.order < body.order || !h.hasDiscontinuityAfterUpload(pending, stored) {
		return nil
	}
	own := h.process.files[stored.path]
	replaced := own.file
	if replaced == stored {
		replaced = own.previous
	}
	if replaced == nil || replaced.checksum == stored.checksum || replaced.order > body.order {
		return nil
	}
	return replaced.resource
}

// hasDiscontinuityAfterUpload reports whether an entry after pending has a discontinuity, and was listed after the upload of section began.
func (h *history) hasDiscontinuityAfterUpload(pending *entry, section *file) bool {
	return slices.ContainsFunc(append(slices.Clip(h.entries), h.open), func(later *entry) bool {
		return later != nil && later.number > pending.number && later.discontinuity && later.listedOrder > section.order
	})
}
