package packager_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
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
		result, err := parts[0].Run.JoinParts(arguments, parts[0].Start+skipped)
		if err != nil {
			t.Fatal(err)
		}
		readBoth := func(trackID int, timescale int64) (original, joined []storedSample) {
			original, _ = readSamples(parts, trackID, timescale) // Other tests check these.
			if joined, err = readSamples([]sequencer.Media{{Body: result.Body}}, trackID, timescale); err != nil {
				t.Fatal(err)
			}
			return original, joined
		}

		original, joined := readBoth(1, 90000)
		start := original[0].dts + skipped + result.Delay
		if (joined[0].dts - start).Abs() > 120*time.Microsecond {
			t.Fatalf("expected the keyframe at %v, got %+v", start, joined[0])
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
		expectedDelay := max(0, original[0].dts-(start-result.Delay))
		if (result.Delay - expectedDelay).Abs() > 20*time.Microsecond {
			t.Fatalf("expected a delay of %v, got %v", expectedDelay, result.Delay)
		}
		expected := slices.DeleteFunc(original, func(audio storedSample) bool { return audio.end <= start+10*time.Microsecond })
		if !slices.Equal(joined, expected) || joined[0].dts > start+10*time.Microsecond {
			t.Fatalf("expected the audio %+v, starting no later than %v, got %+v", expected, start, joined)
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
	actual, err := readSamples([]sequencer.Media{{Body: result.Body}}, 1, sampleRate)
	if err != nil || !slices.Equal(actual, expected[2:]) {
		t.Fatalf("expected %+v, got %+v and the error %v", expected[2:], actual, err)
	}
}

// Media Source Extensions drop the video up to its next keyframe if the audio's timestamps jump after a keyframe.
func TestJoinedAudioStartsBeforeTheKeyframe(t *testing.T) {
	recorder := packagertest.NewRecorder()
	writeFrames(newEncoder(0, 4*time.Second).generateFrames(recorder.AddSource("a", "connection")))
	first := &recorder.Media["a"][5]
	for offset := time.Duration(0); offset < 100*time.Millisecond; offset += time.Millisecond {
		result, err := first.Run.JoinParts([]*sequencer.Media{first}, first.Start+offset)
		testutil.Must(t, err)
		video, audio := readVideoAndAudio(t, []sequencer.Media{{Body: result.Body}})
		if audio[0].dts >= video[0].dts {
			t.Fatalf("offset %v: expected audio before the keyframe at %v, got its first frame at %v", offset, video[0].dts, audio[0].dts)
		}
	}
}

func TestAudioOfAClosedConnectionLastsAsLongAsItsVideo(t *testing.T) {
	for _, audioDelay := range []time.Duration{0, 30 * time.Millisecond, 350 * time.Millisecond} {
		for closedAt := 3 * time.Second; closedAt < 4*time.Second; closedAt += 30 * time.Millisecond {
			recorder, settings := packagertest.NewRecorder(), newEncoder(0, 4*time.Second)
			settings.audioDelay = audioDelay
			source := recorder.AddSource("a", "connection")
			writeFrames(slices.DeleteFunc(settings.generateFrames(source), func(next arrival) bool { return next.at > closedAt }))
			testutil.Must(t, source.Close(false, startTime.Add(closedAt)))
			var ends [2]time.Duration
			for _, part := range recorder.Media["a"] {
				var fragments fmp4.Parts
				testutil.Must(t, fragments.Unmarshal(part.Body))
				for _, fragment := range fragments {
					for _, track := range fragment.Tracks {
						endTicks := int64(track.BaseTime)
						for _, sample := range track.Samples {
							endTicks += int64(sample.Duration)
						}
						ends[track.ID-1] = mediatime.ConvertToDuration(endTicks, []int64{90000, sampleRate}[track.ID-1])
					}
				}
			}
			if overhang := ends[1] - ends[0]; overhang < 0 || overhang > 22*time.Millisecond {
				t.Fatalf("audioDelay %v, closedAt %v: expected the audio to end within one frame after the video, got %v", audioDelay, closedAt, overhang)
			}
		}
	}
}

func readVideoAndAudio(t *testing.T, parts []sequencer.Media) (video, audio []storedSample) {
	t.Helper()
	video, err := readSamples(parts, 1, 90000)
	testutil.Must(t, err)
	audio, err = readSamples(parts, 2, sampleRate)
	testutil.Must(t, err)
	return video, audio
}
