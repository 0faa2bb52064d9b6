package tlsrecord

import (
	"io"
	"net"
	"time"
)

// socket is the net.Conn under a tls.Conn.
type socket struct {
	read   func([]byte) (int, error)
	write  func([]byte) error
	keyLog io.Writer
	// yield suspends the handshake. It is nil afterwards.
	yield func(struct{}) bool
}

// Read returns ErrWouldBlock only after the handshake.
func (s *socket) Read(buffer []byte) (int, error) {
	for {
		count, err := s.read(buffer)
		if err != ErrWouldBlock || s.yield == nil {
			return count, err
		}
		if !s.yield(struct{}{}) {
			return 0, net.ErrClosed
		}
	}
}

func (s *socket) Write(data []byte) (int, error) {
	return len(data), s.write(data)
}

// The event loop owns the descriptor, its addresses and its deadlines.

func (*socket) Close() error                     { return nil }
func (*socket) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*socket) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*socket) SetDeadline(time.Time) error      { return nil }
func (*socket) SetReadDeadline(time.Time) error  { return nil }
func (*socket) SetWriteDeadline(time.Time) error { return nil }
