package cache

import (
	"sync"

	"github.com/segrelay/segrelay/internal/segment"
)

// Memo holds one value derived from an immutable Entry or Window, such as its prepared HTTP response.
type Memo struct {
	once  sync.Once
	value any
}

// Load returns the value, calling build on first use.
func (m *Memo) Load(build func() any) any {
	m.once.Do(func() { m.value = build() })
	return m.value
}

// Entry is a held segment.
type Entry struct {
	*segment.Segment
	Memo Memo

	resources map[string]*segment.Resource // by public file name
	partFiles []*PartFile
}

func newEntry(record *segment.Segment) *Entry {
	entry := &Entry{Segment: record, partFiles: listPartFiles(record)}
	for _, resource := range record.Resources() {
		if entry.resources == nil {
			entry.resources = map[string]*segment.Resource{}
		}
		entry.resources[resource.FileName()] = resource
	}
	return entry
}

// Window is one immutable version of a media playlist. A rendition replaces it only when the listing changes.
type Window struct {
	// Segments is not empty, has contiguous MSNs, and contains no record of KindEnd.
	Segments []*segment.Segment
	// Ended is true if the playlist ends with EXT-X-ENDLIST.
	Ended bool
	Memo  Memo
	// LiveEdgeMemo is shared by the windows that have the same last segment.
	LiveEdgeMemo *Memo
}

// First returns the oldest listed segment.
func (w *Window) First() *segment.Segment { return w.Segments[0] }

// Last returns the newest listed segment.
func (w *Window) Last() *segment.Segment { return w.Segments[len(w.Segments)-1] }

// IsStopped reports whether w ends with the gaps of a rendition that has stopped. One lost upload leaves only one gap.
func (w *Window) IsStopped() bool {
	return w.Last().Kind == segment.KindGap && w.Segments[max(len(w.Segments)-2, 0)].Kind == segment.KindGap
}
