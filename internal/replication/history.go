package replication

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/segrelay/segrelay/internal/segment"
)

// History holds one rendition's segments in the order of compareSegments. After a fork it has several
// segments with one MSN.
type History []*segment.Segment

// IterateCurrent yields, in MSN order, the segments that no other segment of h supersedes.
func (h History) IterateCurrent() iter.Seq[*segment.Segment] { return h.iterateByState(false) }

func (h History) iterateByState(selectsSuperseded bool) iter.Seq[*segment.Segment] {
	return func(yield func(*segment.Segment) bool) {
		var highest segment.Epoch
		for _, record := range h {
			isSuperseded := record.Epoch.Compare(highest) < 0
			if !isSuperseded {
				highest = record.Epoch
			}
			if isSuperseded == selectsSuperseded && !yield(record) {
				return
			}
		}
	}
}

// IterateSuperseded yields the segments that IterateCurrent omits.
func (h History) IterateSuperseded() iter.Seq[*segment.Segment] { return h.iterateByState(true) }

// GetNewest returns the last segment that is not superseded, or nil if h is empty.
func (h History) GetNewest() (newest *segment.Segment) {
	for record := range h.IterateCurrent() {
		newest = record
	}
	return newest
}

// Find returns the segment with entry's MSN and epoch, or nil.
func (h History) Find(entry Entry) *segment.Segment {
	index, isFound := slices.BinarySearchFunc(h, entry, func(record *segment.Segment, target Entry) int {
		return cmp.Or(cmp.Compare(record.MSN, target.MSN), target.Epoch.Compare(record.Epoch))
	})
	if !isFound {
		return nil
	}
	return h[index]
}

// Supersedes reports whether a segment of h supersedes entry.
func (h History) Supersedes(entry Entry) bool {
	return slices.ContainsFunc(h, func(record *segment.Segment) bool { return DescribeSegment(record).Supersedes(entry) })
}

// Insert returns h with added at its sorted index.
func (h History) Insert(added *segment.Segment) History {
	index, _ := slices.BinarySearchFunc(h, added, compareSegments)
	return slices.Insert(h, index, added)
}

// Remove deletes from h and from disk the segments for which isRemoved is true.
func (h History) Remove(disk Disk, isRemoved func(*segment.Segment) bool) History {
	return slices.DeleteFunc(h, func(record *segment.Segment) bool {
		if !isRemoved(record) {
			return false
		}
		disk.Remove(record)
		return true
	})
}

// Find returns the inventory's entry for the record that target describes.
func (i RenditionInventory) Find(target Entry) (Entry, bool) {
	index, isFound := slices.BinarySearchFunc(i.Entries, target.MSN, func(entry Entry, msn uint64) int { return cmp.Compare(entry.MSN, msn) })
	if isFound && i.Entries[index].FileName == target.FileName {
		return i.Entries[index], true
	}
	if index = slices.IndexFunc(i.Superseded, func(entry Entry) bool { return entry.FileName == target.FileName }); index >= 0 {
		return i.Superseded[index], true
	}
	return Entry{}, false
}

// ListAllEntries returns Entries and Superseded by ascending MSN, then by descending epoch. The result must not be modified.
func (i RenditionInventory) ListAllEntries() []Entry {
	if len(i.Superseded) == 0 {
		return i.Entries
	}
	return slices.SortedFunc(slices.Values(slices.Concat(i.Entries, i.Superseded)), func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.MSN, b.MSN), b.Epoch.Compare(a.Epoch))
	})
}

// HoldsDurably reports whether the node has fsynced the record that target describes.
func (i RenditionInventory) HoldsDurably(target Entry) bool {
	entry, _ := i.Find(target)
	return entry.IsDurable
}

// Supersedes reports whether an entry of i supersedes target.
func (i RenditionInventory) Supersedes(target Entry) bool {
	return slices.ContainsFunc(i.Entries, func(entry Entry) bool { return entry.Supersedes(target) })
}

// IterateSorted yields a map's elements in key order, which keeps decisions reproducible.
func IterateSorted[Value any](table map[string]Value) iter.Seq2[string, Value] {
	return func(yield func(string, Value) bool) {
		keys := slices.AppendSeq(make([]string, 0, 8), maps.Keys(table))
		slices.Sort(keys)
		for _, key := range keys {
			if !yield(key, table[key]) {
				return
			}
		}
	}
}
