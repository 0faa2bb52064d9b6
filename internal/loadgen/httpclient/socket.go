package httpclient

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// readBufferSize fits in a core's L2 cache beside the bytes it is compared with.
	readBufferSize = 128 << 10
	// limitedReadSize is the read size and the receive buffer of a rate-limited
	// socket, so that the sender experiences the limit.
	limitedReadSize = 16 << 10
)

// readBuffers lends buffers only to sockets that have unread bytes, so all
// connections of a core reuse one cache-resident buffer.
var readBuffers = sync.Pool{New: func() any { return new([readBufferSize]byte) }}

// stream is a connection whose received bytes can be examined without a copy.
type stream interface {
	io.Writer
	// peek returns at least one unread byte, valid until the next peek.
	peek() ([]byte, error)
	// discard marks byteCount bytes of the last peek as read.
	discard(byteCount int)
}

// socket is a TCP connection with pooled read buffering, timeouts and an
// optional read rate limit.
type socket struct {
	net.Conn
	raw           syscall.RawConn // nil unless Conn is a TCP socket
	stopWatching  func() bool
	bitsPerSecond int
	idleTimeout   time.Duration
	// deadline is that of the request, and timerDeadline the last argument of SetReadDeadline.
	deadline, timerDeadline time.Time

	buffer    *[readBufferSize]byte
	unread    []byte
	readError error
	// readCallback is s.readAvailable, bound once to avoid an allocation per read.
	readCallback func(uintptr) bool
}

func dialSocket(ctx context.Context, address string, timeout time.Duration, options Options) (*socket, error) {
	dial := options.DialContext
	if dial == nil {
		dialer := &net.Dialer{Timeout: timeout, KeepAlive: -1, LocalAddr: options.SourceAddress}
		if options.SourceAddress != nil {
			dialer.Control = deferPortSelection
		}
		dial = dialer.DialContext
	}
	connection, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: connection, bitsPerSecond: options.BitsPerSecond}
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if s.raw, err = tcp.SyscallConn(); err == nil && options.BitsPerSecond > 0 {
			err = tcp.SetReadBuffer(4 * limitedReadSize)
		}
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	s.readCallback = s.readAvailable
	s.stopWatching = context.AfterFunc(ctx, func() { connection.Close() })
	return s, nil
}

func (s *socket) Close() error {
	s.stopWatching()
	return s.Conn.Close()
}

func (s *socket) startRequest(timeouts Timeouts) {
	s.idleTimeout, s.deadline = timeouts.Idle, time.Now().Add(timeouts.Total)
}

func (s *socket) peek() ([]byte, error) { return s.peekAtLeast(1) }

// peekAtLeast returns minCount or more unread bytes. minCount is at most readBufferSize less limitedReadSize.
func (s *socket) peekAtLeast(minCount int) ([]byte, error) {
	for len(s.unread) < minCount {
		deadline, previousCount := time.Now().Add(s.idleTimeout), len(s.unread)
		if s.deadline.Before(deadline) {
			deadline = s.deadline
		}
		if err := s.readUntil(deadline); err != nil {
			return nil, err
		}
		if s.readError != nil {
			return nil, s.readError
		}
		if s.bitsPerSecond > 0 {
			time.Sleep(time.Duration(len(s.unread)-previousCount) * 8 * time.Second / time.Duration(s.bitsPerSecond))
		}
	}
	return s.unread, nil
}

// readUntil waits for one read. It leaves an earlier timer running, because moving one for every read costs more than its expiry.
func (s *socket) readUntil(deadline time.Time) error {
	for {
		if s.timerDeadline.IsZero() || deadline.Before(s.timerDeadline) {
			if err := s.SetReadDeadline(deadline); err != nil {
				return err
			}
			s.timerDeadline = deadline
		}
		err := s.readOnce()
		if err == nil || !errors.Is(err, os.ErrDeadlineExceeded) || s.timerDeadline.Equal(deadline) {
			return err
		}
		s.timerDeadline = time.Time{}
	}
}

// readOnce waits for bytes and appends them to s.unread.
func (s *socket) readOnce() error {
	if s.raw != nil {
		return s.raw.Read(s.readCallback)
	}
	byteCount, err := s.Conn.Read(s.prepareBuffer())
	s.unread = s.buffer[:len(s.unread)+byteCount]
	return err
}

// prepareBuffer moves s.unread to the start of s.buffer, and returns the space for the next read.
func (s *socket) prepareBuffer() []byte {
	if s.buffer == nil {
		s.buffer = readBuffers.Get().(*[readBufferSize]byte)
	}
	s.unread = append(s.buffer[:0], s.unread...)
	buffer := s.buffer[len(s.unread):]
	if s.bitsPerSecond > 0 {
		return buffer[:limitedReadSize]
	}
	return buffer
}

// readAvailable appends one read of descriptor to s.unread. It returns false, holding no
// empty buffer, if the goroutine must wait for the socket to become readable.
func (s *socket) readAvailable(descriptor uintptr) bool {
	buffer := s.prepareBuffer()
	byteCount, err := syscall.Read(int(descriptor), buffer)
	for err == syscall.EINTR {
		byteCount, err = syscall.Read(int(descriptor), buffer)
	}
	switch {
	case err == syscall.EAGAIN:
		s.releaseEmptyBuffer()
		return false
	case err != nil:
		s.readError = os.NewSyscallError("read", err)
	case byteCount == 0:
		s.readError = io.EOF
	default:
		s.unread = s.buffer[:len(s.unread)+byteCount]
	}
	return true
}

func (s *socket) discard(byteCount int) { s.unread = s.unread[byteCount:] }

func (s *socket) releaseEmptyBuffer() {
	if s.buffer != nil && len(s.unread) == 0 {
		readBuffers.Put(s.buffer)
		s.buffer, s.unread = nil, nil
	}
}
