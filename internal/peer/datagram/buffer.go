package datagram

import (
	"slices"
	"sync"
)

const pageSize = 64 << 10

var pagePool = sync.Pool{New: func() any { return new([pageSize]byte) }}

// streamBuffer holds a stream's bytes by offset, from start on. Its owner knows which of them were written.
type streamBuffer struct {
	start uint64
	// pages[0] contains start. A page is nil until it is written.
	pages []*[pageSize]byte
}

// getPageFrom returns the bytes from offset to the end of its page.
func (b *streamBuffer) getPageFrom(offset uint64) []byte {
	index := int(offset/pageSize - b.start/pageSize)
	for len(b.pages) <= index {
		b.pages = append(b.pages, nil)
	}
	if b.pages[index] == nil {
		b.pages[index] = pagePool.Get().(*[pageSize]byte)
	}
	return b.pages[index][offset%pageSize:]
}

func (b *streamBuffer) writeAt(data []byte, offset uint64) {
	for index := 0; index < len(data); {
		index += copy(b.getPageFrom(offset+uint64(index)), data[index:])
	}
}

// appendSpan appends the bytes of source to destination.
func (b *streamBuffer) appendSpan(destination []byte, source span) []byte {
	for source.start < source.end {
		page := b.getPageFrom(source.start)
		count := min(len(page), source.getSize())
		destination = append(destination, page[:count]...)
		source.start += uint64(count)
	}
	return destination
}

// discardBefore raises start to offset.
func (b *streamBuffer) discardBefore(offset uint64) {
	if offset <= b.start {
		return
	}
	count := min(int(offset/pageSize-b.start/pageSize), len(b.pages))
	for _, page := range b.pages[:count] {
		if page != nil {
			pagePool.Put(page)
		}
	}
	b.start, b.pages = offset, slices.Delete(b.pages, 0, count)
}
