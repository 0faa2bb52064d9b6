package peer

import (
	"sync"
	"sync/atomic"

	"github.com/segrelay/segrelay/internal/cache"
)

// Arrival is the frame that a relay is receiving for one rendition's live edge. The server forwards it
// to waiting children as it arrives, except for its last byte, which follows only after verification.
// No node can therefore read a segment that its parent has not verified.
type Arrival struct {
	prefix  atomic.Pointer[framePrefix]
	changed cache.Notifier
}

type framePrefix struct {
	msn  uint64
	data []byte
}

// Publish offers the first bytes of the frame requested as msn. prefix is never the whole frame, and
// must not change afterwards.
func (a *Arrival) Publish(msn uint64, prefix []byte) {
	a.prefix.Store(&framePrefix{msn, prefix})
	a.changed.Notify()
}

// Clear withdraws the prefix of a fetch that has ended, so that no further child begins a frame that may never be completed.
func (a *Arrival) Clear() { a.prefix.Store(nil) }

// getPrefix returns what has arrived of msn, and a channel that closes when there is more.
func (a *Arrival) getPrefix(msn uint64) ([]byte, <-chan struct{}) {
	if a == nil {
		return nil, nil
	}
	changed := a.changed.Changed()
	if prefix := a.prefix.Load(); prefix != nil && prefix.msn == msn {
		return prefix.data, changed
	}
	return nil, changed
}

// Arrivals holds the Arrival of each followed rendition. The zero value is empty.
type Arrivals struct{ byRendition sync.Map }

// Open returns the rendition's Arrival, creating it if necessary.
func (a *Arrivals) Open(stream, rendition string) *Arrival {
	arrival, _ := a.byRendition.LoadOrStore([2]string{stream, rendition}, &Arrival{})
	return arrival.(*Arrival)
}

// Remove forgets the rendition's Arrival.
func (a *Arrivals) Remove(stream, rendition string) {
	a.byRendition.Delete([2]string{stream, rendition})
}

func (a *Arrivals) find(stream, rendition string) *Arrival {
	found, _ := a.byRendition.Load([2]string{stream, rendition})
	arrival, _ := found.(*Arrival)
	return arrival
}
