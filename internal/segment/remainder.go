package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A part's frame is like a segment's, with the magic "SGP1". A receiver that holds a segment's first parts gets the
// remainder in place of the segment's frame:
//
//	"SGC1" | name size (1 byte) | name of the last held part | the frame without the held parts' bodies
//
// It inserts those bodies and verifies the whole frame. Neither form is ever stored.
const (
	partMagic      = "SGP1"
	remainderMagic = "SGC1"
)

// ErrMissingParts means that a remainder omits parts that the receiver does not hold.
var ErrMissingParts = errors.New("the parts that the frame omits are not held")

// EncodeRemainder returns the buffers to send to a receiver whose last held part is called heldPartName. They are
// the whole frame if s lacks that part.
func (s *Segment) EncodeRemainder(heldPartName string) [][]byte {
	heldCount := s.CountPartsThrough(heldPartName)
	if heldCount == 0 {
		return [][]byte{s.frame}
	}
	body := s.Body
	for _, part := range s.Parts[:heldCount] {
		body = body[part.Size:]
	}
	header := s.frame[:len(s.frame)-len(s.Body)]
	return [][]byte{slices.Concat([]byte(remainderMagic), []byte{byte(len(heldPartName))}, []byte(heldPartName), header), body}
}

// ReadNext reads and verifies a part, a segment, or the remainder of the segment that starts with heldParts. It calls
// onSegment as soon as it knows that the frame is not a part, and onProgress as ReadWithProgress does, but with nil for a part.
// The error wraps io.EOF only if reader was empty.
func ReadNext(reader io.Reader, heldParts OpenSegment, onSegment func(), onProgress func(prefix []byte)) (*Part, *Segment, error) {
	magic := make([]byte, len(frameMagic))
	if _, err := io.ReadFull(reader, magic); err != nil {
		return nil, nil, fmt.Errorf("read frame preamble: %w", err)
	}
	frameReader := io.MultiReader(bytes.NewReader(magic), reader)
	if string(magic) == partMagic {
		part, err := readFrame(frameReader, partMagic, func([]byte) { onProgress(nil) }, decodePartFrame)
		return part, nil, err
	}
	var err error
	if onSegment(); string(magic) == remainderMagic {
		if frameReader, err = insertHeldParts(reader, heldParts); err != nil {
			return nil, nil, fmt.Errorf("read remainder: %w", err)
		}
	}
	whole, err := ReadWithProgress(frameReader, onProgress)
	return nil, whole, err
}

// insertHeldParts returns the whole frame of the remainder in reader, whose magic has been read.
func insertHeldParts(reader io.Reader, heldParts OpenSegment) (io.Reader, error) {
	nameSize, err := readExactly(reader, 1)
	if err != nil {
		return nil, err
	}
	header, err := readExactly(reader, int(nameSize[0])+preambleSize)
	if err != nil {
		return nil, err
	}
	name, preamble := string(header[:nameSize[0]]), header[nameSize[0]:]
	heldCount := heldParts.CountPartsThrough(name)
	if heldCount == 0 {
		return nil, fmt.Errorf("%w: expected parts through %q, have %q", ErrMissingParts, name, heldParts.GetLastName())
	}
	readers := []io.Reader{bytes.NewReader(preamble), io.LimitReader(reader, int64(binary.BigEndian.Uint32(preamble[4:])))}
	for _, part := range heldParts[:heldCount] {
		readers = append(readers, bytes.NewReader(part.Body))
	}
	return io.MultiReader(append(readers, reader)...), nil
}

// readExactly reads size bytes from inside a frame.
func readExactly(reader io.Reader, size int) ([]byte, error) {
	data := make([]byte, size)
	_, err := io.ReadFull(reader, data)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

// ReadParts passes each part in reader to receive, until the end of reader or an error.
func ReadParts(reader io.Reader, receive func(*Part) error) error {
	for {
		part, err := readFrame(reader, partMagic, func([]byte) {}, decodePartFrame)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = receive(part)
		}
		if err != nil {
			return err
		}
	}
}

// ReadRemainder is Read, and also accepts the remainder of the segment that starts with heldParts.
func ReadRemainder(reader io.Reader, heldParts OpenSegment) (*Segment, error) {
	part, whole, err := ReadNext(reader, heldParts, func() {}, func([]byte) {})
	if part != nil {
		return nil, fmt.Errorf("%w: expected a segment, got part %s", ErrCorrupt, part.FileName())
	}
	return whole, err
}
