package packager_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/publisher/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestJoinedPartPlaysFromItsStartAndKeepsEveryVideoFrame(t *testing.T) {
	const tolerance = 6100 * time.Microsecond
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
		result, err := parts[0].Run.JoinParts(arguments, parts[0].Start+skipped)
		if err != nil {
			t.Fatal(err)
		}
		readBoth := func(trackID int, timescale int64) (original, joined []storedSample) {
			original, _ = readSamples(parts, trackID, timescale) // Other tests check these.
			if joined, err = readSamples([]sequencer.Media{{Body: result.Rest}}, trackID, timescale); err != nil {
				t.Fatal(err)
			}
			return original, joined
		}

		original, joined := readBoth(1, 90000)
		start := original[0].dts + skipped
		lead, err := readSamples([]sequencer.Media{{Body: result.Lead}}, 1, 90000)
		if err != nil || len(lead) != 1 || lead[0].text != original[0].text || (lead[0].pts-start).Abs() > 20*time.Microsecond || lead[0].end != joined[0].dts {
			t.Fatalf("expected the keyframe from %v to %v, got %+v and the error %v", start, joined[0].dts, lead, err)
		}
		if len(joined) != len(original) {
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

func TestJoinedAudioHasEachFrameFromItsStartOnce(t *testing.T) {
	recorder, source := packagertest.NewRecorder(), newEncoder(0, 3*time.Second)
	source.videoCount = 0
	writeFrames(source.generateFrames(recorder.AddSource("a", "connection")))
	parts := recorder.Media["a"][:2]
	result, err := parts[0].Run.JoinParts([]*sequencer.Media{&parts[0], &parts[1]}, parts[1].Start+30*time.Millisecond)
	testutil.Must(t, err)
	expected, err := readSamples(parts[1:], 1, sampleRate)
	testutil.Must(t, err)
	actual, err := readSamples([]sequencer.Media{{Body: result.Lead}, {Body: result.Rest}}, 1, sampleRate)
	if err != nil || !slices.Equal(actual, expected[2:]) || (result.LeadDuration-34*time.Millisecond).Abs() > time.Millisecond {
		t.Fatalf("expected %+v with a lead of 34 ms, got %+v, %v and the error %v", expected[2:], actual, result.LeadDuration, err)
	}
}
