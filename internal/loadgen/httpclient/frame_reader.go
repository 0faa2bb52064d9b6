package httpclient

import (
	"encoding/binary"
	"fmt"
	"io"

	"golang.org/x/net/http2"
)

const frameHeaderSize = 9

// frameReader reads DATA frames without a copy, and is the io.Reader from which http2.Framer reads the others.
type frameReader struct {
	stream
	header [frameHeaderSize]byte
	// repeated is the part of header that Read returns before the stream's bytes.
	repeated []byte
}

func (r *frameReader) Read(destination []byte) (int, error) {
	if byteCount := copy(destination, r.repeated); byteCount > 0 {
		r.repeated = r.repeated[byteCount:]
		return byteCount, nil
	}
	chunk, err := r.peek()
	byteCount := copy(destination, chunk)
	r.discard(byteCount)
	return byteCount, err
}

func (r *frameReader) readHeader() (http2.FrameHeader, error) {
	_, err := io.ReadFull(r, r.header[:])
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(r.header[:]) >> 8, Type: http2.FrameType(r.header[3]),
		Flags: http2.Flags(r.header[4]), StreamID: binary.BigEndian.Uint32(r.header[5:]) &^ (1 << 31),
	}, err
}

func (r *frameReader) unreadHeader() { r.repeated = r.header[:] }

// peekStatelessBlock returns the payload that follows header, if it is a whole header block for which
// isStatelessBlock holds, has arrived in one piece, and precedes a body. Otherwise it returns nil.
func (r *frameReader) peekStatelessBlock(header http2.FrameHeader) ([]byte, error) {
	if header.Type != http2.FrameHeaders || header.Flags != http2.FlagHeadersEndHeaders || header.Length == 0 {
		return nil, nil
	}
	chunk, err := r.peek()
	if len(chunk) < int(header.Length) || !isStatelessBlock(chunk[:header.Length]) {
		return nil, err
	}
	return chunk[:header.Length], nil
}

// readData passes the payload that follows header to consume, without its padding.
func (r *frameReader) readData(header http2.FrameHeader, consume func(chunk []byte)) error {
	dataSize, paddingSize := int(header.Length), 0
	if header.Flags.Has(http2.FlagDataPadded) {
		if err := r.readChunks(1, func(chunk []byte) { paddingSize = int(chunk[0]) }); err != nil {
			return err
		}
		dataSize -= 1 + paddingSize
	}
	if dataSize < 0 || header.Length > defaultFrameSize {
		return fmt.Errorf("DATA frame of %d bytes with %d of padding: expected at most %d, and less padding", header.Length, paddingSize, defaultFrameSize)
	}
	if err := r.readChunks(dataSize, consume); err != nil {
		return err
	}
	return r.readChunks(paddingSize, func([]byte) {})
}

func (r *frameReader) readChunks(byteCount int, consume func(chunk []byte)) error {
	for byteCount > 0 {
		chunk, err := r.peek()
		if err != nil {
			return err
		}
		chunk = chunk[:min(len(chunk), byteCount)]
		consume(chunk)
		r.discard(len(chunk))
		byteCount -= len(chunk)
	}
	return nil
}
