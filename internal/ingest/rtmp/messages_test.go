package rtmp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestAggregateAndLargeDataMessagesChangeNoFrame(t *testing.T) {
	messages := encodeMessages(t)
	expected, _ := receiveChunks(formatSession(t, messages...))
	aggregate := rawmessage.Message{Type: typeAggregate, Timestamp: messages[10].Timestamp}
	for _, next := range messages[10:20] {
		tag := binary.BigEndian.AppendUint32(nil, uint32(next.Type)<<24|uint32(len(next.Body)))
		tag = binary.BigEndian.AppendUint32(tag, uint32(next.Timestamp.Milliseconds()+5000)<<8|1)
		tag = slices.Concat(tag, []byte{0, 0, 0}, next.Body)
		aggregate.Body = binary.BigEndian.AppendUint32(append(aggregate.Body, tag...), uint32(len(tag)))
	}
	text := string(make([]byte, 40_000))
	body, err := amf0.Data{"onTextData", text, text}.Marshal()
	testutil.Must(t, err)
	for name, replacement := range map[string][]rawmessage.Message{
		"aggregate": {aggregate}, "data": append([]rawmessage.Message{{Type: typeDataAMF0, Body: body}}, messages[10:20]...),
	} {
		actual, err := receiveChunks(formatSession(t, slices.Concat(messages[:10], replacement, messages[20:])...))
		if !errors.Is(err, io.EOF) || len(actual.Frames) == 0 || !reflect.DeepEqual(actual.Frames, expected.Frames) {
			t.Errorf("%s: expected %d equal frames, got %d and %v", name, len(expected.Frames), len(actual.Frames), err)
		}
	}
}

func TestContinuationChunkMayOmitTheExtendedTimestamp(t *testing.T) {
	timestamp, body := []byte{1, 0, 0, 0}, bytes.Repeat([]byte{7}, 200)
	for _, repeated := range [][]byte{timestamp, nil} {
		chunks := slices.Concat([]byte{4, 0xff, 0xff, 0xff, 0, 0, 200, typeVideo, 1, 0, 0, 0}, timestamp, body[:defaultChunkSize], []byte{0xc4}, repeated, body[defaultChunkSize:])
		if actual, err := newChunkReader(bytes.NewReader(chunks)).readMessage(); err != nil || actual.timestamp != 1<<24 || !bytes.Equal(actual.body, body) {
			t.Errorf("repeated timestamp %x: expected the whole message, got %+v and %v", repeated, actual, err)
		}
	}
}

func TestTimestampsOfEitherWidthWrapWithoutAJump(t *testing.T) {
	expected, _ := receiveChunks(formatSession(t, encodeMessages(t)...))
	for _, test := range []struct{ boundary, period time.Duration }{{1 << 24, 1 << 32}, {1 << 30, 1 << 31}, {1 << 31, 1 << 31}, {1 << 31, 1 << 32}, {1 << 32, 1 << 32}} {
		messages := encodeMessages(t)
		for index, next := range messages {
			messages[index].Timestamp = (next.Timestamp + (test.boundary-1500)*time.Millisecond) % (test.period * time.Millisecond)
		}
		actual, _ := receiveChunks(formatSession(t, messages...))
		if len(actual.Frames) != len(expected.Frames) || actual.RunCount != 1 || len(actual.Problems) > 0 {
			t.Fatalf("%d: expected %d frames in one run, got %d in %d and %q", test, len(expected.Frames), len(actual.Frames), actual.RunCount, actual.Problems)
		}
		for index, frame := range actual.Frames {
			if elapsed := frame.DTS - actual.Frames[0].DTS; elapsed != expected.Frames[index].DTS-expected.Frames[0].DTS {
				t.Fatalf("%d: frame %d is %s after the first", test, index, elapsed)
			}
		}
	}
}
