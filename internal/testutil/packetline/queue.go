package packetline

import (
	"container/heap"
	"iter"
	"time"
)

// Packet is a packet in flight.
type Packet struct {
	Data      []byte
	ArrivesAt time.Duration
}

// Queue orders packets by their arrival. The zero value is empty.
type Queue struct{ packets packetHeap }

// Add schedules data.
func (q *Queue) Add(data []byte, arrivesAt time.Duration) {
	heap.Push(&q.packets, Packet{data, arrivesAt})
}

// GetNextArrival returns false if the queue is empty.
func (q *Queue) GetNextArrival() (arrivesAt time.Duration, hasPacket bool) {
	if len(q.packets) == 0 {
		return 0, false
	}
	return q.packets[0].ArrivesAt, true
}

// TakeArrived removes and yields the packets that have arrived at now.
func (q *Queue) TakeArrived(now time.Duration) iter.Seq[Packet] {
	return func(yield func(Packet) bool) {
		for len(q.packets) > 0 && q.packets[0].ArrivesAt <= now && yield(heap.Pop(&q.packets).(Packet)) {
		}
	}
}

type packetHeap []Packet

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(i, j int) bool { return h[i].ArrivesAt < h[j].ArrivesAt }
func (h packetHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(value any)    { *h = append(*h, value.(Packet)) }

func (h *packetHeap) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}
