// Package prefetch starts loading memory into the processor's cache.
//
// The bodies that an edge sends evict a connection's state between any two of its turns. Loading all of
// that state at once overlaps the cache misses (journal/design/transport/cache-misses.md).
package prefetch

import "unsafe"

// List holds the regions of memory that one kind of work reads. It keeps no object alive: prefetching a
// freed or invalid address has no effect. The zero value is empty.
type List struct {
	addresses  [6]uintptr
	byteCounts [6]uint16
	length     uint8
}

// Lister is implemented by values that can name their memory.
type Lister interface{ ListState(state *List) }

// AddRegion adds byteCount bytes at address to a list that has fewer than six regions.
func (l *List) AddRegion(address unsafe.Pointer, byteCount uint16) {
	l.addresses[l.length], l.byteCounts[l.length] = uintptr(address), byteCount
	l.length++
}

// AddValue adds the memory of *value to list.
func AddValue[T any](list *List, value *T) {
	list.AddRegion(unsafe.Pointer(value), uint16(unsafe.Sizeof(*value)))
}

// AddString adds the bytes of text.
func (l *List) AddString(text string) {
	l.AddRegion(unsafe.Pointer(unsafe.StringData(text)), uint16(len(text)))
}

// LoadRegions prefetches every region.
func (l *List) LoadRegions() {
	for index := range l.length {
		loadLines(l.addresses[index], int(l.byteCounts[index]))
	}
}
