package packager_test

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

// A standby may not know of the end, so its timestamps would differ from those of a writer that returned to the clock.
func TestTimestampsContinueAfterMediaFasterThanRealTime(t *testing.T) {
	const firstDuration, secondStart = time.Minute, 20 * time.Second
	for hasEnded, expected := range map[bool]time.Duration{false: firstDuration, true: firstDuration} {
		recorder := packagertest.NewRecorder()
		readFirstDTS := func() time.Duration {
			samples, err := readSamples(recorder.Media["video"][:1], 1, 90000)
			testutil.Must(t, err)
			return samples[0].dts
		}
		first := recorder.AddSource("", "first")
		arrivals := mergeArrivals(newEncoder(0, firstDuration).generateFrames(first))
		for index := range arrivals {
			arrivals[index].at /= 10
		}
		writeFrames(arrivals)
		testutil.Must(t, first.Close(true, startTime.Add(firstDuration/10)))
		firstDTS := readFirstDTS()
		clear(recorder.Media)
		recorder.IsEnded = hasEnded
		writeFrames(newEncoder(secondStart, 3*time.Second).generateFrames(recorder.AddSource("", "second")))
		if actual := readFirstDTS() - firstDTS; actual < expected || actual > expected+2*time.Second {
			t.Errorf("hasEnded %t: expected the second run's first DTS %s to %s after the first run's, got %s", hasEnded, expected, expected+2*time.Second, actual)
		}
	}
}
