package hlspull

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// An origin has one file under the name of a section or key, and its encoder overwrites that file up to two segments before it
// lists the first segment that needs the new one. A response is therefore known to belong to a span of entries only if
//
//   - it equals the file of the span before, so that nothing was overwritten in between, or
//   - a later playlist has a further entry or part of that span, so that its encoder was still running after the response, or
//   - it is an AES-128 key, and decrypts the segment.
//
// This file does no I/O. See journal/design/ingest/run-model.md.

var (
	errUndecided   = errors.New("its section or key is not known yet")
	errPrecedesKey = errors.New("it precedes the first request for its SAMPLE-AES key")
	errOverwritten = errors.New("the origin has overwritten its key or initialization section, or may have; give each a name of its own")
)

// maxNameCount bounds resourceTable.files, and maxKeyCount originFile.keys.
const maxNameCount, maxKeyCount = 64, 16

type resourceKind string

// The values start the names in segment.Resource.Path, which a resumed pull reads from a record.
const (
	kindSection    resourceKind = "map"
	kindSectionKey resourceKind = "mapkey"
	kindKey        resourceKind = "key"
)

// originFile is what is known about one name.
type originFile struct {
	name      string
	extension string
	// newest is the last span that names it. copied holds the bytes of the newest span that is bound, or nil.
	newest *span
	copied []byte
	// copiedIndex is the index of that span.
	copiedIndex uint64
	// keys holds the responses for an AES-128 key, newest first. isRawKey is true once one has decrypted a segment: a key
	// file that only players parse decrypts none.
	keys                 [][]byte
	isRawKey, hasRotated bool
	// isOpaque is true once a segment has been output with a key that does not decrypt it.
	isOpaque bool
	// isVolatile is true for a SAMPLE-AES key file that differs in each response.
	isVolatile bool
	// hasLostSpan is true once such a key has changed before an entry could be bound.
	hasLostSpan bool
	// nextKey is the request for a key that has rotated before, or nil.
	nextKey *request
}

// span is consecutive entries that have one version of a file: those between two discontinuities or, because a SAMPLE-AES key may
// rotate anywhere and no segment shows it, a single entry.
type span struct {
	file *originFile
	location
	// index counts the earlier spans of file.
	index uint64
	// previous is the span before in the same run with no discontinuity in between, or nil.
	previous *span
	// bound is the file. It is nil while that is undecided, and after isLost.
	bound  *segment.Resource
	isLost bool
	// response is the first that was received, or nil. respondedAt and position tell when, and how far the playlist was then.
	response    []byte
	respondedAt time.Time
	position    position
	// last is the position of its newest entry or part. isOver is true once a later span has its name, or its run has ended.
	last   position
	isOver bool
	// startsRun is true for the span of a SAMPLE-AES key at a discontinuity or restart.
	startsRun bool
	// isRepeated is true once differsInEachResponse has fetched the file again.
	isRepeated bool
	// retryAt is when the next request may be made.
	retryAt time.Time
}

// need is a section or a key of one entry.
type need struct {
	kind       resourceKind
	attributes playlist.Attributes
	// span is nil for a key on another server.
	span *span
}

// position orders what a playlist lists: the number of the first incomplete segment, and how many parts it has.
type position struct {
	msn       uint64
	partCount int
}

func (p position) isAfter(other position) bool {
	return p.msn > other.msn || p.msn == other.msn && p.partCount > other.partCount
}

// resourceTable holds the sections and keys of one media playlist. The zero value is empty.
type resourceTable struct {
	files map[string]*originFile
	// current holds the spans that the entry before nextMSN has, or that an entry since the last discontinuity had, by name.
	current map[string]*span
	nextMSN uint64
	// lastSpans are those of the newest entry.
	lastSpans []*span
	hasEnded  bool
}

// restoreRecord continues after published, the last record of an earlier process.
func (t *resourceTable) restoreRecord(published *segment.Record) {
	t.nextMSN, t.files, t.current = published.Source.Number, map[string]*originFile{}, map[string]*span{}
	for _, resource := range published.Resources() {
		// The release cf66230 had a prefix for a copy.
		name := strings.TrimPrefix(path.Base(resource.Path), "previous-")
		restored := &originFile{name: name, extension: resource.Extension, copied: resource.Data, keys: [][]byte{resource.Data}}
		restored.newest = &span{file: restored, bound: resource, last: position{msn: published.Source.Number + 1}}
		t.files[name], t.current[name] = restored, restored.newest
	}
}

// endSpans records that the next entry may have other files under the same names.
func (t *resourceTable) endSpans() { t.current = nil }

// endRun records that no entry of the present run follows.
func (t *resourceTable) endRun() {
	for _, named := range t.files {
		named.newest.isOver = true
	}
	t.current, t.lastSpans, t.hasEnded = nil, []*span{}, false
}

