package srt

import (
	"fmt"
	"slices"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestFramesWithinTheLatencyArePublishedAfterAShutdown(t *testing.T) {
	stream := packagertest.Encode(t, packagertest.H264+"-f mpegts")
	expected, err := receiveStream(stream, packetSize)
	testutil.Must(t, err)
	listener, err := Listen("127.0.0.1:0")
	testutil.Must(t, err)
	defer listener.Close()
	sink, result := packagertest.NewSink(), make(chan error, 1)
	go func() {
		request, err := listener.Accept2()
		if err == nil {
			err = Receive(request, sink)
		}
		result <- err
	}()

	settings := gosrt.DefaultConfig()
	settings.PeerLatency = time.Second
	conn, err := gosrt.Dial("srt", listener.Addr().String(), settings)
	testutil.Must(t, err)
	for packet := range slices.Chunk(stream, packetSize) {
		_, err := conn.Write(packet)
		testutil.Must(t, err)
	}
	testutil.WaitUntil(t, 10*time.Second, func() error {
		var statistics gosrt.Statistics
		if conn.Stats(&statistics); statistics.Accumulated.ByteSentUnique < uint64(len(stream)) || statistics.Instantaneous.PktSendBuf > 0 {
			return fmt.Errorf("expected %d acknowledged bytes, got %+v", len(stream), statistics)
		}
		return nil
	})
	conn.Close()
	if err := <-result; err != nil || len(sink.Frames) != len(expected.Frames) || len(sink.Problems) > 0 {
		t.Errorf("expected %d frames, got %d, %q and %v", len(expected.Frames), len(sink.Frames), sink.Problems, err)
	}
}
