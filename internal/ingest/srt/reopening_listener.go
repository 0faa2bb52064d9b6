package srt

import (
	"fmt"
	"net"
	"sync"

	gosrt "github.com/datarhei/gosrt"
)

// ReopeningListener binds its address again after a failure. The library's listener stops reading its socket
// at any error but a timeout, such as ENOMEM.
type ReopeningListener struct {
	boundAddress net.Addr
	// OnRejection, if not nil, is the reportRejection of Listen. Set it before the first Accept.
	OnRejection func(error)

	mu sync.Mutex
	// inner is nil from a failure until the next successful bind.
	inner    gosrt.Listener
	isClosed bool
}

// NewReopeningListener listens on the UDP address.
func NewReopeningListener(address string) (*ReopeningListener, error) {
	l := &ReopeningListener{}
	inner, err := Listen(address, l.reportRejection)
	if err != nil {
		return nil, err
	}
	l.boundAddress, l.inner = inner.Addr(), inner
	return l, nil
}

func (l *ReopeningListener) reportRejection(err error) {
	if l.OnRejection != nil {
		l.OnRejection(err)
	}
}

// Addr returns the bound address.
func (l *ReopeningListener) Addr() net.Addr { return l.boundAddress }

// Accept returns the next request. An error closes all connections, which receive nothing more, and the next call
// binds the address again. Calls must not overlap.
func (l *ReopeningListener) Accept() (gosrt.ConnRequest, error) {
	inner, err := l.ensureBound()
	if err != nil {
		return nil, err
	}
	request, err := inner.Accept2()
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		inner.Close()
		l.inner = nil
		return nil, fmt.Errorf("receive: %w", err)
	}
	return request, nil
}

func (l *ReopeningListener) ensureBound() (inner gosrt.Listener, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed {
		return nil, net.ErrClosed
	}
	if l.inner == nil {
		l.inner, err = Listen(l.boundAddress.String(), l.reportRejection)
	}
	return l.inner, err
}

// Close closes the socket and all connections.
func (l *ReopeningListener) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed = true; l.inner != nil {
		l.inner.Close()
	}
}
