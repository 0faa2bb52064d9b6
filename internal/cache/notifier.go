package cache

import "sync/atomic"

// Notifier wakes any number of waiters. The zero value is ready to use. A waiter calls Changed before
// it reads the state, so that it misses no change.
type Notifier struct {
	channel atomic.Pointer[chan struct{}]
}

// Changed returns a channel that the next Notify closes.
func (n *Notifier) Changed() <-chan struct{} {
	for {
		if current := n.channel.Load(); current != nil {
			return *current
		}
		created := make(chan struct{})
		n.channel.CompareAndSwap(nil, &created)
	}
}

// Notify wakes the present waiters.
func (n *Notifier) Notify() {
	if current := n.channel.Swap(nil); current != nil {
		close(*current)
	}
}
