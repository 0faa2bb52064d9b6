// Package listener keeps a TCP port available to clients with credentials: it survives failures of accept(2), and
// bounds the connections by evicting one instead of refusing the next.
package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxAnonymousCount, maxAuthenticatedCount = 4096, 8192
	// descriptorDivisor bounds the anonymous connections of one port to a fraction of the process's file descriptors.
	descriptorDivisor = 8
	// sourcePrefixBits is the length of the IPv6 prefix that one host usually has.
	sourcePrefixBits = 64
)

// Listener has separate limits for anonymous and authenticated connections, so that the former never displace the latter.
type Listener struct {
	net.Listener
	logger    *slog.Logger
	warnings  rate.Sometimes
	startedAt time.Time

	mu                       sync.Mutex
	anonymous, authenticated connectionPool
	// sources holds the sources that have an anonymous connection.
	sources map[netip.Prefix]*source
}

type connectionPool struct {
	limit       int
	connections map[*Conn]struct{}
}

// source is a client's IPv4 address or IPv6 prefix.
type source struct {
	prefix         netip.Prefix
	anonymousCount int
}

// New returns a Listener that accepts from inner.
func New(inner net.Listener, logger *slog.Logger) *Listener {
	var descriptors syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // It fails only for invalid arguments.
	return &Listener{
		Listener: RetryAccept(inner, logger), logger: logger, warnings: rate.Sometimes{Interval: warningInterval}, startedAt: time.Now(),
		anonymous:     connectionPool{int(min(maxAnonymousCount, descriptors.Cur/descriptorDivisor)), map[*Conn]struct{}{}},
		authenticated: connectionPool{maxAuthenticatedCount, map[*Conn]struct{}{}},
		sources:       map[netip.Prefix]*source{},
	}
}

// Accept returns an anonymous *Conn. At the limit, it evicts the oldest one of the source that has the most.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	peer, _ := netip.ParseAddrPort(socket.RemoteAddr().String()) // All other kinds of address share the zero prefix.
	prefix, _ := peer.Addr().Prefix(min(peer.Addr().BitLen(), sourcePrefixBits))
	accepted := &Conn{Conn: socket, owner: l}
	accepted.recordUse()
	l.mu.Lock()
	defer l.mu.Unlock()
	accepted.source = cmp.Or(l.sources[prefix], &source{prefix: prefix})
	accepted.source.anonymousCount++
	l.sources[prefix] = accepted.source
	l.addConnection(l.anonymous, accepted)
	return accepted, nil
}

// addConnection adds added to pool, and evicts another connection if pool is full. The caller holds l.mu.
func (l *Listener) addConnection(pool connectionPool, added *Conn) {
	if len(pool.connections) >= pool.limit {
		var evicted *Conn
		for candidate := range pool.connections {
			if evicted == nil || candidate.isEvictedBefore(evicted) {
				evicted = candidate
			}
		}
		l.removeConnection(evicted)
		evicted.Conn.Close()
		l.warnings.Do(func() {
			l.logger.Warn("the port is at its connection limit; new connections replace old ones",
				"address", l.Addr().String(), "limit", pool.limit, "authenticated", evicted.isAuthenticated.Load())
		})
	}
	pool.connections[added] = struct{}{}
}

// removeConnection reports whether removed was open and anonymous. The caller holds l.mu.
func (l *Listener) removeConnection(removed *Conn) (wasAnonymous bool) {
	delete(l.anonymous.connections, removed)
	delete(l.authenticated.connections, removed)
	if wasAnonymous = removed.source != nil; wasAnonymous {
		if removed.source.anonymousCount--; removed.source.anonymousCount == 0 {
			delete(l.sources, removed.source.prefix)
		}
		removed.source = nil
	}
	return wasAnonymous
}

// Conn is a connection of a Listener.
type Conn struct {
	net.Conn
	owner *Listener
	// source is nil unless the connection is open and anonymous. owner.mu guards it.
	source          *source
	isAuthenticated atomic.Bool
	// usedAt is the time from owner.startedAt to the accept, or to the last read of an authenticated connection.
	usedAt atomic.Int64
}

func (c *Conn) recordUse() { c.usedAt.Store(int64(time.Since(c.owner.startedAt))) }

func (c *Conn) isEvictedBefore(other *Conn) bool {
	if c.source != nil && c.source.anonymousCount != other.source.anonymousCount {
		return c.source.anonymousCount > other.source.anonymousCount
	}
	return c.usedAt.Load() < other.usedAt.Load()
}

func (c *Conn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.isAuthenticated.Load() {
		c.recordUse()
	}
	return byteCount, err
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.owner.mu.Lock()
	c.owner.removeConnection(c)
	c.owner.mu.Unlock()
	return c.Conn.Close()
}

// MarkAuthenticated records that the client of connection, a *Conn or TLS over one, has shown valid credentials.
// It ignores any other value.
func MarkAuthenticated(connection net.Conn) {
	if c := unwrapConn(connection); c != nil && !c.isAuthenticated.Swap(true) {
		c.recordUse()
		c.owner.mu.Lock()
		defer c.owner.mu.Unlock()
		if c.owner.removeConnection(c) {
			c.owner.addConnection(c.owner.authenticated, c)
		}
	}
}

// unwrapConn returns the *Conn that connection is or encrypts, or nil.
func unwrapConn(connection net.Conn) *Conn {
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		connection = encrypted.NetConn()
	}
	c, _ := connection.(*Conn)
	return c
}

type connectionKey struct{}

// AttachConnection is the http.Server.ConnContext hook that GetConnection needs.
func AttachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// GetConnection returns the connection of the request with ctx, or nil.
func GetConnection(ctx context.Context) net.Conn {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	return connection
}
