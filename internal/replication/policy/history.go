package policy

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/segrelay/segrelay/internal/segment"
)

// history holds one rendition's segments in the order of compareSegments. After a fork it has several
// segments with one MSN.
type history []*segment.Segment

// iterateCurrent yields, in MSN order, the segments that no other segment of h supersedes.
func (h history) iterateCurrent() iter.Seq[*segment.Segment] {
	return func(yield func(*segment.Segment) bool) {
		var highest segment.Epoch
		for _, held := range h {
			if held.Epoch.Compare(highest) >= 0 {
				highest = held.Epoch
				if !yield(held) {
					return
				}
			}
		}
	}
}

// getNewest returns the last segment that is not superseded, or nil if h is empty.
func (h history) getNewest() (newest *segment.Segment) {
	for held := range h.iterateCurrent() {
		newest = held
	}
	return newest
}

// find returns the segment with entry's MSN and epoch, or nil.
func (h history) find(entry Entry) *segment.Segment {
	index, isFound := slices.BinarySearchFunc(h, entry, func(held *segment.Segment, target Entry) int {
		return cmp.Or(cmp.Compare(held.MSN, target.MSN), target.Epoch.Compare(held.Epoch))
	})
	if !isFound {
		return nil
	}
	return h[index]
}

func (h history) supersedes(entry Entry) bool {
	return slices.ContainsFunc(h, func(held *segment.Segment) bool { return describeSegment(held).supersedes(entry) })
}

func (h history) insert(added *segment.Segment) history {
	index, _ := slices.BinarySearchFunc(h, added, compareSegments)
	return slices.Insert(h, index, added)
}

// remove deletes from h and from disk the segments for which isRemoved is true.
func (h history) remove(disk Disk, isRemoved func(*segment.Segment) bool) history {
	return slices.DeleteFunc(h, func(held *segment.Segment) bool {
		if !isRemoved(held) {
			return false
		}
		disk.Remove(held)
		return true
	})
}

// find returns the inventory's entry for the record that target describes.
func (i RenditionInventory) find(target Entry) (Entry, bool) {
	index, isFound := slices.BinarySearchFunc(i.Entries, target.MSN, func(entry Entry, msn uint64) int { return cmp.Compare(entry.MSN, msn) })
	if !isFound || i.Entries[index].FileName != target.FileName {
		return Entry{}, false
	}
	return i.Entries[index], true
}

func (i RenditionInventory) holdsDurably(target Entry) bool {
	entry, _ := i.find(target)
	return entry.IsDurable
}

func (i RenditionInventory) supersedes(target Entry) bool {
	return slices.ContainsFunc(i.Entries, func(entry Entry) bool { return entry.supersedes(target) })
}

// iterateSorted yields a map's elements in key order, which keeps decisions reproducible.
func iterateSorted[Value any](table map[string]Value) iter.Seq2[string, Value] {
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
