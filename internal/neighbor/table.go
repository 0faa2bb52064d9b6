// Package neighbor resets viewers' connections when a floating address moves between the machines of two edges.
//
// keepalived moves the address. A player that waits for a response sends no packet, so it would not notice.
// The two edges therefore copy each other's lists of connections, and when an address arrives or leaves, each
// sends a probe on the connections of the address's previous holder. The viewer's TCP answers with an
// acknowledgement, and the kernel of the present holder answers that with a reset. A probe does nothing to a
// connection whose packets still reach its own machine. See journal/design/players/address-takeover.md.
package neighbor

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/wakeup"
)

// ConnectionsPath is the route of Table.ServeHTTP on the peer port.
const ConnectionsPath = "/v1/connections"

const (
	// batchInterval is the least time between two messages to a neighbor. A player's handshakes take longer.
	batchInterval = 10 * time.Millisecond
	// sendTimeout bounds the changes that accumulate for a neighbor that has stopped reading.
	sendTimeout = 5 * time.Second
)

// connection identifies a viewer's TCP connection. Its addresses are not IPv4-mapped.
type connection struct {
	Local  netip.AddrPort `json:"local"`
	Remote netip.AddrPort `json:"remote"`
}

// change is an element of a message to the neighbor. The first message lists every open connection.
type change struct {
	connection
	IsClosed bool `json:"closed,omitempty"`
}

type subscriber struct {
	pending []change
	wake    chan struct{}
}

// Table is a set of connections on floating addresses. It is safe for concurrent use.
type Table struct {
	addresses []netip.Addr

	mu sync.Mutex
	// counts exceeds 1 only while an event loop has yet to close a connection whose addresses are in use again.
	counts      map[connection]int
	subscribers map[*subscriber]struct{}
}

// NewTable returns an empty table of the connections to addresses.
func NewTable(addresses []netip.Addr) *Table {
	return &Table{addresses: addresses, counts: map[connection]int{}, subscribers: map[*subscriber]struct{}{}}
}

// Track is transport.Options.TrackConnection.
func (t *Table) Track(local, remote netip.AddrPort) (untrack func()) {
	tracked := connection{unmapAddress(local), unmapAddress(remote)}
	if !slices.Contains(t.addresses, tracked.Local.Addr()) {
		return func() {}
	}
	t.applyChanges(change{connection: tracked})
	return func() { t.applyChanges(change{tracked, true}) }
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

func (t *Table) applyChanges(changes ...change) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, next := range changes {
		if !next.IsClosed {
			t.counts[next.connection]++
		} else if t.counts[next.connection]--; t.counts[next.connection] <= 0 {
			delete(t.counts, next.connection)
		}
	}
	for receiver := range t.subscribers {
		receiver.pending = append(receiver.pending, changes...)
		wakeup.Send(receiver.wake)
	}
}

// listConnections returns the connections to address.
func (t *Table) listConnections(address netip.Addr) []connection {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(t.counts)), func(candidate connection) bool { return candidate.Local.Addr() != address })
}

// ServeHTTP sends the open connections as a JSON array, and then an array for each batch of changes.
func (t *Table) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	receiver := t.subscribe()
	defer t.unsubscribe(receiver)
	controller, encoder := http.NewResponseController(writer), json.NewEncoder(writer)
	for {
		_ = controller.SetWriteDeadline(time.Now().Add(sendTimeout)) // Each server of net/http supports deadlines.
		if encoder.Encode(t.takePending(receiver)) != nil || controller.Flush() != nil {
			return
		}
		_ = controller.SetWriteDeadline(time.Time{})
		time.Sleep(batchInterval)
		select {
		case <-receiver.wake:
		case <-request.Context().Done():
			return
		}
	}
}

func (t *Table) subscribe() *subscriber {
	t.mu.Lock()
	defer t.mu.Unlock()
	receiver := &subscriber{pending: make([]change, 0, len(t.counts)), wake: make(chan struct{}, 1)}
	for open, count := range t.counts {
		for range count {
			receiver.pending = append(receiver.pending, change{connection: open})
		}
	}
	t.subscribers[receiver] = struct{}{}
	return receiver
}

func (t *Table) unsubscribe(receiver *subscriber) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.subscribers, receiver)
}

func (t *Table) takePending(receiver *subscriber) []change {
	t.mu.Lock()
	defer t.mu.Unlock()
	pending := receiver.pending
	receiver.pending = nil
	return pending
}
