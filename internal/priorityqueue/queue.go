// Package priorityqueue orders keys by a priority that may change, so that finding the next one needs no scan.
package priorityqueue

import "container/heap"

// Queue holds each key at most once. It is not safe for concurrent use.
type Queue[Key comparable, Priority any] struct{ heap binaryHeap[Key, Priority] }

// New returns an empty queue whose first key has the lowest priority by compare.
func New[Key comparable, Priority any](compare func(a, b Priority) int) *Queue[Key, Priority] {
	return &Queue[Key, Priority]{binaryHeap[Key, Priority]{compare: compare, entriesByKey: map[Key]*entry[Key, Priority]{}}}
}

// Set adds key or changes its priority.
func (q *Queue[Key, Priority]) Set(key Key, priority Priority) {
	if found := q.heap.entriesByKey[key]; found != nil {
		found.priority = priority
		heap.Fix(&q.heap, found.index)
	} else {
		heap.Push(&q.heap, &entry[Key, Priority]{key: key, priority: priority})
	}
}

// Remove removes key if it is present.
func (q *Queue[Key, Priority]) Remove(key Key) {
	if found := q.heap.entriesByKey[key]; found != nil {
		heap.Remove(&q.heap, found.index)
	}
}

// Peek returns the first key, or false if the queue is empty.
func (q *Queue[Key, Priority]) Peek() (key Key, priority Priority, exists bool) {
	if len(q.heap.entries) == 0 {
		return key, priority, false
	}
	return q.heap.entries[0].key, q.heap.entries[0].priority, true
}

type entry[Key comparable, Priority any] struct {
	key      Key
	priority Priority
	index    int
}

// binaryHeap implements heap.Interface.
type binaryHeap[Key comparable, Priority any] struct {
	compare      func(a, b Priority) int
	entries      []*entry[Key, Priority]
	entriesByKey map[Key]*entry[Key, Priority]
}

func (h *binaryHeap[Key, Priority]) Len() int { return len(h.entries) }

func (h *binaryHeap[Key, Priority]) Less(i, j int) bool {
	return h.compare(h.entries[i].priority, h.entries[j].priority) < 0
}

func (h *binaryHeap[Key, Priority]) Swap(i, j int) {
	h.entries[i], h.entries[j] = h.entries[j], h.entries[i]
	h.entries[i].index, h.entries[j].index = i, j
}

func (h *binaryHeap[Key, Priority]) Push(value any) {
	added := value.(*entry[Key, Priority])
	added.index, h.entries, h.entriesByKey[added.key] = len(h.entries), append(h.entries, added), added
}

func (h *binaryHeap[Key, Priority]) Pop() any {
	lastIndex := len(h.entries) - 1
	last := h.entries[lastIndex]
	h.entries[lastIndex], h.entries = nil, h.entries[:lastIndex]
	delete(h.entriesByKey, last.key)
	return last
}
