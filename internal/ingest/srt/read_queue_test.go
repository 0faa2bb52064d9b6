package srt

import (
	"fmt"
	"slices"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

// blockedSink stops the reader at the first PMT until released is closed.
type blockedSink struct {
	*packagertest.Sink
	released chan struct{}
}

func (s blockedSink) SetTracks(tracks []packager.Track) {
	<-s.released
	s.Sink.SetTracks(tracks)
}

func TestPacketsThatAreDueAtOnceAreAllRead(t *testing.T) {
	stream := packagertest.Encode(t, largeFrameOptions)
	nullPacket := append([]byte{syncByte, 0x1f, 0xff, 0x10}, make([]byte, packetSize-4)...)
	stream = slices.Concat(stream[:5*packetSize], slices.Repeat(nullPacket, 1500), stream[5*packetSize:])
	sink := blockedSink{packagertest.NewSink(), make(chan struct{})}
	const latency = time.Second
	conn, result := startConnection(t, sink, latency)
	for batch := range slices.Chunk(stream, 50*packetSize) {
		sendAcknowledged(t, conn, batch)
	}
	time.Sleep(latency)
	close(sink.released)
	conn.Close()
	if err := <-result; err != nil || len(sink.Frames) != 15 || len(sink.Problems) > 0 {
		t.Errorf("expected 15 frames, got %d, %q and %v", len(sink.Frames), sink.Problems, err)
	}
}

// startConnection returns a caller whose media goes to sink, and the result of Receive.
func startConnection(t *testing.T, sink packager.Sink, latency time.Duration) (gosrt.Conn, chan error) {
	listener, err := Listen("127.0.0.1:0", func(error) {})
	testutil.Must(t, err)
	t.Cleanup(listener.Close)
	result := make(chan error, 1)
	go func() {
		request, err := listener.Accept2()
		if err == nil {
			err = Receive(request, sink)
		}
		result <- err
	}()
	settings := gosrt.DefaultConfig()
	settings.PeerLatency = latency
	conn, err := gosrt.Dial("srt", listener.Addr().String(), settings)
	testutil.Must(t, err)
	return conn, result
}

// sendAcknowledged sends stream in packets of packetSize, and returns when all are acknowledged.
func sendAcknowledged(t *testing.T, conn gosrt.Conn, stream []byte) {
	var statistics gosrt.Statistics
	conn.Stats(&statistics)
	expectedCount := statistics.Accumulated.PktSentUnique + uint64(len(stream)/packetSize)
	for packet := range slices.Chunk(stream, packetSize) {
		_, err := conn.Write(packet)
		testutil.Must(t, err)
	}
	testutil.WaitUntil(t, 10*time.Second, func() error {
		if conn.Stats(&statistics); statistics.Accumulated.PktSentUnique < expectedCount || statistics.Instantaneous.PktSendBuf > 0 {
			return fmt.Errorf("expected %d acknowledged packets, got %+v", expectedCount, statistics)
		}
		return nil
	})
}
