package publisher

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/testutil"
)

// writeAudio writes 4 s of AAC frames in real time, from the media time start.
func writeAudio(t *testing.T, sink packager.Sink, start time.Duration) {
	const frameDuration = 32 * time.Millisecond
	track := packager.Track{Codec: packager.CodecAAC, Config: []byte{0x12, 0x90}} // 32 kHz, stereo
	for dts := start; dts < start+4*time.Second; dts += frameDuration {
		testutil.Must(t, sink.WriteFrame(packager.Frame{Track: track, DTS: dts, PTS: dts, Data: []byte("frame")}))
		time.Sleep(frameDuration)
	}
}

func TestReloadedPartDurationNeedsARestartUntilTheEncoderReconnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay := newFixture(t, Options{}, nil).Publisher
		expectKeys := func(expected ...string) {
			t.Helper()
			if actual := relay.problems.listRestartKeys(); !slices.Equal(actual, expected) {
				t.Errorf("expected the restart keys %q, got %q", expected, actual)
			}
		}
		connectEncoder := func(writeFrames func(packager.Sink)) {
			encoder := relay.newConnection("RTMP", "test")
			testutil.Must(t, encoder.open("final", func(string) error { return nil }))
			testutil.Must(t, encoder.receive(func(sink packager.Sink) error {
				writeAudio(t, sink, 0)
				expectKeys()
				writeFrames(sink)
				return nil
			}))
			expectKeys()
		}
		connectEncoder(func(sink packager.Sink) {
			reloaded := *relay.cluster.Load()
			reloaded.Streams = []config.Stream{{Name: "final", PartDuration: 500 * time.Millisecond}}
			relay.cluster.Store(&reloaded)
			writeAudio(t, sink, 4*time.Second)
			expectKeys("part_duration of stream final")
		})
		connectEncoder(func(packager.Sink) {})
	})
}
