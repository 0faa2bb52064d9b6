package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"unique"
)

// A frame is a segment's form on the wire and on disk:
//
//	"SGR1" | record size (uint32, big-endian) | body size (likewise) | digest (32 bytes) | record (JSON) | body
//
// The digest is the SHA-256 of the frame without the digest field. Nodes forward the record's bytes as
// they received them, so fields added by a later release survive an older node.
const (
	frameMagic   = "SGR1"
	digestOffset = 12
	preambleSize = digestOffset + sha256.Size

	// MaxRecordSize bounds the encoded record, embedded resources included.
	MaxRecordSize = 1 << 20
	// MaxBodySize bounds a segment's bytes.
	MaxBodySize = 64 << 20
	// MaxFrameSize bounds a whole frame.
	MaxFrameSize = preambleSize + MaxRecordSize + MaxBodySize
)

// ErrCorrupt marks a frame that arrived whole enough to be judged and is wrong.
var ErrCorrupt = errors.New("corrupt segment")

// Digest is the SHA-256 of a segment's record and body.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText encodes the digest as hexadecimal digits.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText decodes the result of MarshalText.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) != 2*len(d) {
		return fmt.Errorf("digest has %d characters, expected %d", len(text), 2*len(d))
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// Segment is a verified record with its bytes. Only Seal and Read create one, and nobody modifies it.
type Segment struct {
	Record
	Body   []byte
	Digest Digest

	frame    []byte // ends with Body
	fileName string
}

// Seal computes the digest of record and body. The segment has its own copy of body.
func Seal(record Record, body []byte) (*Segment, error) {
	frame, recordSize, err := sealFrame(frameMagic, record, body)
	if err != nil {
		return nil, err
	}
	return decodeFrame(frame, recordSize)
}

// sealFrame returns the frame whose body is the concatenation of bodies.
func sealFrame(magic string, record any, bodies ...[]byte) (frame []byte, recordSize int, err error) {
	encoded, err := json.Marshal(record)
	if err != nil {
		return nil, 0, fmt.Errorf("encode record: %w", err)
	}
	frame, err = buildFrame(magic, encoded, bodies...)
	return frame, len(encoded), err
}

// buildFrame is sealFrame for an encoded record.
func buildFrame(magic string, encoded []byte, bodies ...[]byte) ([]byte, error) {
	bodySize := 0
	for _, body := range bodies {
		bodySize += len(body)
	}
	if err := checkSizes(uint64(len(encoded)), uint64(bodySize)); err != nil {
		return nil, err
	}
	frame := slices.Concat(append([][]byte{make([]byte, preambleSize), encoded}, bodies...)...)
	copy(frame, magic)
	binary.BigEndian.PutUint32(frame[4:], uint32(len(encoded)))
	binary.BigEndian.PutUint32(frame[8:], uint32(bodySize))
	hash := sha256.New()
	hash.Write(frame[:digestOffset])
	hash.Write(frame[preambleSize:])
	copy(frame[digestOffset:], hash.Sum(nil))
	return frame, nil
}

// Read reads and verifies one frame. The error wraps ErrCorrupt if the frame is wrong, and is the
// reader's error (io.ErrUnexpectedEOF for a truncated frame) otherwise.
func Read(reader io.Reader) (*Segment, error) { return ReadWithProgress(reader, func([]byte) {}) }

// ReadWithProgress is Read, and calls onProgress with each growing, unverified prefix of the frame.
// The prefixes never change, and never include the frame's last byte.
func ReadWithProgress(reader io.Reader, onProgress func(prefix []byte)) (*Segment, error) {
	return readFrame(reader, frameMagic, onProgress, decodeFrame)
}

// readFrame verifies a frame that starts with magic, and returns the result of decode.
func readFrame[Decoded any](reader io.Reader, magic string, onProgress func(prefix []byte), decode func(frame []byte, recordSize int) (*Decoded, error)) (*Decoded, error) {
	var preamble [preambleSize]byte
	if _, err := io.ReadFull(reader, preamble[:]); err != nil {
		return nil, fmt.Errorf("read frame preamble: %w", err)
	}
	if string(preamble[:4]) != magic {
		return nil, fmt.Errorf("%w: format %q, expected %q", ErrCorrupt, preamble[:4], magic)
	}
	recordSize, bodySize := binary.BigEndian.Uint32(preamble[4:]), binary.BigEndian.Uint32(preamble[8:])
	if err := checkSizes(uint64(recordSize), uint64(bodySize)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	frame := make([]byte, preambleSize+int(recordSize)+int(bodySize))
	hash := sha256.New()
	hash.Write(preamble[:digestOffset])
	for filled := copy(frame, preamble[:]); filled < len(frame); {
		count, err := io.ReadAtLeast(reader, frame[filled:], 1)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, fmt.Errorf("read frame of %d bytes: %w", len(frame), err)
		}
		if filled += count; filled < len(frame) {
			onProgress(frame[:filled])
		}
		hash.Write(frame[filled-count : filled])
	}
	if expected, actual := Digest(preamble[digestOffset:]), Digest(hash.Sum(nil)); actual != expected {
		return nil, fmt.Errorf("%w: digest mismatch: expected %.16s, got %.16s", ErrCorrupt, expected, actual)
	}
	decoded, err := decode(frame, int(recordSize))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return decoded, nil
}

// FrameSize returns the number of bytes that WriteTo writes.
func (s *Segment) FrameSize() int64 { return int64(len(s.frame)) }

// Frame returns the segment's frame, which the caller must not modify.
func (s *Segment) Frame() []byte { return s.frame }

// WriteTo writes the segment's frame.
func (s *Segment) WriteTo(writer io.Writer) (int64, error) {
	count, err := writer.Write(s.frame)
	return int64(count), err
}

func checkSizes(recordSize, bodySize uint64) error {
	if recordSize > MaxRecordSize {
		return fmt.Errorf("record of %d bytes exceeds the limit of %d", recordSize, MaxRecordSize)
	}
	if bodySize > MaxBodySize {
		return fmt.Errorf("body of %d bytes exceeds the limit of %d", bodySize, MaxBodySize)
	}
	return nil
}

// decodeFrame builds the segment from the encoded record, so that the sealer and every reader see equal fields.
func decodeFrame(frame []byte, recordSize int) (*Segment, error) {
	var record Record
	if err := json.Unmarshal(frame[preambleSize:preambleSize+recordSize], &record); err != nil {
		return nil, fmt.Errorf("decode record: %w", err)
	}
	if err := record.validate(len(frame) - preambleSize - recordSize); err != nil {
		return nil, fmt.Errorf("invalid record: %w", err)
	}
	// Every walk through a window compares the epochs. A copy for each record would cost a cache miss for each.
	record.Epoch.Publisher = unique.Make(record.Epoch.Publisher).Value()
	return newSegment(record, frame, recordSize), nil
}

// newSegment returns the segment of frame, whose decoded record is record.
func newSegment(record Record, frame []byte, recordSize int) *Segment {
	digest := Digest(frame[digestOffset:preambleSize])
	return &Segment{
		Record: record, Body: frame[preambleSize+recordSize:], Digest: digest, frame: frame,
		fileName: formatFileName(strconv.FormatUint(record.MSN, 10)+"-", digest, record.Extension),
	}
}
