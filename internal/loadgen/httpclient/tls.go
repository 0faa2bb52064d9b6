package httpclient

import (
	"crypto/tls"
	"encoding/binary"

	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

const tlsHeaderSize = 5

// recordSocket gives crypto/tls one record at a time, so that it never reads ahead.
type recordSocket struct {
	*socket
	// remainingBytes of the last of recordCount records are unread.
	remainingBytes int
	recordCount    uint64
}

// peekRecord returns the next TLS record without marking it as read.
func (s *recordSocket) peekRecord() ([]byte, error) {
	header, err := s.peekAtLeast(tlsHeaderSize)
	if err != nil {
		return nil, err
	}
	size := tlsHeaderSize
	if header[1] == tls.VersionTLS12>>8 { // crypto/tls rejects any other header without its payload.
		size += int(binary.BigEndian.Uint16(header[3:]))
	}
	record, err := s.peekAtLeast(size)
	if err != nil {
		return nil, err
	}
	return record[:size], nil
}

func (s *recordSocket) Read(destination []byte) (int, error) {
	if s.remainingBytes == 0 {
		record, err := s.peekRecord()
		if err != nil {
			return 0, err
		}
		s.remainingBytes, s.recordCount = len(record), s.recordCount+1
	}
	byteCount := copy(destination, s.unread[:s.remainingBytes])
	s.remainingBytes -= byteCount
	s.discard(byteCount)
	return byteCount, nil
}

// tlsStream adapts a TLS connection to stream. crypto/tls performs the handshake and sends. With TLS 1.3 it
// receives only up to the first application data, which follows the session tickets. reader then decrypts
// in the socket's buffer.
type tlsStream struct {
	*tls.Conn
	socket recordSocket
	reader tlsrecord.Reader
	unread []byte
	// recordSize bytes of the socket's buffer hold unread, unless libraryBuffer does.
	recordSize    int
	libraryBuffer []byte
}

// startTLS performs the handshake on connection. It modifies config.
func startTLS(connection *socket, config *tls.Config) (*tlsStream, error) {
	s := &tlsStream{socket: recordSocket{socket: connection}}
	config.KeyLogWriter = s.reader.GetKeyLog()
	s.Conn = tls.Client(&s.socket, config)
	err := s.Handshake()
	s.socket.recordCount, s.libraryBuffer = 0, make([]byte, tlsrecord.MaxPlaintextBytes)
	return s, err
}

func (s *tlsStream) peek() (chunk []byte, err error) {
	for len(s.unread) == 0 && err == nil {
		if s.reader.HasStarted() {
			err = s.openRecord()
		} else {
			err = s.readFromLibrary()
		}
	}
	return s.unread, err
}

func (s *tlsStream) openRecord() error {
	record, err := s.socket.peekRecord()
	if err != nil {
		return err
	}
	s.recordSize = len(record)
	s.unread, err = s.reader.OpenRecord(record)
	s.discard(0)
	return err
}

func (s *tlsStream) readFromLibrary() error {
	byteCount, err := s.Read(s.libraryBuffer)
	if s.unread = s.libraryBuffer[:byteCount]; byteCount == 0 {
		return err
	}
	if state := s.ConnectionState(); state.Version == tls.VersionTLS13 {
		s.libraryBuffer = nil
		return s.reader.Start(state.CipherSuite, s.socket.recordCount)
	}
	return nil
}

func (s *tlsStream) discard(byteCount int) {
	if s.unread = s.unread[byteCount:]; len(s.unread) == 0 {
		s.socket.discard(s.recordSize)
		s.unread, s.recordSize = nil, 0
	}
}
