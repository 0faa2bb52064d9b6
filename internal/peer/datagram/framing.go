package datagram

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/wakeup"
)

// Each direction of the TCP connection begins as plain TLS records. framingMarker, in place of a record, says that
// chunks follow instead: offset(8) size(4) and size bytes of the stream. The stream's offsets count from the marker.
const (
	framingMarker    = 0xff // no TLS content type
	recordHeaderSize = 5
	chunkHeaderSize  = 12
	maxChunkSize     = 64 << 10

	// An empty chunk every keepAliveInterval keeps a firewall's state. It also precedes TCP's own keep-alive,
	// of which one lost packet would end a connection that has TCP_USER_TIMEOUT.
	keepAliveInterval = 10 * time.Second
	// lingerTimeout bounds the transfer of the unacknowledged bytes after Close.
	lingerTimeout = time.Second
)

// recordScanner follows the boundaries of TLS records.
type recordScanner struct {
	header        [recordHeaderSize]byte
	headerSize    int
	remainingSize int // of the present record's body
}

// findMarker consumes data, and returns the index of a framingMarker between two records, or -1.
func (s *recordScanner) findMarker(data []byte) int {
	for index := 0; index < len(data); {
		if s.remainingSize > 0 {
			count := min(s.remainingSize, len(data)-index)
			index, s.remainingSize = index+count, s.remainingSize-count
			continue
		}
		if s.headerSize == 0 && data[index] == framingMarker {
			return index
		}
		count := copy(s.header[s.headerSize:], data[index:])
		if index, s.headerSize = index+count, s.headerSize+count; s.headerSize == recordHeaderSize {
			s.headerSize, s.remainingSize = 0, int(binary.BigEndian.Uint16(s.header[3:]))
		}
	}
	return -1
}

// readChunks passes the chunks of source to the receiver, and returns the reason for their end.
func (c *Conn) readChunks(source io.Reader) error {
	var header [chunkHeaderSize]byte
	var buffer []byte
	for {
		if _, err := io.ReadFull(source, header[:]); err != nil {
			return err
		}
		offset, size := binary.BigEndian.Uint64(header[:]), int(binary.BigEndian.Uint32(header[8:]))
		if size > maxChunkSize {
			return fmt.Errorf("chunk of %d bytes: expected at most %d", size, maxChunkSize)
		}
		// In slow start, a chunk takes several round trips.
		buffer = slices.Grow(buffer, size)
		for data := buffer[:size]; len(data) > 0; {
			count, err := source.Read(data)
			if err := cmp.Or(c.receiveChunk(data[:count], offset), err); err != nil {
				return err
			}
			data, offset = data[count:], offset+uint64(count)
		}
	}
}

// receiveChunk waits until the receiver has room for data.
func (c *Conn) receiveChunk(data []byte, offset uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if prefixEnd := c.receiver.received.getPrefixEnd(); offset > prefixEnd {
		return fmt.Errorf("chunk at offset %d: expected at most %d", offset, prefixEnd)
	}
	for !c.receiver.hasRoomFor(span{offset, offset + uint64(len(data))}) {
		if err := c.waitFor(c.bytesRead, time.Time{}); err != nil {
			return err
		}
	}
	c.receivesUDP.Store(false)
	c.receiver.insert(data, offset)
	wakeup.Send(c.readable)
	return nil
}

// writeChunks writes the marker, and then the bytes that UDP does not carry. It returns nil after Close, once none is left.
func (c *Conn) writeChunks() error {
	if _, err := c.Conn.Write([]byte{framingMarker}); err != nil {
		return err
	}
	chunk := make([]byte, chunkHeaderSize)
	for keepAliveAt := time.Now().Add(keepAliveInterval); ; {
		c.mu.Lock()
		var offset uint64
		chunk, offset = c.sender.takeTCPBytes(chunk[:chunkHeaderSize], maxChunkSize, c.getTime())
		isEmpty, isClosed := len(chunk) == chunkHeaderSize, wakeup.IsClosed(c.closed)
		if isEmpty && !isClosed && time.Now().Before(keepAliveAt) {
			_ = c.waitFor(c.chunkDue, keepAliveAt) // The next iteration handles each cause.
			c.mu.Unlock()
			continue
		}
		c.mu.Unlock()
		if isEmpty && isClosed {
			return nil
		}
		wakeup.Send(c.writable)
		binary.BigEndian.PutUint64(chunk, offset)
		binary.BigEndian.PutUint32(chunk[8:], uint32(len(chunk)-chunkHeaderSize))
		if _, err := c.Conn.Write(chunk); err != nil {
			return err
		}
		keepAliveAt = time.Now().Add(keepAliveInterval)
	}
}
