package srt

import (
	"testing"
	"time"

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
	conn.Close()
	if err := <-result; err != nil || len(sink.Frames) != len(expected.Frames) || len(sink.Problems) > 0 {
		t.Errorf("expected %d frames, got %d, %q and %v", len(expected.Frames), len(sink.Frames), sink.Problems, err)
	}
}
