package exchange

import (
	"container/heap"
	"container/list"
	"sync/atomic"
	"time"
)

// WaiterSet holds one loop's waiting requests. It uses one goroutine for each distinct
// Result.Wait channel and none for each request.
type WaiterSet struct {
	// post runs a function on the owning loop.
	post  func(func())
	count *atomic.Int64
	// groups holds the groups whose channel is not known to be closed. None is empty.
	groups map[<-chan struct{}]*waiterGroup
	// dueGroups holds the groups whose channel is closed, in that order.
	dueGroups []*waiterGroup
	deadlines deadlineHeap
}

// NewWaiterSet returns an empty set that keeps its size in count. post runs a function on the owning loop.
func NewWaiterSet(post func(func()), count *atomic.Int64) *WaiterSet {
	return &WaiterSet{post: post, count: count, groups: make(map[<-chan struct{}]*waiterGroup)}
}

// waiterGroup is the requests that wait for one channel, in order of arrival.
type waiterGroup struct {
	channel <-chan struct{}
	members list.List
	// canceled is closed to end the goroutine when the last member leaves before the event.
	canceled chan struct{}
}

// waiter is the position of an exchange in a WaiterSet.
type waiter struct {
	isWaiting bool
	heapIndex int
	group     *waiterGroup
	element   *list.Element
}

// Add makes exchange due when channel, which may be nil, is closed or deadline has passed.
func (s *WaiterSet) Add(exchange *Exchange, channel <-chan struct{}, deadline time.Time) {
	exchange.waiter = waiter{isWaiting: true}
	heap.Push(&s.deadlines, deadlineEntry{deadline, exchange})
	s.count.Add(1)
	if channel == nil {
		return
	}
	group := s.groups[channel]
	if group == nil {
		group = &waiterGroup{channel: channel, canceled: make(chan struct{})}
		s.groups[channel] = group
		go s.watchChannel(group)
	}
	exchange.waiter.group = group
	exchange.waiter.element = group.members.PushBack(exchange)
}

func (s *WaiterSet) watchChannel(group *waiterGroup) {
	select {
	case <-group.canceled:
	case <-group.channel:
		s.post(func() {
			if s.groups[group.channel] == group {
				delete(s.groups, group.channel)
				s.dueGroups = append(s.dueGroups, group)
			}
		})
	}
}

// Remove takes exchange out of the set, if it is in it.
func (s *WaiterSet) Remove(exchange *Exchange) {
	position := exchange.waiter
	if !position.isWaiting {
		return
	}
	heap.Remove(&s.deadlines, position.heapIndex)
	s.count.Add(-1)
	exchange.waiter = waiter{}
	if group := position.group; group != nil {
		group.members.Remove(position.element)
		if group.members.Len() == 0 && s.groups[group.channel] == group {
			delete(s.groups, group.channel)
			close(group.canceled)
		}
	}
}

// HasDue reports whether a request's channel is closed or its deadline has passed.
func (s *WaiterSet) HasDue(now time.Time) bool {
	for len(s.dueGroups) > 0 && s.dueGroups[0].members.Len() == 0 {
		s.dueGroups = s.dueGroups[1:]
	}
	return len(s.dueGroups) > 0 || len(s.deadlines) > 0 && !now.Before(s.deadlines[0].deadline)
}

// PopDue removes and returns a request that is due, or nil.
func (s *WaiterSet) PopDue(now time.Time) *Exchange {
	if !s.HasDue(now) {
		return nil
	}
	due := s.deadlines[0].exchange
	if len(s.dueGroups) > 0 {
		due = s.dueGroups[0].members.Front().Value.(*Exchange)
	}
	s.Remove(due)
	return due
}

// FindNextDeadline returns the earliest deadline, or the zero time if nothing waits.
func (s *WaiterSet) FindNextDeadline() time.Time {
	if len(s.deadlines) == 0 {
		return time.Time{}
	}
	return s.deadlines[0].deadline
}

// deadlineHeap implements heap.Interface, the earliest deadline first.
type deadlineHeap []deadlineEntry

// deadlineEntry holds the deadline itself, so that a comparison does not load the exchange.
type deadlineEntry struct {
	deadline time.Time
	exchange *Exchange
}

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(i, j int) bool { return h[i].deadline.Before(h[j].deadline) }

func (h deadlineHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].exchange.waiter.heapIndex, h[j].exchange.waiter.heapIndex = i, j
}

func (h *deadlineHeap) Push(value any) {
	entry := value.(deadlineEntry)
	entry.exchange.waiter.heapIndex = len(*h)
	*h = append(*h, entry)
}

// Pop returns nil, which saves an allocation: no caller uses the entry.
func (h *deadlineHeap) Pop() any {
	lastIndex := len(*h) - 1
	(*h)[lastIndex] = deadlineEntry{}
	*h = (*h)[:lastIndex]
	return nil
}
