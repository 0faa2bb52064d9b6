package rtmp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

// recordedConn reads a recorded client and discards the responses.
type recordedConn struct {
	net.Conn
	input io.Reader
}

func (c recordedConn) Read(buffer []byte) (int, error)  { return c.input.Read(buffer) }
func (c recordedConn) Write(buffer []byte) (int, error) { return len(buffer), nil }
func (c recordedConn) SetDeadline(time.Time) error      { return nil }

// receiveChunks serves a client that sends chunks after its handshake.
func receiveChunks(chunks []byte) (*packagertest.Sink, error) {
	sink := packagertest.NewSink()
	conn, err := Accept(recordedConn{input: io.MultiReader(strings.NewReader("\x03"+strings.Repeat("\x00", 2*1536)), bytes.NewReader(chunks))})
	if err == nil {
		err = conn.Receive(sink)
		_ = sink.Close()
	}
	return sink, err
}

// formatSession returns the chunks of a publish request and of messages.
func formatSession(t testing.TB, messages ...rawmessage.Message) []byte {
	var chunks bytes.Buffer
	writer := rawmessage.NewWriter(&chunks, bytecounter.NewWriter(&chunks), false)
	body, err := amf0.Data{"publish", 1.0, nil, "live/final"}.Marshal()
	testutil.Must(t, err)
	for _, next := range append([]rawmessage.Message{{Type: typeCommandAMF0, Body: body}}, messages...) {
		next.ChunkStreamID = next.Type
		testutil.Must(t, writer.Write(&next))
	}
	return chunks.Bytes()
}

func encodeMessages(t testing.TB) (messages []rawmessage.Message) {
	for tags := packagertest.Encode(t, packagertest.H264+"-f flv")[13:]; len(tags) > 0; {
		size, milliseconds := int(tags[2])<<8|int(tags[3]), int(tags[5])<<8|int(tags[6])
		messages = append(messages, rawmessage.Message{Type: tags[0], Timestamp: time.Duration(milliseconds) * time.Millisecond, Body: tags[11 : 11+size]})
		tags = tags[15+size:]
	}
	return messages
}

// convertToMultitrack gives each video message a timestamp modifier, and tracks of H.264, AV1 and H.264.
func convertToMultitrack(messages []rawmessage.Message) []rawmessage.Message {
	for index, next := range messages {
		if next.Type != typeVideo {
			continue
		}
		packetType, payload := next.Body[1], next.Body[2:]
		if packetType == packetSequenceStart {
			payload = payload[3:]
		}
		body := []byte{0x80 | next.Body[0]&0x70 | packetModifier, 2, 0, 0, 0, packetVideoMultitrack, layoutManyCodecs<<4 | packetType}
		for id, fourCC := range []string{"avc1", "av01", "avc1"} {
			body = append(append(append(body, fourCC...), byte(id), 0, byte(len(payload)>>8), byte(len(payload))), payload...)
		}
		messages[index].Body = body
	}
	return messages
}

func TestMultitrackMessagesAcrossTheTimestampWraparound(t *testing.T) {
	messages := convertToMultitrack(encodeMessages(t))
	for index := range messages {
		messages[index].Timestamp += (1<<32 - 1500) * time.Millisecond
	}
	sink, err := receiveChunks(formatSession(t, messages...))
	if !errors.Is(err, io.EOF) || sink.RunCount != 1 || len(sink.Media["video"]) != 18 || len(sink.Media["video-2"]) != 18 {
		t.Errorf("expected one run with 15 parts of video and 3 of the remaining audio in two renditions, got %d runs, %d parts and %v", sink.RunCount, len(sink.Media["video-2"]), err)
	}
	if len(sink.Problems) != 1 || !strings.Contains(sink.Problems[0], "video track 1 is not carried: AV1") {
		t.Errorf("expected one report of the AV1 track, got %q", sink.Problems)
	}
}

func TestMalformedInputNamesItsCause(t *testing.T) {
	formatData := func(body string) string {
		return string(formatSession(t, rawmessage.Message{Type: typeDataAMF0, Body: []byte(body)}))
	}
	largeCommand := string(formatSession(t, rawmessage.Message{Type: typeCommandAMF0, Body: bytes.Repeat([]byte{5}, maxControlSize+1)}))
	for chunks, expected := range map[string]string{
		formatData(strings.Repeat("\x03\x00\x01a", 100)):                 "nested more than 16",
		formatData(strings.Repeat("\x08\x00\x00\x00\x01\x00\x01a", 100)): "nested more than 16",
		formatData(strings.Repeat("\x0a\xff\xff\xff\xff", 100)):          "nested more than 16",
		largeCommand: "exceeds the limit of 65536",
		"\x03\x00\x00\x00\xff\xff\xff\x09\x00\x00\x00\x00":                 "exceeds the limit of 65536",
		"\x02\x00\x00\x00\x00\x00\x04\x01\x00\x00\x00\x00\x00\x00\x00\x00": "the chunk size is 0",
		"\xc3": "starts with header type 3",
	} {
		if _, err := receiveChunks([]byte(chunks)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("expected an error with %q, got %v", expected, err)
		}
	}
}

func TestEncodersMayDivideTheURLAnywhere(t *testing.T) {
	for application, streamKey := range map[string]string{"live": "a/b?token=t", "live/a": "b?token=t", "live/?token=t": "a/b", "live/a/b?token=t": ""} {
		if path, token, err := parseAddress(application, streamKey); path != "a/b" || token != "t" {
			t.Errorf("parseAddress(%q, %q) = %q, %q, %v", application, streamKey, path, token, err)
		}
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(formatSession(f, encodeMessages(f)...))
	f.Add(formatSession(f, convertToMultitrack(encodeMessages(f))...))
	f.Fuzz(func(t *testing.T, chunks []byte) {
		sink, _ := receiveChunks(chunks)
		testutil.Must(t, sink.CheckOutput())
	})
}
