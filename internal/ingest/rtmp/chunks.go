package rtmp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// Message types (RTMP sections 5.4 and 7.1).
const (
	typeSetChunkSize  = 1
	typeAbort         = 2
	typeWindowAckSize = 5
	typeAudio         = 8
	typeVideo         = 9
	typeDataAMF3      = 15
	typeCommandAMF3   = 17
	typeDataAMF0      = 18
	typeCommandAMF0   = 20
	typeAggregate     = 22
)

const (
	defaultChunkSize    = 128
	maxChunkStreamCount = 128
	// maxControlSize bounds a command or control message, and all incomplete messages before authorization.
	maxControlSize = 64 << 10
	// maxMediaBytes bounds the incomplete messages after authorization.
	maxMediaBytes = 32 << 20
	// extendedTimestamp in a chunk header means that 4 more bytes hold the value.
	extendedTimestamp = 0xffffff
)

type rawMessage struct {
	messageType byte
	// timestamp is in milliseconds, and wraps.
	timestamp uint32
	body      []byte
}

// chunkStream holds the header fields that later chunks omit, and the incomplete message.
type chunkStream struct {
	messageType          byte
	timestamp, delta     uint32
	hasExtendedTimestamp bool
	// extendedField is the last extended timestamp as it was sent.
	extendedField uint32
	length        int
	body          bytes.Buffer
}

// chunkReader reassembles messages (RTMP section 5.3). Its memory grows with the bytes received, not with declared lengths.
type chunkReader struct {
	input     *bufio.Reader
	chunkSize int
	streams   map[uint32]*chunkStream
	// pendingBytes is the declared length of the incomplete messages, which may not exceed maxPendingBytes.
	pendingBytes, maxPendingBytes int
	// isTimestampRepeated is the result of repeatsTimestamp, or nil before its first call.
	isTimestampRepeated *bool
	// err is the first error of input.
	err error
}

func newChunkReader(input io.Reader) *chunkReader {
	return &chunkReader{input: bufio.NewReader(input), chunkSize: defaultChunkSize, streams: map[uint32]*chunkStream{}, maxPendingBytes: maxControlSize}
}

// readMessage returns the next message. It applies Set Chunk Size and Abort.
func (r *chunkReader) readMessage() (rawMessage, error) {
	for {
		stream, err := r.readHeader()
		if err != nil {
			return rawMessage{}, err
		}
		if _, err := io.CopyN(&stream.body, r.input, int64(min(r.chunkSize, stream.length-stream.body.Len()))); err != nil {
			return rawMessage{}, err
		}
		if stream.body.Len() < stream.length {
			continue
		}
		complete := rawMessage{stream.messageType, stream.timestamp, stream.body.Bytes()}
		r.discardMessage(stream)
		if complete.messageType <= typeWindowAckSize && len(complete.body) < 4 {
			return rawMessage{}, fmt.Errorf("a control message of type %d has %d bytes, expected at least 4", complete.messageType, len(complete.body))
		}
		switch complete.messageType {
		case typeSetChunkSize:
			if r.chunkSize = int(int32(binary.BigEndian.Uint32(complete.body))); r.chunkSize < 1 {
				return rawMessage{}, fmt.Errorf("the chunk size is %d, expected at least 1", r.chunkSize)
			}
		case typeAbort:
			if aborted := r.streams[binary.BigEndian.Uint32(complete.body)]; aborted != nil && aborted.body.Len() > 0 {
				r.discardMessage(aborted)
			}
		default:
			return complete, nil
		}
	}
}

func (r *chunkReader) discardMessage(stream *chunkStream) {
	r.pendingBytes -= stream.length
	stream.body = bytes.Buffer{}
}

// readNumber reads a big-endian number of byteCount bytes, or sets r.err.
func (r *chunkReader) readNumber(byteCount int) (number uint32) {
	for ; byteCount > 0 && r.err == nil; byteCount-- {
		var value byte
		value, r.err = r.input.ReadByte()
		number = number<<8 | uint32(value)
	}
	return number
}

// repeatsTimestamp reports whether the encoder repeats an extended timestamp in continuation chunks, which the first edition of
// the specification forbade. Some send zeros. The first such chunk decides, so that later media is never taken for a timestamp.
func (r *chunkReader) repeatsTimestamp(stream *chunkStream) bool {
	if r.isTimestampRepeated == nil {
		field, err := r.input.Peek(4)
		r.isTimestampRepeated = new(err == nil && slices.Contains([]uint32{stream.extendedField, stream.timestamp, 0}, binary.BigEndian.Uint32(field)))
	}
	return *r.isTimestampRepeated
}

func (r *chunkReader) readHeader() (*chunkStream, error) {
	first := r.readNumber(1)
	headerType, id := first>>6, first&0x3f
	switch id {
	case 0:
		id = 64 + r.readNumber(1)
	case 1:
		id = 64 + r.readNumber(1) + r.readNumber(1)<<8
	}
	stream := r.streams[id]
	switch {
	case r.err != nil:
		return nil, r.err
	case stream == nil && headerType > 1: // librtmp starts its control stream with type 1.
		return nil, fmt.Errorf("chunk stream %d starts with header type %d, expected 0", id, headerType)
	case stream == nil && len(r.streams) == maxChunkStreamCount:
		return nil, fmt.Errorf("the connection has more than %d chunk streams", maxChunkStreamCount)
	case stream == nil:
		stream = &chunkStream{}
		r.streams[id] = stream
	case stream.body.Len() > 0 && headerType != 3:
		return nil, fmt.Errorf("chunk stream %d has header type %d within a message, expected 3", id, headerType)
	}
	if headerType <= 2 {
		stream.delta = r.readNumber(3)
		stream.hasExtendedTimestamp = stream.delta == extendedTimestamp
	}
	if headerType <= 1 {
		stream.length, stream.messageType = int(r.readNumber(3)), byte(r.readNumber(1))
	}
	if headerType == 0 {
		r.readNumber(4) // The message stream ID is irrelevant, because a connection publishes one stream.
		stream.timestamp = 0
	}
	if stream.hasExtendedTimestamp && (stream.body.Len() == 0 || r.repeatsTimestamp(stream)) {
		if stream.extendedField = r.readNumber(4); headerType <= 2 {
			stream.delta = stream.extendedField
		}
	}
	if r.err != nil || stream.body.Len() > 0 {
		return stream, r.err
	}
	stream.timestamp += stream.delta
	if !slices.Contains([]byte{typeAudio, typeVideo, typeDataAMF0, typeDataAMF3, typeAggregate}, stream.messageType) && stream.length > maxControlSize {
		return nil, fmt.Errorf("a message of type %d has %d bytes, which exceeds the limit of %d", stream.messageType, stream.length, maxControlSize)
	}
	if r.pendingBytes += stream.length; r.pendingBytes > r.maxPendingBytes {
		return nil, fmt.Errorf("incomplete messages have %d bytes, which exceeds the limit of %d", r.pendingBytes, r.maxPendingBytes)
	}
	return stream, nil
}
