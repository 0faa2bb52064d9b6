package packager_test

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
)

func TestVariantStaysAlignedAfterItsTimestampsJump(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		lostFrameCount               int
		arrivalDelay, timestampShift time.Duration
	}{
		"it resumes late after a pause": {lostFrameCount: 125, arrivalDelay: 1300 * ms},
		"its clock steps back":          {timestampShift: -2000 * ms},
		"its clock steps forward":       {timestampShift: 4000 * ms},
	} {
		recorder, e := packagertest.NewRecorder(), newEncoder(0, 16*time.Second)
		e.audioCount = 0
		steady, interrupted := e.generateFrames(recorder.AddSource("low", "test")), e.generateFrames(recorder.AddSource("high", "test"))
		resumed := interrupted[100+test.lostFrameCount:]
		for index := range resumed {
			frame := &resumed[index]
			frame.at, frame.DTS, frame.PTS = frame.at+test.arrivalDelay, frame.DTS+test.timestampShift, frame.PTS+test.timestampShift
		}
		writeFrames(steady, interrupted[:100], resumed)
		low, high := recorder.Media["low"], recorder.Media["high"]
		if expected, actual := low[len(low)-1].Start, high[len(high)-1].Start; actual != expected {
			t.Errorf("%s: the last part starts at %v, expected %v as in the other variant", name, actual, expected)
		}
	}
}
