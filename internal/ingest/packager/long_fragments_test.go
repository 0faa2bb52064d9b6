package packager_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestLongFragmentOfOneTrackIsNoPauseOfTheOthers(t *testing.T) {
	for _, seconds := range []int{2, 6, 18} {
		for _, isVideoFirst := range []bool{false, true} {
			for _, audioRenditions := range [][]string{{"video"}, {"audio", "audio-2"}} {
				t.Run(fmt.Sprint(seconds, isVideoFirst, audioRenditions), func(t *testing.T) {
					fragmentDuration := time.Duration(seconds) * time.Second
					recorder, e := packagertest.NewRecorder(), newEncoder(0, 4*fragmentDuration)
					e.keyframeInterval, e.audioCount = 25*seconds, len(audioRenditions)
					source := recorder.AddSource("", "test")
					e.declareTracks(source)
					arrivals := groupIntoFragments(e.generateFrames(source), fragmentDuration)
					if isVideoFirst {
						slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(b.Codec, a.Codec) })
					}
					writeFrames(arrivals)
					testutil.Must(t, source.Close(true, startTime.Add(e.duration)))
					expectSampleCount(t, recorder.Media["video"], 1, 100*seconds)
					for _, name := range audioRenditions {
						expectSampleCount(t, recorder.Media[name], 3-e.audioCount, 375*seconds/2)
					}
					if recorder.RunCount != 1 || strings.Contains(fmt.Sprint(recorder.Problems), "has stopped") {
						t.Errorf("expected 1 run without a pause, got %d and %q", recorder.RunCount, recorder.Problems)
					}
				})
			}
		}
	}
}
