package listener

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

type fakeConn struct {
	net.Conn
	address  netip.Addr
	isClosed bool
}

func (c *fakeConn) RemoteAddr() net.Addr     { return &net.TCPAddr{IP: c.address.AsSlice(), Port: 1} }
func (c *fakeConn) Read([]byte) (int, error) { return 1, nil }
func (c *fakeConn) Close() error             { c.isClosed = true; return nil }

// fakePort is a listener whose Accept returns the last element of sockets.
type fakePort struct {
	net.Listener
	t       *testing.T
	limited *Listener
	sockets []*fakeConn
}

func newFakePort(t *testing.T, limit int) *fakePort {
	port := &fakePort{t: t}
	port.limited = New(port, slog.New(slog.DiscardHandler))
	port.limited.anonymous.limit, port.limited.authenticated.limit = limit, limit
	return port
}

func (p *fakePort) Accept() (net.Conn, error) { return p.sockets[len(p.sockets)-1], nil }
func (p *fakePort) Addr() net.Addr            { return &net.TCPAddr{} }

func (p *fakePort) connectFrom(address string) net.Conn {
	time.Sleep(time.Millisecond)
	p.sockets = append(p.sockets, &fakeConn{address: netip.MustParseAddr(address)})
	accepted, err := p.limited.Accept()
	testutil.Must(p.t, err)
	return accepted
}

func (p *fakePort) expectOpen(expected ...int) {
	p.t.Helper()
	var actual []int
	for index, socket := range p.sockets {
		if !socket.isClosed {
			actual = append(actual, index)
		}
	}
	if !slices.Equal(actual, expected) {
		p.t.Errorf("expected the open connections %v, got %v", expected, actual)
	}
}

func TestAnonymousConnectionsDisplaceOnlyThoseOfTheLargestSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port := newFakePort(t, 3)
		MarkAuthenticated(port.connectFrom("2001:db8::1"))
		other := port.connectFrom("192.0.2.1")
		for _, address := range []string{"2001:db8::1", "2001:db8::2", "2001:db8::3", "2001:db8::4"} {
			port.connectFrom(address)
		}
		port.expectOpen(0, 1, 4, 5)
		other.Close()
		MarkAuthenticated(other)
		port.connectFrom("2001:db8::5")
		port.expectOpen(0, 4, 5, 6)
		if sourceCount, count := len(port.limited.sources), len(port.limited.authenticated.connections); sourceCount != 1 || count != 1 {
			t.Errorf("expected 1 source and 1 authenticated connection, got %d and %d", sourceCount, count)
		}
	})
}

func TestAuthenticatedConnectionDisplacesTheLongestSilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port := newFakePort(t, 2)
		active := port.connectFrom("192.0.2.1")
		MarkAuthenticated(active)
		MarkAuthenticated(port.connectFrom("192.0.2.1"))
		time.Sleep(time.Millisecond)
		_, err := active.Read(nil)
		testutil.Must(t, err)
		MarkAuthenticated(port.connectFrom("192.0.2.1"))
		port.expectOpen(0, 2)
	})
}
