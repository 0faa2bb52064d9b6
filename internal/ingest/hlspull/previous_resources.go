package hlspull

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// An encoder that restarts may overwrite its key and initialization section. The origin then no longer has the files of
// the segments before the discontinuity, so a pull that has yet to relay those segments uses its own copies.

// previousPrefix starts the local name of such a copy, which keeps it apart from the present file.
const previousPrefix = "previous-"

// resourceCopies holds the keys and the initialization section of the entry at msn.
type resourceCopies struct {
	msn uint64
	// bodies is keyed by the result of getResourceName.
	bodies map[string][]byte
	// change is nil unless refreshSampleKey waits for the next entry.
	change *keyChange
}

func getResourceName(localPath string) string {
	return strings.TrimPrefix(path.Base(localPath), previousPrefix)
}

// newResourceCopies returns the copies that published, a record of an earlier process, embeds.
func newResourceCopies(published *segment.Record) resourceCopies {
	copies := resourceCopies{msn: published.Source.Number, bodies: map[string][]byte{}}
	for _, resource := range published.Resources() {
		copies.bodies[getResourceName(resource.Path)] = resource.Data
	}
	return copies
}

// resourceVersion names the files with which the entries between two discontinuities are relayed.
type resourceVersion int

const (
	versionPresent resourceVersion = iota
	versionCopied
	// versionLost is neither the copy nor the present file. Such entries are not relayed.
	versionLost
)

// assignResourceVersions sets source.versions for those of entries that the cursor has not passed.
func (f *follower) assignResourceVersions(ctx context.Context, source *mirror, entries []playlist.Entry) {
	versions := map[uint64]resourceVersion{}
	for start, end := 0, 0; start < len(entries) && len(f.copies.bodies) > 0; start = end {
		for end = start + 1; end < len(entries) && (!entries[end].Discontinuity || entries[end].MSN <= f.copies.msn); {
			end++
		}
		pending := slices.DeleteFunc(slices.Clone(entries[start:end]), func(entry playlist.Entry) bool { return entry.MSN < f.cursor.nextMSN || entry.Gap })
		if len(pending) == 0 {
			continue
		}
		version := f.chooseResourceVersion(ctx, source, entries[start], pending[0], entries[end:])
		for _, entry := range pending {
			versions[entry.MSN] = version
		}
		if version == versionLost {
			f.omitEntries(ctx, versions, pending)
		}
	}
	source.previousBodies, source.versions = f.copies.bodies, versions
}

// omitEntries gives lost, which may be empty, versionLost in versions, and reports them.
func (f *follower) omitEntries(ctx context.Context, versions map[uint64]resourceVersion, lost []playlist.Entry) {
	for _, entry := range lost {
		versions[entry.MSN] = versionLost
	}
	if len(lost) > 0 {
		f.puller.reportError(ctx, fmt.Errorf("segments %d to %d of %s were not published: the origin has overwritten their key or initialization section",
			lost[0].MSN, lost[len(lost)-1].MSN, f.path))
	}
}

// chooseResourceVersion returns the version for the entries from first to the next discontinuity, with which later starts.
// pending is the first of them that has yet to be relayed.
func (f *follower) chooseResourceVersion(ctx context.Context, source *mirror, first, pending playlist.Entry, later []playlist.Entry) resourceVersion {
	followsDiscontinuity := first.Discontinuity && first.MSN > f.copies.msn
	switch {
	case len(later) == 0 && (followsDiscontinuity || f.resources != nil):
		return versionPresent
	case len(later) > 0 && !followsDiscontinuity && first.MSN <= f.copies.msn+1, len(later) == 0 && f.precedesUnlistedRestart(ctx, source, pending):
		return versionCopied
	}
	// The entries lie between two discontinuities, or one may have expired before them, or have yet to be listed after them.
	candidates, key := []resourceVersion{versionPresent, versionCopied}, source.findSegmentKey(pending)
	_, files := source.localizeResources(pending)
	for _, resource := range files {
		copied := f.copies.bodies[getResourceName(resource.localURI)]
		if copied == nil || len(later) == 0 && resource != key || followsDiscontinuity && !source.listsResource(later, resource) {
			continue
		}
		present, err := f.puller.fetchSegment(ctx, resource.location, f.getTimeout(), backlogRetryTimeout)
		if err != nil || bytes.Equal(present, copied) {
			continue // relayResources reports a failure that lasts.
		}
		if resource == key && f.listedCount == 0 {
			// A key may be lost. After a shorter first playlist, hlspush would forget that the earlier process's keys decrypted their segments.
			f.listedCount = maxResumedCount
		}
		isWrong := map[resourceVersion]bool{}
		if resource == key && pending.URI != "" {
			body, _ := f.puller.fetchSegment(ctx, source.getSegmentFile(pending).location, f.getTimeout(), backlogRetryTimeout)
			isWrong[versionPresent], isWrong[versionCopied] = hlspush.IsWrongKey(present, body), hlspush.IsWrongKey(copied, body)
		}
		if followsDiscontinuity && isWrong[versionPresent] == isWrong[versionCopied] {
			return versionLost
		}
		candidates = slices.DeleteFunc(candidates, func(version resourceVersion) bool { return isWrong[version] })
	}
	switch {
	case len(candidates) == 1:
		return candidates[0]
	case len(later) == 0 || followsDiscontinuity:
		return versionPresent
	case len(candidates) == 0:
		return versionLost
	}
	return versionCopied
}

// listsResource reports whether one of entries uses resource, a result of localizeResources.
func (m *mirror) listsResource(entries []playlist.Entry, resource file) bool {
	return slices.ContainsFunc(entries, func(entry playlist.Entry) bool {
		_, files := m.localizeResources(entry)
		return slices.Contains(files, resource)
	})
}

func isSegmentKey(key playlist.Attributes) bool {
	return key.Get("METHOD") == "AES-128" && playlist.GetKeyFormat(key) == playlist.IdentityKeyFormat
}

// findSegmentKey returns the AES-128 key with which entry is encrypted, or the zero value if the pull fetches none.
func (m *mirror) findSegmentKey(entry playlist.Entry) file { return m.findKey(entry, isSegmentKey) }

// findKey returns the first key of entry that the pull fetches and for which isMatch is true, or the zero value.
func (m *mirror) findKey(entry playlist.Entry, isMatch func(playlist.Attributes) bool) file {
	for _, key := range entry.Keys {
		if isMatch(key) {
			if _, files := m.localizeResources(playlist.Entry{MSN: entry.MSN, Keys: []playlist.Attributes{key}}); len(files) > 0 {
				return files[0]
			}
		}
	}
	return file{}
}
