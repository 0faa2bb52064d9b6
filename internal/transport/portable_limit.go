package transport

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// connectionLimiter enforces Options.MaxConnections on net/http.
type connectionLimiter struct {
	limit    int
	counters *counters

	mu sync.Mutex
	// open maps each counted connection to its element of idle, or to nil while it is active.
	open map[net.Conn]*list.Element
	// idle lists the connections without a request in progress, the longest idle first.
	idle list.List
}

func newConnectionLimiter(limit int, counters *counters) *connectionLimiter {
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
		l.evictLongestIdle()
	}
	l.counters.connections.Store(int64(len(l.open)))
}

// evictLongestIdle closes the first idle connection. The caller holds l.mu and has just added one.
func (l *connectionLimiter) evictLongestIdle() {
	connection := l.idle.Remove(l.idle.Front()).(net.Conn)
	delete(l.open, connection)
	if encrypted, ok := connection.(*tls.Conn); ok {
		connection = encrypted.NetConn() // tls.Conn.Close can block on its alert.
	}
	connection.Close()
	l.counters.evictedConnections.Add(1)
}
