package tracks

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"

	"github.com/segrelay/segrelay/internal/ingest/cmaf"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/ingest/rtmp"
	"github.com/segrelay/segrelay/internal/ingest/srt"
	"github.com/segrelay/segrelay/internal/testutil"
)

type protocol string

const (
	protocolSRT  protocol = "SRT"
	protocolRTMP protocol = "RTMP"
	protocolFMP4 protocol = "fMP4"
)

var protocols = []protocol{protocolSRT, protocolRTMP, protocolFMP4}

// chunk is what an encoder sends at one time.
type chunk struct {
	at   time.Duration
	data []byte
}

// recordedConn delivers chunks, and sets the clock of sink to the time of each.
type recordedConn struct {
	net.Conn
	chunks    []chunk
	sink      *packagertest.Sink
	startedAt time.Time
}

func (c *recordedConn) Write(data []byte) (int, error) { return len(data), nil }
func (c *recordedConn) SetDeadline(time.Time) error    { return nil }

func (c *recordedConn) Read(buffer []byte) (int, error) {
	if len(c.chunks) == 0 {
		return 0, io.EOF
	}
	next := &c.chunks[0]
	count := copy(buffer, next.data)
	if c.sink.Now, next.data = c.startedAt.Add(next.at), next.data[count:]; len(next.data) == 0 {
		c.chunks = c.chunks[1:]
	}
	return count, nil
}

// srtConn delivers input as SRT packets.
type srtConn struct {
	gosrt.Conn
	input       io.Reader
	packetCount uint32
}

func (c *srtConn) SetReadDeadline(time.Time) error { return nil }
func (c *srtConn) CloseReason() error              { return gosrt.ErrPeerShutdown }
func (c *srtConn) Close() error                    { return nil }
func (c *srtConn) SocketId() uint32                { return 0 }
func (c *srtConn) Stats(*gosrt.Statistics)         {}

func (c *srtConn) ReadPacket() (packet.Packet, error) {
	payload, delivered := make([]byte, 7*188), packet.NewPacket(nil)
	count, err := c.input.Read(payload)
	c.packetCount++
	delivered.Header().PacketSequenceNumber = circular.New(c.packetCount, packet.MAX_SEQUENCENUMBER)
	delivered.SetData(payload[:count])
	return delivered, err
}

type srtRequest struct {
	gosrt.ConnRequest
	conn *srtConn
}

func (r srtRequest) RemoteAddr() net.Addr        { return nil }
func (r srtRequest) Accept() (gosrt.Conn, error) { return r.conn, nil }

// rtmpWriter formats the messages of an RTMP client.
type rtmpWriter struct {
	t      testing.TB
	buffer bytes.Buffer
	writer *rawmessage.Writer
	chunks []chunk
}

func newRTMPWriter(t testing.TB) *rtmpWriter {
	w := &rtmpWriter{t: t, chunks: []chunk{{data: []byte("\x03" + strings.Repeat("\x00", 2*1536))}}}
	w.writer = rawmessage.NewWriter(&w.buffer, bytecounter.NewWriter(&w.buffer), false)
	command, err := amf0.Data{"publish", 1.0, nil, "live/final"}.Marshal()
	testutil.Must(t, err)
	w.writeMessage(0, 20, 0, command)
	return w
}

func (w *rtmpWriter) writeMessage(at time.Duration, messageType byte, timestamp time.Duration, body []byte) {
	testutil.Must(w.t, w.writer.Write(&rawmessage.Message{ChunkStreamID: messageType, Type: messageType, Timestamp: timestamp.Round(time.Millisecond), Body: body}))
	w.chunks = append(w.chunks, chunk{at, bytes.Clone(w.buffer.Bytes())})
	w.buffer.Reset()
}

// outcome is what a connection has published. standingProblems dates from its last frame.
type outcome struct {
	*packagertest.Sink
	standingProblems string
}

// receiveChunks serves a connection that sends chunks, and fails the test if the publisher closes it or breaks a rule for parts.
func receiveChunks(t testing.TB, kind protocol, chunks []chunk) outcome {
	t.Helper()
	sink := packagertest.NewSink()
	input := &recordedConn{chunks: slices.Clone(chunks), sink: sink, startedAt: sink.Now}
	var err error
	switch kind {
	case protocolSRT:
		err = srt.Receive(srtRequest{conn: &srtConn{input: input}}, sink)
	case protocolFMP4:
		err = cmaf.Receive(input, sink, 1<<24)
	case protocolRTMP:
		var conn *rtmp.Conn
		if conn, err = rtmp.Accept(input); err == nil {
			err = conn.Receive(sink)
		}
	}
	if len(input.chunks) > 0 || err != nil && !errors.Is(err, io.EOF) {
		t.Fatalf("the connection closed with %d chunks unread: %v", len(input.chunks), err)
	}
	result := outcome{sink, strings.Join(sink.ListTrackProblems(), "\n")}
	testutil.Must(t, errors.Join(sink.Close(), sink.CheckOutput()))
	return result
}
