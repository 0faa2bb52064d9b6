package cache

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// FenceDuration covers a grant and the arrival of the new writer's first record. A fence has to expire, because that writer
// may never deliver, and the origin that could have told the previous one may be lost with it.
const FenceDuration = 3 * time.Second

// maxFenceCount bounds the fences of the streams that a store does not hold. An origin has at most that many streams.
const maxFenceCount = 1024

// Fence keeps a relay from listing anything of a replaced writer that the granting origin does not know. That writer may still
// deliver through an origin that has not learned of Epoch. See journal/design/storage/takeover-beside-hung-nodes.md.
type Fence struct {
	Epoch segment.Epoch `json:"epoch"`
	// Ends holds, by rendition, the newest media of the earlier epochs that the origin has. Other renditions are not fenced.
	Ends map[string]End `json:"ends"`
}

// End is the MSN of a rendition's newest segment, and the number of parts after it.
type End struct {
	MSN       uint64 `json:"msn"`
	PartCount int    `json:"part_count,omitempty"`
}

// Compare orders ends by MSN, then by PartCount.
func (e End) Compare(other End) int {
	return cmp.Or(cmp.Compare(e.MSN, other.MSN), cmp.Compare(e.PartCount, other.PartCount))
}

// Exceeds reports whether f admits more than other in any rendition.
func (f Fence) Exceeds(other Fence) bool {
	for name, end := range f.Ends {
		if end.Compare(other.Ends[name]) > 0 {
			return true
		}
	}
	return false
}

// Refuses reports whether f excludes a segment, or the part of it with which partCount parts are held. partCount is 0 for a segment.
func (f Fence) Refuses(record *segment.Record, partCount int) bool {
	end := End{MSN: record.MSN}
	if partCount > 0 {
		end = End{record.MSN - 1, partCount}
	}
	known, isListed := f.Ends[record.Rendition]
	return isListed && record.Epoch.Compare(f.Epoch) < 0 && end.Compare(known) > 0
}

type expiringFence struct {
	Fence
	expiresAt time.Time
}

// SetFence makes Insert and InsertPart refuse, for FenceDuration, the media of stream that has a lower epoch than fence and
// follows its Ends. Heads that are read after the call are therefore final. A fence of a lower epoch than the present one is ignored.
func (s *Store) SetFence(stream string, fence Fence) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for name, previous := range s.fences {
		if !now.Before(previous.expiresAt) {
			delete(s.fences, name)
		}
	}
	// A first viewer may make this node fetch the stream, from either origin, before the fence expires.
	_, isReplaced := s.fences[stream]
	hasRoom := isReplaced || len(s.fences) < maxFenceCount || s.Stream(stream) != nil
	if hasRoom && fence.Epoch.Compare(s.fences[stream].Epoch) >= 0 {
		s.fences[stream] = expiringFence{fence, now.Add(FenceDuration)}
	}
}

// IsFenced reports whether a fence makes Insert refuse the segment with record.
func (s *Store) IsFenced(record *segment.Record) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isFenced(record, 0)
}

// isFenced is Fence.Refuses for the present fence. The caller holds s.mu.
func (s *Store) isFenced(record *segment.Record, partCount int) bool {
	fence := s.fences[record.Stream]
	return fence.Refuses(record, partCount) && time.Now().Before(fence.expiresAt)
}
