// Package datagram moves the bytes of a TLS connection from TCP to erasure-coded UDP, so that a lost packet on a long
// link costs no round trip. It lies below TLS, and nothing above it can tell which of the two carried a byte.
//
// The TCP connection stays open. It carries the stream whenever UDP is blocked or the link is saturated, and its end is
// the end of the stream. sender and receiver are the protocol and do no I/O. See journal/design/tree/long-links.md.
package datagram

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// minPacketSize holds the largest acknowledgement, and maxPacketSize fits an MTU of 1,500 with IPv6.
	minPacketSize, maxPacketSize = 1000, 1452
	// minLongRoundTripTime is the round trip from which TCP's retransmissions cost more time than UDP costs CPU.
	minLongRoundTripTime = 20 * time.Millisecond
)

// Link describes the route of a TCP connection.
type Link struct {
	RoundTripTime time.Duration
	// PacketSize is the largest UDP payload.
	PacketSize int
}

// IsLong reports whether the link should use UDP.
func (l Link) IsLong() bool { return l.RoundTripTime >= minLongRoundTripTime }

// Counters are totals of any number of connections.
type Counters struct {
	// The bytes sent on UDP: the stream's for the first time, repair symbols, and the stream's again.
	SourceBytes, RepairBytes, RetransmittedBytes atomic.Uint64
	// RestoredPackets counts the source symbols that were decoded instead of received.
	RestoredPackets atomic.Uint64
	// Fallbacks counts the changes from UDP to TCP.
	Fallbacks atomic.Uint64
}

// Conn is a TCP connection below TLS. Until it is started, it passes every call on to the socket.
// Each Write must hold whole TLS records.
type Conn struct {
	net.Conn
	startedAt time.Time
	// receivesUDP is true if UDP has advanced the stream since the last bytes on TCP.
	receivesUDP atomic.Bool

	// Only Read uses scanner, and changes isReadFramed.
	scanner      recordScanner
	isReadFramed bool
	// writeMu is held during a Write, so that the marker follows a whole record.
	writeMu sync.Mutex

	mu sync.Mutex
	// receiver is nil before Prepare. sender, cipher and route are nil before start.
	receiver                    *receiver
	sender                      *sender
	cipher                      *packetCipher
	route                       route
	readDeadline, writeDeadline time.Time
	readError, writeError       error

	closed                                             chan struct{}
	readable, writable, bytesRead, chunkDue, packetDue chan struct{}
}

// NewConn wraps socket, of which no byte has been read.
func NewConn(socket net.Conn) *Conn {
	newWakeup := func() chan struct{} { return make(chan struct{}, 1) }
	return &Conn{
		Conn: socket, startedAt: time.Now(), closed: make(chan struct{}),
		readable: newWakeup(), writable: newWakeup(), bytesRead: newWakeup(), chunkDue: newWakeup(), packetDue: newWakeup(),
	}
}

// Prepare lets the other end start. A client calls it before it asks the server to, and counters may be nil.
func (c *Conn) Prepare(counters *Counters) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.receiver == nil {
		c.receiver = newReceiver(cmp.Or(counters, new(Counters)))
	}
}

// start begins to send on packetRoute, which it closes in the end. It follows Prepare.
func (c *Conn) start(secret Secret, isClient bool, link Link, packetRoute route) error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sender != nil || wakeup.IsClosed(c.closed) {
		return errors.New("the connection is closed or has started already")
	}
	c.sender, c.cipher, c.route = newSender(link, c.receiver.counters), newPacketCipher(secret, isClient), packetRoute
	c.sender.isAddressKnown = isClient
	c.sender.changeToTCP(false, c.getTime())
	_ = c.Conn.SetWriteDeadline(time.Time{}) // A closed socket fails at its next write too.
	go c.sendPackets()
	go func() {
		if err := c.writeChunks(); err != nil {
			c.reportError(&c.writeError, err, c.writable)
		}
		<-c.closed
		_ = c.Conn.Close()
	}()
	return nil
}

