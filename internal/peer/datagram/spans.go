package datagram

import (
	"iter"
	"slices"
	"sort"
)

// span is the stream's bytes from offset start up to, but not including, end.
type span struct{ start, end uint64 }

func (s span) getSize() int { return int(s.end - s.start) }

// spanSet holds ascending spans that neither overlap nor touch.
type spanSet []span

// findFirstEndingAfter returns the index of the first span whose end is above offset.
func (s spanSet) findFirstEndingAfter(offset uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].end > offset })
}

func (s *spanSet) add(added span) {
	first := sort.Search(len(*s), func(index int) bool { return (*s)[index].end >= added.start })
	last := first
	for ; last < len(*s) && (*s)[last].start <= added.end; last++ {
		added = span{min(added.start, (*s)[last].start), max(added.end, (*s)[last].end)}
	}
	*s = slices.Replace(*s, first, last, added)
}

func (s spanSet) contains(searched span) bool {
	index := s.findFirstEndingAfter(searched.start)
	return index < len(s) && s[index].start <= searched.start && searched.end <= s[index].end
}

// getPrefixEnd returns the first offset that s lacks.
func (s spanSet) getPrefixEnd() uint64 {
	if len(s) == 0 || s[0].start > 0 {
		return 0
	}
	return s[0].end
}

// iterateGaps yields the parts of searched that s lacks.
func (s spanSet) iterateGaps(searched span) iter.Seq[span] {
	return func(yield func(span) bool) {
		for _, held := range s[s.findFirstEndingAfter(searched.start):] {
			if held.start >= searched.end {
				break
			}
			if held.start > searched.start && !yield(span{searched.start, held.start}) {
				return
			}
			searched.start = held.end
		}
		if searched.start < searched.end {
			yield(searched)
		}
	}
}
