package datagram

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// socketBufferSize holds a few bursts. The kernel lowers it to net.core.rmem_max and wmem_max.
const socketBufferSize = 4 << 20

// Dial starts a prepared client connection, once the server has called Port.Attach with the same secret.
// It sends to the UDP port that has the address of the TCP connection's other end.
func (c *Conn) Dial(secret Secret) error {
	opened, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(getAddress(c.RemoteAddr())))
	if err != nil {
		return err
	}
	dialed := newSocket(opened)
	if err := c.start(secret, true, c.MeasureLink(), clientRoute{dialed}); err != nil {
		return errors.Join(err, dialed.Close())
	}
	go dialed.receiveBatches(func(batch []byte, packetSize int, _ netip.AddrPort, arrivedAt time.Time) {
		c.receiveBatch(batch, packetSize, arrivedAt, nil)
	})
	return nil
}

func getAddress(tcpAddress net.Addr) netip.AddrPort {
	return unmapAddress(tcpAddress.(*net.TCPAddr).AddrPort())
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

type clientRoute struct{ socket *socket }

func (r clientRoute) sendBatch(batch []byte, packetSize int) {
	r.socket.sendBatch(batch, packetSize, netip.Addr{}, netip.AddrPort{})
}

func (r clientRoute) close() { _ = r.socket.Close() }

// Port is the UDP port with the address of a TCP listener. It is bound at the first Attach, so a node without long links has none.
type Port struct {
	address  netip.AddrPort
	counters *Counters

	mu       sync.Mutex
	socket   *socket
	isClosed bool
	routes   map[connectionID]*serverRoute
}

// NewPort returns the port that belongs to a listener at tcpAddress.
func NewPort(tcpAddress net.Addr, counters *Counters) *Port {
	return &Port{address: getAddress(tcpAddress), counters: counters, routes: map[connectionID]*serverRoute{}}
}

// Attach starts an accepted connection whose client is authenticated and prepared.
func (p *Port) Attach(accepted *Conn, secret Secret) error {
	bound, err := p.bind()
	if err != nil {
		return err
	}
	attached := &serverRoute{port: p, socket: bound, conn: accepted, id: connectionID(secret[:])}
	accepted.Prepare(p.counters)
	if err := accepted.start(secret, false, accepted.MeasureLink(), attached); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !attached.isClosed {
		p.routes[attached.id] = attached
	}
	return nil
}

func (p *Port) bind() (*socket, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed {
		return nil, fmt.Errorf("UDP port %s: %w", p.address, net.ErrClosed)
	}
	if p.socket == nil {
		opened, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(p.address))
		if err != nil {
			return nil, err
		}
		p.socket = newSocket(opened)
		go p.socket.receiveBatches(p.dispatchBatch)
	}
	return p.socket, nil
}

// dispatchBatch drops a packet unless it comes from the IP address that its connection's TCP handshake has verified.
// Nothing is ever sent to another address.
func (p *Port) dispatchBatch(batch []byte, packetSize int, source netip.AddrPort, arrivedAt time.Time) {
	if len(batch) < connectionIDSize {
		return
	}
	p.mu.Lock()
	found := p.routes[connectionID(batch)]
	p.mu.Unlock()
	if found != nil && source.Addr() == getAddress(found.conn.RemoteAddr()).Addr() {
		found.conn.receiveBatch(batch, packetSize, arrivedAt, func() bool {
			return found.clientPort.Swap(uint32(source.Port())) != uint32(source.Port())
		})
	}
}

// Close closes the socket. The attached connections continue on TCP.
func (p *Port) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed = true; p.socket != nil {
		_ = p.socket.Close()
	}
}

type serverRoute struct {
	port   *Port
	socket *socket
	conn   *Conn
	id     connectionID
	// clientPort is the source of the newest packet, which a NAT may change.
	clientPort atomic.Uint32
	isClosed   bool // guarded by port.mu
}

// sendBatch sends from the address that the client dialed, which a socket on a wildcard address might not choose.
func (r *serverRoute) sendBatch(batch []byte, packetSize int) {
	destination := netip.AddrPortFrom(getAddress(r.conn.RemoteAddr()).Addr(), uint16(r.clientPort.Load()))
	r.socket.sendBatch(batch, packetSize, getAddress(r.conn.LocalAddr()).Addr(), destination)
}

func (r *serverRoute) close() {
	r.port.mu.Lock()
	defer r.port.mu.Unlock()
	r.isClosed = true
	delete(r.port.routes, r.id)
}
