package packager_test

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestLateKeyframeExtendsItsSegment(t *testing.T) {
	recorder := packagertest.NewRecorder()
	source, start := recorder.AddSource("", "test"), time.Duration(0)
	for _, frameCount := range []int{25, 25, 25, 25, 30, 25, 25} {
		e := newEncoder(start, time.Duration(frameCount)*40*time.Millisecond)
		e.keyframeInterval, e.firstDTS, e.audioCount, start = frameCount, start, 0, start+e.duration
		writeFrames(e.generateFrames(source))
	}
	testutil.Must(t, source.Close(true, startTime.Add(start)))
	expectSegments(t, recorder.Media["video"], "0 1 2 3 4 5.2 6.2")
	testutil.Must(t, packagertest.CheckParts(recorder.Media["video"], true))
	if !slices.Contains(recorder.Multivariant.Tags, "#EXT-X-INDEPENDENT-SEGMENTS") {
		t.Errorf("expected independent segments, got %q", recorder.Problems)
	}
}
