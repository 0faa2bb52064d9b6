package hlspush

import (
	"maps"
	"slices"
	"time"
)

// Only a playlist shows that a file is an initialization section, and an encoder sends its first one a segment later. The
// snapshot therefore also keeps the small files that no segment has used.

const (
	// maxUnusedSize and maxUnusedCount bound Snapshot.Unused.
	maxUnusedSize  = 16 << 10
	maxUnusedCount = 2 * MaxRenditionCount
	// maxStartDelay is how long before the start of its first segment an encoder may upload its files.
	maxStartDelay = 2 * time.Second
)

// UnusedFile is an upload that may be a resource of an encoder that has not listed a segment yet.
type UnusedFile struct {
	Data       []byte    `json:"data"`
	UploadedAt time.Time `json:"uploaded_at"`
}

// markUnusedFiles has the small files persisted that have waited for a playlist longer than a segment's body does.
func (a *Adapter) markUnusedFiles(now time.Time) {
	for _, stored := range a.files.files {
		if !stored.isSaved && stored.isUnused() && (a.isDraining || now.Sub(stored.completedAt) >= settleDelay) {
			stored.isSaved = true
			a.files.revision++
		}
	}
}

func (f *file) isUnused() bool {
	return f.resource == nil && f.knownAt.IsZero() && len(f.data) <= maxUnusedSize && (f.isResource || !f.needsNoReport)
}

// listUnusedFiles returns Snapshot.Unused.
func (a *Adapter) listUnusedFiles() map[string]UnusedFile {
	unused := map[string]UnusedFile{}
	if a.isUnverified {
		maps.Copy(unused, a.restored.Unused)
	}
	for path, stored := range a.files.files {
		if stored.isSaved && stored.resource == nil {
			unused[path] = UnusedFile{stored.data, stored.completedAt}
		}
	}
	paths := slices.SortedFunc(maps.Keys(unused), func(a, b string) int { return unused[b].UploadedAt.Compare(unused[a].UploadedAt) })
	for _, path := range paths[min(len(paths), maxUnusedCount):] {
		delete(unused, path)
	}
	return unused
}

// adoptUnusedFiles stores the missing resources of sample that the previous process of the publisher received when the
// encoder process of sample started, at encoderStartedAt.
func (a *Adapter) adoptUnusedFiles(encoderStartedAt time.Time, sample *entry, now time.Time) {
	for path, unused := range a.restored.Unused {
		lead := encoderStartedAt.Sub(unused.UploadedAt)
		isFromStart := -sample.duration < lead && lead < sample.duration/2+maxStartDelay
		isUploaded := a.files.hasIncompleteUpload([]string{path}) || a.files.files[path] != nil && a.files.files[path].knownAt.IsZero()
		if isFromStart && !isUploaded && sample.usesFile(path) {
			a.files.restore(path, unused.Data, now, now)
			a.files.revision++
		}
	}
}
