package srt

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
)

// largeFrameOptions give 15 video frames of more than counterModulus transport packets each.
const largeFrameOptions = packagertest.H264 + "-an -vf noise=alls=100:allf=t -qp 1 -threads 1 -f mpegts"

// recordedConn delivers one SRT packet for each of payloads, except for nil ones, and then closes with closeReason.
type recordedConn struct {
	gosrt.Conn
	payloads    [][]byte
	nextIndex   int
	closeReason error
	// receivedCount starts at the number of packets that the library discards when it closes.
	receivedCount uint64
}

func (c *recordedConn) SetReadDeadline(time.Time) error { return nil }
func (c *recordedConn) CloseReason() error              { return c.closeReason }

func (c *recordedConn) Stats(statistics *gosrt.Statistics) {
	statistics.Accumulated.PktRecvUnique = c.receivedCount
}

func (c *recordedConn) ReadPacket() (packet.Packet, error) {
	for _, payload := range c.payloads[c.nextIndex:] {
		if c.nextIndex++; payload != nil {
			delivered := packet.NewPacket(nil)
			delivered.Header().PacketSequenceNumber = circular.New(packet.MAX_SEQUENCENUMBER-100, packet.MAX_SEQUENCENUMBER).Add(uint32(c.nextIndex))
			delivered.SetData(payload)
			c.receivedCount++
			return delivered, nil
		}
	}
	return nil, io.EOF
}

func receiveConnection(conn *recordedConn) (*packagertest.Sink, error) {
	sink := packagertest.NewSink()
	defer sink.Close()
	return sink, (&packetReader{conn: conn}).receiveStream(sink)
}

func TestEveryCloseDeliversOrReportsWhatHasArrived(t *testing.T) {
	payloads := slices.Collect(slices.Chunk(packagertest.Encode(t, largeFrameOptions), packetSize))
	for closeReason, expectedError := range map[error]error{gosrt.ErrPeerShutdown: nil, gosrt.ErrPeerIdleTimeout: gosrt.ErrPeerIdleTimeout, gosrt.ErrClosed: gosrt.ErrClosed} {
		for expectedProblem, conn := range map[string]*recordedConn{
			"":                             {payloads: payloads},
			"3 packets were not published": {payloads: payloads, receivedCount: 3},
			"test: 1 frames of H.264 track 256 in rendition video were not published": {payloads: payloads[:len(payloads)-1]},
		} {
			conn.closeReason = closeReason
			sink, err := receiveConnection(conn)
			problem, _, _ := strings.Cut(strings.Join(sink.Problems, "\n"), ": the connection closed")
			if !errors.Is(err, expectedError) || len(sink.Frames) != 15 || len(sink.Problems) > 1 || problem != expectedProblem {
				t.Errorf("%v: expected 15 frames and the problem %q, got %d, %q and %v", closeReason, expectedProblem, len(sink.Frames), sink.Problems, err)
			}
		}
	}
}

func TestLossThatWrapsTheContinuityCounterIsDetected(t *testing.T) {
	payloads := slices.Collect(slices.Chunk(packagertest.Encode(t, largeFrameOptions), packetSize))
	const firstLostIndex = 5 // It is within the first frame.
	clear(payloads[firstLostIndex : firstLostIndex+counterModulus])
	sink, err := receiveConnection(&recordedConn{payloads: payloads, closeReason: gosrt.ErrPeerShutdown})
	followsLoss := func(frame packager.Frame) bool { return frame.FollowsLoss }
	if err != nil || len(sink.Frames) != 14 || !sink.Frames[0].FollowsLoss || slices.ContainsFunc(sink.Frames[1:], followsLoss) || len(sink.Problems) != 2 {
		t.Errorf("expected 14 frames after one reported loss, got %+v, %q and %v", sink.Frames, sink.Problems, err)
	}
}
