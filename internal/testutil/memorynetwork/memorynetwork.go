// Package memorynetwork connects clients and servers of one process without sockets, so that
// their tests can run on the virtual clock of testing/synctest.
package memorynetwork

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// oneWayDelay lets the virtual clock advance while a client repeats requests without a pause.
	oneWayDelay = 100 * time.Microsecond
	// Each direction buffers queueLength writes of up to chunkBytes.
	queueLength = 64
	chunkBytes  = 16 << 10
)

// Network is a set of listeners. The zero value is ready for use.
type Network struct {
	lastPort  atomic.Int32
	listeners sync.Map // *listener by address
}

// Listen returns a listener with a new address.
func (n *Network) Listen() net.Listener {
	l := &listener{address: n.allocateAddress(), connections: make(chan net.Conn)}
	l.lifetime, l.cancel = context.WithCancel(context.Background())
	n.listeners.Store(l.address.String(), l)
	return l
}

// DialContext connects to the listener at address, as net.Dialer.DialContext does.
func (n *Network) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if value, isFound := n.listeners.Load(address); isFound {
		target := value.(*listener)
		client, clientLink := net.Pipe()
		server, serverLink := net.Pipe()
		select {
		case target.connections <- acceptedConnection{server, n.allocateAddress()}:
			go forwardBytes(clientLink, serverLink)
			go forwardBytes(serverLink, clientLink)
			return client, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-target.lifetime.Done():
		}
	}
	return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
}

func (n *Network) allocateAddress() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(n.lastPort.Add(1))}
}

// forwardBytes copies source to destination with oneWayDelay, and then closes destination.
func forwardBytes(source, destination net.Conn) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	defer destination.Close()
	chunks := make(chan chunk, queueLength)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, chunkBytes); ; {
			byteCount, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{bytes.Clone(buffer[:byteCount]), time.Now().Add(oneWayDelay)}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueAt))
		_, _ = destination.Write(next.data) // After a failure, the opposite direction closes source.
	}
}

type acceptedConnection struct {
	net.Conn
	remoteAddress net.Addr
}

func (c acceptedConnection) RemoteAddr() net.Addr { return c.remoteAddress }

type listener struct {
	address     net.Addr
	connections chan net.Conn
	lifetime    context.Context
	cancel      context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
