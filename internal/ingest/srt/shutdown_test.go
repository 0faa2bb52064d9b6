package srt

import (
	"testing"
	"testing/synctest"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestFramesWithinTheLatencyArePublishedAfterAShutdown(t *testing.T) {
	stream := packagertest.Encode(t, packagertest.H264+"-f mpegts")
	expected, err := receiveStream(stream, packetSize)
	testutil.Must(t, err)
	sink := packagertest.NewSink()
	conn, result := startConnection(t, sink, time.Second)
	sendAcknowledged(t, conn, stream)
	if accepted, isFound := packetReaders.Load(conn.PeerSocketId()); !isFound || findIdleTimer(accepted.(*packetReader).conn) == nil {
		t.Error("expected an accepted connection with the field peerIdleTimeout, got none")
	}
	conn.Close()
	if err := <-result; err != nil || len(sink.Frames) != len(expected.Frames) || len(sink.Problems) > 0 {
		t.Errorf("expected %d frames, got %d, %q and %v", len(expected.Frames), len(sink.Frames), sink.Problems, err)
	}
}

// delayingConn has received one packet. It is closed once peerIdleTimeout has expired.
type delayingConn struct {
	gosrt.Conn
	latency         time.Duration
	peerIdleTimeout *time.Timer
	expired         chan struct{}
}

func (c *delayingConn) Stats(statistics *gosrt.Statistics) {
	statistics.Accumulated.PktRecvUnique, statistics.Instantaneous.MsRecvTsbPdDelay = 1, uint64(c.latency.Milliseconds())
}

func (c *delayingConn) CloseReason() error {
	select {
	case <-c.expired:
		return gosrt.ErrPeerIdleTimeout
	default:
		return nil
	}
}

func TestShutdownWaitsForALatencyAboveTheIdleTimeout(t *testing.T) {
	const latency, socketID = 7 * time.Second, 0 // No connection has the socket ID 0.
	for readDelay, expected := range map[time.Duration]time.Duration{latency: latency, time.Minute: latency + drainTimeout} {
		synctest.Test(t, func(t *testing.T) {
			conn, startedAt := &delayingConn{latency: latency, expired: make(chan struct{})}, time.Now()
			conn.peerIdleTimeout = time.AfterFunc(gosrt.DefaultConfig().PeerIdleTimeout, func() { close(conn.expired) })
			reader := &packetReader{conn: conn}
			packetReaders.Store(uint32(socketID), reader)
			defer packetReaders.Delete(uint32(socketID))
			defer time.AfterFunc(readDelay, func() { reader.readCount.Add(1) }).Stop()
			drainingLogger{}.Print(shutdownTopic, socketID, 0, nil)
			if elapsed := time.Since(startedAt); elapsed < expected || elapsed > expected+drainPollInterval {
				t.Errorf("readDelay %s: expected a wait of %s, got %s", readDelay, expected, elapsed)
			}
		})
	}
}