// GetState reports whether the connection has started, and whether it sends on UDP at present.
func (c *Conn) GetState() (isStarted, usesUDP bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sender != nil, c.sender != nil && c.sender.path.isUsable
}

// ReceivesUDP reports whether the other end sends on UDP, as of its last bytes.
func (c *Conn) ReceivesUDP() bool { return c.receivesUDP.Load() }

// GetSendRate returns the bytes per second at which UDP or TCP sends at present, or 0 if that is unknown.
func (c *Conn) GetSendRate() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sender != nil && c.sender.path.isUsable {
		return c.sender.controller.rate
	}
	return c.readPacingRate()
}

func (c *Conn) getTime() time.Duration { return time.Since(c.startedAt) }

func (c *Conn) reportError(field *error, err error, waiter chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*field = err
	wakeup.Send(waiter)
}

// waitFor releases c.mu until event, Close or deadline, which may be zero. It returns an error after the last two.
func (c *Conn) waitFor(event chan struct{}, deadline time.Time) error {
	c.mu.Unlock()
	defer c.mu.Lock()
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case <-event:
		return nil
	case <-c.closed:
		return net.ErrClosed
	case <-expired:
		return os.ErrDeadlineExceeded
	}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if !c.isReadFramed {
		count, err := c.Conn.Read(buffer)
		index := c.scanner.findMarker(buffer[:count])
		if index < 0 || !c.startReadingChunks(buffer[index+1:count]) {
			return count, err // TLS refuses a marker that was not agreed.
		}
		if index > 0 {
			return index, nil
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for !wakeup.IsClosed(c.closed) {
		if count := c.receiver.read(buffer); count > 0 || len(buffer) == 0 {
			wakeup.Send(c.bytesRead)
			return count, nil
		}
		if c.readError != nil {
			return 0, c.readError
		}
		if err := c.waitFor(c.readable, c.readDeadline); err != nil {
			return 0, err
		}
	}
	return 0, net.ErrClosed
}

// startReadingChunks reads chunks from now on, beginning with received. It returns false before Prepare.
func (c *Conn) startReadingChunks(received []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isReadFramed = c.receiver != nil; c.isReadFramed {
		_ = c.Conn.SetReadDeadline(time.Time{}) // A closed socket fails at its next read too.
		source := io.MultiReader(bytes.NewReader(bytes.Clone(received)), c.Conn)
		go func() { c.reportError(&c.readError, c.readChunks(source), c.readable) }()
	}
	return c.isReadFramed
}

func (c *Conn) Write(records []byte) (int, error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	if c.sender == nil { // start holds both locks.
		return c.Conn.Write(records)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for !wakeup.IsClosed(c.closed) {
		if c.writeError != nil {
			return 0, c.writeError
		}
		if c.sender.isWritable() {
			if c.sender.write(records, c.getTime()); c.sender.path.isUsable {
				wakeup.Send(c.packetDue)
			} else {
				wakeup.Send(c.chunkDue)
			}
			return len(records), nil
		}
		if err := c.waitFor(c.writable, c.writeDeadline); err != nil {
			return 0, err
		}
	}
	return 0, net.ErrClosed
}

// Close does not block. As with TCP, the bytes written so far still arrive.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if wakeup.IsClosed(c.closed) {
		return net.ErrClosed
	}
	if close(c.closed); c.sender == nil {
		return c.Conn.Close()
	}
	c.sender.changeToTCP(false, c.getTime())
	return c.Conn.SetWriteDeadline(time.Now().Add(lingerTimeout))
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readDeadline = deadline; !c.isReadFramed {
		return c.Conn.SetReadDeadline(deadline)
	}
	wakeup.Send(c.readable)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writeDeadline = deadline; c.sender == nil {
		return c.Conn.SetWriteDeadline(deadline)
	}
	wakeup.Send(c.writable)
	return nil
}

// SyscallConn returns the TCP socket.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.Conn.(syscall.Conn).SyscallConn() }
