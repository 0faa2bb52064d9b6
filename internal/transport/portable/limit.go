package portable

import (
	"container/list"
	"net"
	"net/http"
	"sync"

	"github.com/segrelay/segrelay/internal/transport"
)

// connectionLimiter enforces Options.MaxConnections on net/http.
type connectionLimiter struct {
	limit    int
	counters *transport.Counters

	mu sync.Mutex
	// open maps each counted connection to its element of idle, or to nil while it is active.
	open map[net.Conn]*list.Element
	// idle lists the connections without a request in progress, the longest idle first.
	idle list.List
}

func newConnectionLimiter(limit int, counters *transport.Counters) *connectionLimiter {
	return &connectionLimiter{limit: limit, counters: counters, open: make(map[net.Conn]*list.Element)}
}

// trackState is an http.Server.ConnState hook.
func (l *connectionLimiter) trackState(connection net.Conn, state http.ConnState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	element, isOpen := l.open[connection]
	if !isOpen && state != http.StateNew {
		return // The connection was evicted.
	}
	if element != nil {
		l.idle.Remove(element)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		l.open[connection] = l.idle.PushBack(connection)
	case http.StateActive:
		l.open[connection] = nil
	default:
		delete(l.open, connection)
	}
	if len(l.open) > l.limit {
		l.evictLongestIdle(connection)
	}
	l.counters.Connections.Store(int64(len(l.open)))
}

// evictLongestIdle closes the first idle connection whose client has received everything, or else added, which is idle. The caller holds l.mu.
func (l *connectionLimiter) evictLongestIdle(added net.Conn) {
	const maxCandidateCount = 256 // Each costs a system call.
	element := l.open[added]
	for range min(l.idle.Len(), maxCandidateCount) {
		if !hasUndeliveredBytes(l.idle.Front().Value.(*connection).socket) {
			element = l.idle.Front()
			break
		}
		l.idle.MoveToBack(l.idle.Front())
	}
	evicted := l.idle.Remove(element).(*connection)
	delete(l.open, evicted)
	evicted.socket.Close() // tls.Conn.Close can block on its alert.
	l.counters.EvictedConnections.Add(1)
}
