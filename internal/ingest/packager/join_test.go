package packager_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/publisher/sequencer"
)

func TestJoinedPartPlaysFromItsStartAndKeepsEveryVideoFrame(t *testing.T) {
	const tolerance = 3100 * time.Microsecond
	rapid.Check(t, func(t *rapid.T) {
		recorder, source := packagertest.NewRecorder(), newEncoder(0, 5*time.Second)
		source.hasBFrames, source.isRTMP = rapid.Bool().Draw(t, "hasBFrames"), rapid.Bool().Draw(t, "isRTMP")
		writeFrames(source.generateFrames(recorder.AddSource("a", "connection")))
		firstIndex := 5 * rapid.IntRange(0, 3).Draw(t, "segment")
		parts := recorder.Media["a"][firstIndex : firstIndex+rapid.IntRange(1, 5).Draw(t, "partCount")]
		var arguments []*sequencer.Media
		for index := range parts {
			arguments = append(arguments, &parts[index])
		}
		skipped := parts[len(parts)-1].Start + time.Duration(rapid.IntRange(0, 150).Draw(t, "offset"))*time.Millisecond - parts[0].Start
		body, err := parts[0].Run.JoinParts(arguments, parts[0].Start+skipped)
		if err != nil {
			t.Fatal(err)
		}
		readBoth := func(trackID int, timescale int64) (original, joined []storedSample) {
			original, _ = readSamples(parts, trackID, timescale) // Other tests check these.
			if joined, err = readSamples([]sequencer.Media{{Body: body}}, trackID, timescale); err != nil {
				t.Fatal(err)
			}
			return original, joined
		}

		original, joined := readBoth(1, 90000)
		start := original[0].dts + skipped
		if len(joined) != len(original) || (joined[0].dts-start).Abs() > time.Millisecond {
			t.Fatalf("expected %d video frames from %v, got %+v", len(original), start, joined)
		}
		for index, actual := range joined {
			expected := original[index]
			isShown := expected.pts > start+tolerance
			if actual.text != expected.text || actual.end <= actual.dts || actual.pts < actual.dts || isShown && actual.pts != expected.pts || !isShown && actual.pts > start+tolerance {
				t.Fatalf("frame %+v became %+v in a part that starts at %v", expected, actual, start)
			}
			for otherIndex := range index {
				if cmp.Compare(actual.pts, joined[otherIndex].pts) != cmp.Compare(expected.pts, original[otherIndex].pts) {
					t.Fatalf("frames %d and %d changed their order of display", otherIndex, index)
				}
			}
		}
		original, joined = readBoth(2, sampleRate)
		if expected := slices.DeleteFunc(original, func(audio storedSample) bool { return audio.dts < start-10*time.Microsecond }); !slices.Equal(joined, expected) {
			t.Fatalf("expected the audio %+v, got %+v", expected, joined)
		}
	})
}