// readEntry returns the needs of entry, the next of source.
func (t *resourceTable) readEntry(source *window, entry playlist.Entry) (needs []*need) {
	isPublished := t.lastSpans == nil && entry.MSN == t.nextMSN && len(t.current) > 0
	if t.lastSpans == nil {
		t.nextMSN++ // The published segment may have expired.
	}
	if entry.Discontinuity && !isPublished || entry.MSN > t.nextMSN {
		t.endSpans() // A discontinuity may have expired with the missing entries.
	}
	t.nextMSN, t.lastSpans = entry.MSN+1, []*span{}
	addNeed := func(kind resourceKind, attributes playlist.Attributes) {
		added := &need{kind: kind, attributes: attributes}
		if kind == kindSection || !isAbsoluteURI(attributes.Get("URI")) {
			added.span = t.extendSpan(source, added, entry.MSN, isPublished)
			t.lastSpans, added.span.startsRun = append(t.lastSpans, added.span), entry.Discontinuity || entry.MSN == 0
		}
		needs = append(needs, added)
	}
	if entry.Map != nil {
		addNeed(kindSection, entry.Map)
		for _, key := range entry.MapKeys {
			if key.Get("METHOD") == "AES-128" {
				addNeed(kindSectionKey, key)
			}
		}
	}
	for _, key := range entry.Keys {
		addNeed(kindKey, key)
	}
	return needs
}

// extendSpan returns the span of added, a need of the entry msn.
func (t *resourceTable) extendSpan(source *window, added *need, msn uint64, isPublished bool) *span {
	listed := playlist.Part{URI: added.attributes.Get("URI")}
	_ = listed.ParseByteRange(added.attributes.Get("BYTERANGE"), nil)
	extension := getExtension(listed.URI)
	name := strings.TrimSuffix(fmt.Sprintf("%s-%.8x.%s", added.kind, sha256.Sum256(fmt.Append(nil, listed)), extension), ".")
	if t.files[name] == nil {
		if len(t.files) >= maxNameCount {
			oldest := slices.MinFunc(slices.Collect(maps.Values(t.files)), func(a, b *originFile) int {
				return cmp.Compare(a.newest.last.msn, b.newest.last.msn)
			})
			delete(t.files, oldest.name)
			delete(t.current, oldest.name)
		}
		t.files = setEntry(t.files, name, &originFile{name: name, extension: extension})
	}
	named, extended := t.files[name], t.current[name]
	if extended == nil || added.isSampleKey() && !isPublished {
		extended = &span{file: named, previous: extended}
		if last := named.newest; last != nil {
			last.isOver, last.previous, extended.index = extended.previous == nil, trimSpans(last.previous), last.index+1
		}
		named.newest, t.current = extended, setEntry(t.current, name, extended)
	}
	extended.location, extended.last = source.locateResource(added.attributes), position{msn: msn + 1}
	return extended
}

// trimSpans returns s, or nil if it is decided, so that a chain of spans stays as short as the queue.
func trimSpans(s *span) *span {
	if s != nil && (s.bound != nil || s.isLost) {
		s.previous = nil
	}
	return s
}

func setEntry[V any](table map[string]V, name string, value V) map[string]V {
	if table == nil {
		table = map[string]V{}
	}
	table[name] = value
	return table
}

// observeProgress records that the playlist has reached end.
func (t *resourceTable) observeProgress(end position, hasEnded bool) {
	t.hasEnded = hasEnded
	for _, listed := range t.lastSpans {
		listed.last = end
	}
}

func (n *need) isIdentityKey() bool {
	return n.kind == kindKey && playlist.GetKeyFormat(n.attributes) == playlist.IdentityKeyFormat
}

func (n *need) isSampleKey() bool {
	return n.isIdentityKey() && n.attributes.Get("METHOD") != "AES-128"
}
func (n *need) isSegmentKey() bool {
	return n.isIdentityKey() && n.attributes.Get("METHOD") == "AES-128"
}

// bind makes data the file of s.
func (s *span) bind(data []byte) {
	if s.bound = s.file.newResource(data); s.index >= s.file.copiedIndex {
		s.file.copied, s.file.copiedIndex = data, s.index
	}
}

func (f *originFile) newResource(data []byte) *segment.Resource {
	return &segment.Resource{Extension: f.extension, Data: data, Path: f.name}
}

// isKnownFile reports whether data is the last bound file of any name. A session in a URI changes the name and not the bytes.
// The file of a later span does not count, because it may have overwritten that of s.
func (t *resourceTable) isKnownFile(s *span, data []byte) bool {
	if s.file.copied != nil {
		return s.file.copiedIndex <= s.index && bytes.Equal(s.file.copied, data)
	}
	for _, other := range t.files {
		if bytes.Equal(other.copied, data) {
			return true
		}
	}
	return false
}

// addKey records data as a version of the AES-128 key f.
func (f *originFile) addKey(data []byte) {
	if len(data) > 0 && !slices.ContainsFunc(f.keys, func(known []byte) bool { return bytes.Equal(known, data) }) {
		f.keys = slices.Insert(f.keys[:min(len(f.keys), maxKeyCount-1)], 0, data)
	}
}
