package spool

import (
	"slices"
	"sync"

	"github.com/segrelay/segrelay/internal/replication/protocol"
)

// streamsPerConnection keeps a connection's requests from being the limit. HTTP/2 writes them one at a time, and on a busy
// machine each waits for a CPU in its turn. See journal/design/tree/independent-streams.md.
const streamsPerConnection = 32

// connectionPool holds the connections that carry the streams to one origin. A stream keeps its connection, which orders its uploads.
type connectionPool struct {
	origin Origin

	mu          sync.Mutex
	connections []*pooledConnection
}

type pooledConnection struct {
	*protocol.Connection
	streamCount int
}

// acquire returns the first connection with room for a stream, and the function that gives that room back.
func (p *connectionPool) acquire() (connection *protocol.Connection, release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	index := slices.IndexFunc(p.connections, func(pooled *pooledConnection) bool { return pooled.streamCount < streamsPerConnection })
	if index < 0 {
		added := &pooledConnection{Connection: protocol.NewConnection(p.origin.Address, p.origin.TLS)}
		added.CarriesMedia = true
		index, p.connections = len(p.connections), append(p.connections, added)
	}
	acquired := p.connections[index]
	acquired.streamCount++
	return acquired.Connection, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		acquired.streamCount--
	}
}

// close aborts the requests in flight. Their contexts have ended.
func (p *connectionPool) close() {
	p.mu.Lock()
	connections := p.connections
	p.mu.Unlock()
	for _, pooled := range connections {
		pooled.Close()
	}
}

// streamLink is one stream's path to an origin.
type streamLink struct {
	*originLink
	*protocol.Connection
	release func()
}
