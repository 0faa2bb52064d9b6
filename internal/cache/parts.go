package cache

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// A rendition holds the parts of one open segment, the one after its head, and never withdraws them. They are replaced
// only by a segment that contains them all. If a writer gives that MSN to any other record, it has not seen those parts.
// The rendition then closes the segment itself, and is on the other side of a fork. See journal/design/tree/parts.md.

// PartFile is a fetchable part, of the open segment or of a held one.
type PartFile struct {
	FileName string
	Body     []byte
	// Record is that of the part's segment as of this part or later.
	Record *segment.Record
	Memo   Memo
}

// PartWindow is one immutable version of a media playlist with parts.
type PartWindow struct {
	Window *Window
	// Open follows Window.Last.
	Open segment.OpenSegment
	// ListedAt is when this version replaced the previous one.
	ListedAt time.Time
	Memo     Memo
}

// partState is the part of a snapshot that concerns parts.
type partState struct {
	open segment.OpenSegment
	// openFiles has one element for each part of open. skippedFiles were open when the head jumped over them.
	openFiles, skippedFiles    []*PartFile
	partWindow, fullPartWindow *PartWindow
}

// HasPart reports whether w lists the given part or a later one. An index beyond a segment's last part stands for the
// first part of the next segment (HLS section 6.2.5.2). A segment without parts satisfies every index.
func (w *PartWindow) HasPart(msn uint64, index int) bool {
	switch last := w.Window.Last(); msn {
	case last.MSN:
		return index < len(last.Parts) || len(last.Parts) == 0 || len(w.Open) > 0
	case last.MSN + 1:
		return index < len(w.Open)
	default:
		return msn < last.MSN
	}
}

// InsertPart stores the next part of the segment after the head, and reports whether the open segment now has it.
// A rendition starts with a whole segment.
func (s *Store) InsertPart(part *segment.Part) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	rendition := s.Rendition(part.Stream, part.Rendition)
	if rendition == nil {
		return false
	}
	next := *rendition.snapshot.Load()
	if part.Index < len(next.open) {
		return next.open[part.Index].Digest == part.Digest
	}
	followsHead := part.Index > 0 || part.Continues(&next.head.Record) // A later part lacks most of its segment's record.
	if !next.open.Accepts(part) || !followsHead || next.head.Kind == segment.KindEnd || rendition.Get(part.MSN) != nil {
		return false
	}
	if s.isFenced(&part.Record, part.Index+1) {
		return false
	}
	next.open = next.open.Append(part)
	record := next.open[0].Record
	record.IngestedAt = part.IngestedAt
	next.openFiles = append(slices.Clip(next.openFiles), &PartFile{FileName: part.FileName(), Body: part.Body, Record: &record})
	next.updatePartWindow()
	rendition.snapshot.Store(&next)
	rendition.partsChanged.Notify()
	s.advanced.Notify()
	rendition.byteCount += int64(len(part.Body))
	s.byteCount.Add(int64(len(part.Body)))
	s.rankForEviction(rendition)
	s.enforceByteLimit()
	return true
}

// PartsChanged is like Changed, but the channel also closes on a new part.
func (r *Rendition) PartsChanged() <-chan struct{} { return r.partsChanged.Changed() }

// OpenSegment returns the held parts of the segment after the head.
func (r *Rendition) OpenSegment() segment.OpenSegment { return r.snapshot.Load().open }

// PartWindow returns the listed segments and parts, or nil if Window does.
func (r *Rendition) PartWindow() *PartWindow { return r.snapshot.Load().partWindow }

// GetNewestEpoch returns the epoch of the open segment, or else of the head.
func (r *Rendition) GetNewestEpoch() segment.Epoch {
	current := r.snapshot.Load()
	if len(current.open) > 0 {
		return current.open[0].Epoch
	}
	return current.head.Epoch
}

// FindPart returns the part with the given position and public file name, or nil. mayArrive is false if the
// rendition has passed that position with other media.
func (r *Rendition) FindPart(msn uint64, index int, fileName string) (found *PartFile, mayArrive bool) {
	current := r.snapshot.Load()
	find := func(files []*PartFile) {
		if index < len(files) && files[index].FileName == fileName {
			found = files[index]
		}
	}
	find(current.openFiles)
	find(current.skippedFiles)
	for _, entry := range current.superseded {
		find(entry.partFiles)
	}
	entryIndex, isHeld := current.search(msn)
	if isHeld {
		find(current.entries[entryIndex].partFiles)
	}
	return found, !isHeld && (msn != current.head.MSN+1 || index >= len(current.open))
}

// listPartFiles returns the parts of held, which share its memory.
func listPartFiles(held *segment.Segment) (files []*PartFile) {
	body := held.Body
	for index, part := range held.Parts {
		files = append(files, &PartFile{FileName: held.FormatPartName(index), Body: body[:part.Size:part.Size], Record: &held.Record})
		body = body[part.Size:]
	}
	return files
}

// preserveOpenSegment closes the open segment if inserted would withdraw any of its parts. It returns false if
// inserted must be refused instead, because the open segment's writer supersedes it. The caller holds store.mu.
func (r *Rendition) preserveOpenSegment(inserted *segment.Segment) bool {
	open := r.OpenSegment()
	if len(open) == 0 || inserted.MSN != open[0].MSN || inserted.CountPartsThrough(open.GetLastName()) > 0 {
		return true
	}
	if inserted.Epoch.Compare(open[0].Epoch) < 0 {
		return false
	}
	if closed, err := open.Assemble(open[0].Epoch); err == nil { // The limits on parts leave no cause for an error.
		r.insert(closed)
	}
	return true
}

// dropPassedParts ends the open segment once the head has reached it.
func (s *snapshot) dropPassedParts() {
	if len(s.open) > 0 && s.open[0].MSN <= s.head.MSN {
		if _, isHeld := s.search(s.open[0].MSN); !isHeld {
			s.skippedFiles = s.openFiles
		}
		s.open, s.openFiles = nil, nil
	}
	if len(s.skippedFiles) > 0 && s.skippedFiles[0].Record.MSN < s.floor {
		s.skippedFiles = nil
	}
}

func (s *snapshot) countPartBytes() (byteCount int64) {
	for _, file := range slices.Concat(s.openFiles, s.skippedFiles) {
		byteCount += int64(len(file.Body))
	}
	return byteCount
}

// updatePartWindow replaces s.partWindow and s.fullPartWindow if their listings have changed.
func (s *snapshot) updatePartWindow() {
	if s.partWindow = s.derivePartWindow(s.window, s.partWindow); s.fullWindow == s.window {
		s.fullPartWindow = s.partWindow
	}
	s.fullPartWindow = s.derivePartWindow(s.fullWindow, s.fullPartWindow)
}

// derivePartWindow returns window, which may be nil, with the open segment. It returns previous if that lists the same.
func (s *snapshot) derivePartWindow(window *Window, previous *PartWindow) *PartWindow {
	switch {
	case window == nil:
		return nil
	case previous != nil && previous.Window == window && len(previous.Open) == len(s.open):
		return previous
	}
	return &PartWindow{Window: window, Open: s.open, ListedAt: time.Now()}
}

func (r *Rendition) notifyWaiters() {
	r.partsChanged.Notify()
	r.changed.Notify()
}
