package packager_test

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestLossInTheProbeDoesNotRaiseTheTargetDuration(t *testing.T) {
	for _, lostFrameIndexes := range [][]int{{25}, {25, 50, 75}, {25, 60, 100, 135, 160, 185}} {
		recorder, e := packagertest.NewRecorder(), newEncoder(0, 8*time.Second)
		source := recorder.AddSource("", "test")
		arrivals := e.generateFrames(source)
		for _, frameIndex := range lostFrameIndexes {
			lostAt := time.Duration(frameIndex) * e.frameDuration
			arrivals = removeFrames(arrivals, packager.CodecH264, 0, lostAt, lostAt+e.frameDuration)
			for index, next := range arrivals {
				arrivals[index].FollowsLoss = next.FollowsLoss || next.at == lostAt+e.frameDuration
			}
		}
		writeFrames(arrivals)
		testutil.Must(t, source.Close(true, startTime.Add(e.duration)))
		testutil.Must(t, recorder.CheckOutput())
		expectSegments(t, recorder.Media["video"], "0 1 2 3 4 5 6 7")
		if actual := recorder.Media["video"][0].TargetDuration; actual != time.Second {
			t.Errorf("lost frames %v: expected a target duration of 1s, got %s", lostFrameIndexes, actual)
		}
	}
}
