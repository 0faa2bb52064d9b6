package packager_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

// expectSegments compares the start of each segment in seconds from the first, with "-" for an absent one.
func expectSegments(t *testing.T, parts []sequencer.Media, expected string) {
	t.Helper()
	var words []string
	for _, part := range parts {
		if part.IsAbsent {
			words = append(words, "-")
		} else if part.Part == 0 {
			words = append(words, fmt.Sprint((part.Start - parts[0].Start).Seconds()))
		}
	}
	if actual := strings.Join(words, " "); actual != expected {
		t.Errorf("expected segments %q, got %q", expected, actual)
	}
}

func TestReconnectedRenditionRejoinsTheBoundaries(t *testing.T) {
	recorder := packagertest.NewRecorder()
	halfOpen := recorder.AddSource("low", "first")
	failures := writeFrames(
		newEncoder(0, 9*time.Second).generateFrames(recorder.AddSource("high", "high")),
		newEncoder(300*time.Millisecond, 2300*time.Millisecond).generateFrames(halfOpen),
		newEncoder(5400*time.Millisecond, 3500*time.Millisecond).generateFrames(recorder.AddSource("low", "second")),
		newEncoder(8*time.Second, time.Second).generateFrames(halfOpen))
	expectSegments(t, recorder.Media["high"], "0 1 2 3 4 5 6 7 8")
	expectSegments(t, recorder.Media["low"], "0 1 2 - - 5 6 7 8")
	if len(failures) != 1 || !strings.Contains(fmt.Sprint(failures[halfOpen]), "replaced by second") || recorder.RunCount != 1 || len(recorder.Problems) > 0 {
		t.Errorf("expected one run and only a replacement, got %d runs, %v and %q", recorder.RunCount, failures, recorder.Problems)
	}
}

func TestSecondEncoderDoesNotReplaceARunningOne(t *testing.T) {
	for _, startsAt := range []time.Duration{0, 2 * time.Second} {
		recorder := packagertest.NewRecorder()
		first, second := recorder.AddSource("", "first"), recorder.AddSource("", "second")
		failures := writeFrames(newEncoder(0, 5*time.Second).generateFrames(first), newEncoder(startsAt, 3*time.Second).generateFrames(second))
		_ = second.Close(true, startTime.Add(5*time.Second))
		if expectSegments(t, recorder.Media["video"], "0 1 2 3 4"); len(failures) != 1 || !strings.Contains(fmt.Sprint(failures[second]), "first is already publishing") || recorder.HasEnded {
			t.Errorf("expected only the second encoder to fail, got %v", failures)
		}
	}
}

func TestUnalignedKeyframesAreReported(t *testing.T) {
	recorder, slow := packagertest.NewRecorder(), newEncoder(0, 5*time.Second)
	slow.keyframeInterval = 50
	writeFrames(newEncoder(0, 5*time.Second).generateFrames(recorder.AddSource("a", "a")), slow.generateFrames(recorder.AddSource("b", "b")))
	if len(recorder.Problems) != 2 || !strings.Contains(recorder.Problems[0], "b starts without a keyframe") || !strings.Contains(recorder.Problems[1], "b are not aligned") {
		t.Errorf("expected two reports, got %q", recorder.Problems)
	}
	if len(recorder.Multivariant.Tags) > 0 {
		t.Errorf("expected no claim of independent segments, got %q", recorder.Multivariant.Tags)
	}
}

func TestVariantWithTrailingKeyframesIsPublished(t *testing.T) {
	recorder := packagertest.NewRecorder()
	source, trailing := recorder.AddSource("", "test"), newEncoder(500*time.Millisecond, 5*time.Second)
	trailing.audioCount, trailing.firstDTS = 0, trailing.startsAt
	arrivals := trailing.generateFrames(source)
	for index := range arrivals {
		arrivals[index].ID = 1
	}
	writeFrames(newEncoder(0, 5500*time.Millisecond).generateFrames(source), arrivals)
	expectSegments(t, recorder.Media["video-2"], "0 1 2 3")
}

func TestLostKeyframeKeepsTheSegmentCount(t *testing.T) {
	for _, isRTMP := range []bool{false, true} {
		recorder, e := packagertest.NewRecorder(), newEncoder(0, 7*time.Second)
		e.videoCount, e.isRTMP = 2, isRTMP
		writeFrames(slices.DeleteFunc(e.generateFrames(recorder.AddSource("", "test")), func(next arrival) bool {
			return next.ID == 1 && next.at.Truncate(time.Second) == 4*time.Second
		}))
		expectSegments(t, recorder.Media["video"], "0 1 2 3 4 5 6")
		expectSegments(t, recorder.Media["video-2"], "0 1 2 3 4 5 6")
	}
}

func TestNewResolutionGetsANewInitializationSection(t *testing.T) {
	recorder, smaller := packagertest.NewRecorder(), newEncoder(2*time.Second, 2*time.Second)
	smaller.sps, smaller.firstDTS = sps160x80, 2*time.Second
	source := recorder.AddSource("", "test")
	writeFrames(newEncoder(0, 2*time.Second).generateFrames(source), smaller.generateFrames(source))
	changed := recorder.Media["video"][10]
	if !changed.Discontinuity || !strings.Contains(string(changed.Init.Data), sps160x80) || !strings.Contains(recorder.Multivariant.Entries[1].Attributes, "160x80") {
		t.Errorf("expected a discontinuity and 160x80, got %+v and %v", changed, recorder.Multivariant)
	}
}

func TestVideoContinuesWhenAudioStops(t *testing.T) {
	recorder := packagertest.NewRecorder()
	writeFrames(slices.DeleteFunc(newEncoder(0, 5*time.Second).generateFrames(recorder.AddSource("", "test")), func(next arrival) bool {
		return next.Codec == packager.CodecAAC && next.at > 2*time.Second
	}))
	// The parts of the last second wait for audio that may only be late.
	if parts := recorder.Media["video"]; len(parts) != 19 || recorder.RunCount != 1 {
		t.Errorf("expected 19 parts in one run, got %d in %d", len(parts), recorder.RunCount)
	}
}

func TestAudioLayouts(t *testing.T) {
	const video = `CODECS="avc1.42c00b,mp4a.40.2",RESOLUTION=160x96,FRAME-RATE=25.000,CLOSED-CAPTIONS="captions"`
	for expected, connections := range map[string]map[string][2]int{
		`audio: CODECS="mp4a.40.2"`: {"": {0, 1}},
		`audio: TYPE=AUDIO,GROUP-ID="audio",NAME="audio",AUTOSELECT=YES,CHANNELS="2",LANGUAGE="eng",DEFAULT=YES
audio-2: TYPE=AUDIO,GROUP-ID="audio",NAME="audio-2",AUTOSELECT=YES,CHANNELS="2"
video: ` + video + `,AUDIO="audio"`: {"": {1, 2}},
		`: TYPE=AUDIO,GROUP-ID="alternative",NAME="main audio",AUTOSELECT=YES,DEFAULT=YES
commentary: TYPE=AUDIO,GROUP-ID="alternative",NAME="commentary",AUTOSELECT=YES,CHANNELS="2",LANGUAGE="eng"
video: ` + video + `,AUDIO="alternative"`: {"": {1, 1}, "commentary": {0, 1}},
	} {
		recorder := packagertest.NewRecorder()
		var arrivals []arrival
		for label, counts := range connections {
			e := newEncoder(0, 2*time.Second)
			e.videoCount, e.audioCount = counts[0], counts[1]
			arrivals = append(arrivals, e.generateFrames(recorder.AddSource(label, "test"))...)
		}
		writeFrames(arrivals)
		var lines []string
		for _, entry := range recorder.Multivariant.Entries {
			if !strings.HasPrefix(entry.Attributes, "TYPE=CLOSED-CAPTIONS") {
				lines = append(lines, entry.Rendition+": "+regexp.MustCompile(`BANDWIDTH=\d+,AVERAGE-BANDWIDTH=\d+,`).ReplaceAllString(entry.Attributes, ""))
			}
		}
		if actual := strings.Join(lines, "\n"); actual != expected {
			t.Errorf("expected\n%s\ngot\n%s", expected, actual)
		}
	}
}

func TestVariantsDeclareCC1AndEachCaptionChannelThatOneCarries(t *testing.T) {
	for _, testCase := range []struct {
		captionTime        time.Duration
		triplets, expected string
	}{
		{time.Hour, "", "CC1"},
		{0, "\xfc\x94\x2c\xfd\x80\x80\xf9\x15\x2c\xfa\x00\x00", "CC1"},
		{0, "\xfc\x1c\x2c\xfd\x9d\x2c", "CC1 CC2 CC4"},
		{2 * time.Second, "\xfd\x15\x2c", "CC1 CC3"},
		{2 * time.Second, "\xfe\x61a\xff\x04\x21\xfea\x41\xfeb\xe1\xfe\x09c\xff\x02\xe1", "CC1 SERVICE1 SERVICE2 SERVICE9"},
	} {
		recorder, ladder := packagertest.NewRecorder(), newEncoder(0, 3*time.Second)
		ladder.videoCount = 2
		arrivals := ladder.generateFrames(recorder.AddSource("", "test"))
		for index, next := range arrivals {
			if size := len(testCase.triplets); next.Codec == packager.CodecH264 && next.ID == 1 && next.at == testCase.captionTime {
				arrivals[index].Data = fmt.Appendf(nil, "%s\x06\x04%c\xb5\x00\x31GA94\x03%c\xff%s\xff\x80%s", startCode, 11+size, 0x40+size/3, testCase.triplets, next.Data)
			}
		}
		writeFrames(arrivals)
		description := fmt.Sprint(recorder.Multivariant)
		var channels []string
		for _, match := range regexp.MustCompile(`INSTREAM-ID="(\w+)"`).FindAllStringSubmatch(description, -1) {
			channels = append(channels, match[1])
		}
		if strings.Join(channels, " ") != testCase.expected || strings.Count(description, `CLOSED-CAPTIONS="captions"`) != 2 {
			t.Errorf("triplets %q at %s: expected two variants with %s, got %s", testCase.triplets, testCase.captionTime, testCase.expected, description)
		}
	}
}

func FuzzParameterSets(f *testing.F) {
	f.Add(packagertest.Encode(f, packagertest.H264+"-frames:v 1 -f h264"), false)
	f.Add(packagertest.Encode(f, packagertest.H265+"-frames:v 1 -f hevc"), true)
	f.Add([]byte(startCode+"\x27"), false)
	f.Fuzz(func(t *testing.T, keyframe []byte, isH265 bool) {
		sink, track := packagertest.NewSink(), packager.Track{Codec: packager.CodecH264}
		if isH265 {
			track.Codec = packager.CodecH265
		}
		for _, dts := range []time.Duration{0, time.Second} {
			if err := sink.WriteFrame(packager.Frame{Track: track, DTS: dts, PTS: dts, Data: keyframe}); err != nil && sink.RunCount > 0 {
				t.Fatalf("a keyframe that cannot be packaged started a run: %v", err)
			}
		}
	})
}

func TestShortLadderStaysOneRunIfAConnectionClosesFirst(t *testing.T) {
	const duration = 1080 * time.Millisecond
	recorder := packagertest.NewRecorder()
	low, high := recorder.AddSource("low", "low"), recorder.AddSource("high", "high")
	highFrames := newEncoder(200*time.Millisecond, duration).generateFrames(high)
	selectFrames := func(isLate bool) []arrival {
		return slices.DeleteFunc(slices.Clone(highFrames), func(frame arrival) bool { return frame.at >= duration != isLate })
	}
	writeFrames(newEncoder(0, duration).generateFrames(low), selectFrames(false))
	_ = low.Close(true, startTime.Add(duration))
	writeFrames(selectFrames(true))
	_ = high.Close(true, startTime.Add(2*duration))
	if expectSegments(t, recorder.Media["high"], "0 1"); recorder.RunCount != 1 || recorder.Media["high"][0].Start != recorder.Media["low"][0].Start {
		t.Errorf("expected one run with aligned renditions, got %d runs", recorder.RunCount)
	}
}

func TestVideoAloneSetsTheSegmentDuration(t *testing.T) {
	for _, videoStartsAt := range []time.Duration{0, 500 * time.Millisecond, 3 * time.Second} {
		recorder, variant, commentary := packagertest.NewRecorder(), newEncoder(videoStartsAt, 11*time.Second), newEncoder(0, 15*time.Second)
		variant.keyframeInterval, variant.isRTMP, commentary.videoCount = 50, true, 0
		writeFrames(commentary.generateFrames(recorder.AddSource("commentary", "commentary")),
			variant.generateFrames(recorder.AddSource("high", "high")), variant.generateFrames(recorder.AddSource("low", "low")))
		expectSegments(t, recorder.Media["high"], "0 2 4 6 8 10")
		expectSegments(t, recorder.Media["low"], "0 2 4 6 8 10")
		// Only video that has connected by the end of the first audio segment can set the first target duration.
		if first := recorder.Media["commentary"][0]; recorder.RunCount != 1 || len(recorder.Problems) > 0 || videoStartsAt < time.Second && first.TargetDuration != 2*time.Second {
			t.Errorf("video at %s: expected one run with a target duration of 2 s, got %d, %s and %q", videoStartsAt, recorder.RunCount, first.TargetDuration, recorder.Problems)
		}
	}
}

func TestPartTargetAndHoldBackDoNotDependOnTheFrameRate(t *testing.T) {
	recorder := packagertest.NewRecorder()
	for index, rate := range []int{30, 24, 25, 60, 5} {
		source, e := recorder.AddSource("", "test"), newEncoder(time.Duration(index)*4*time.Second, 3*time.Second)
		e.videoCount, e.frameDuration, e.keyframeInterval = 2, 1001*time.Millisecond/time.Duration(rate), rate
		writeFrames(e.generateFrames(source))
		testutil.Must(t, source.Close(false, startTime.Add(e.startsAt+e.duration)))
	}
	testutil.Must(t, recorder.CheckOutput())
	for _, part := range recorder.Media["video"] {
		if part.PartTarget != 210*time.Millisecond || part.Part == 0 && part.SwitchHoldBack != 1250*time.Millisecond {
			t.Fatalf("expected a part target of 210ms and a hold-back of 1.25s, got %s and %s", part.PartTarget, part.SwitchHoldBack)
		}
	}
}

func TestMultivariantPlaylistHasTheAttributesThatAppleRequires(t *testing.T) {
	recorder := packagertest.NewRecorder()
	arrivals := newEncoder(0, 30*time.Second).generateFrames(recorder.AddSource("", "test"))
	for index, next := range arrivals {
		if next.Codec == packager.CodecH264 && next.at < time.Second { // The first segment is far larger than the average.
			arrivals[index].Data = append(next.Data, strings.Repeat("x", 500)...)
		}
	}
	writeFrames(arrivals)
	var peak, average, byteCount float64
	_, err := fmt.Sscanf(recorder.Multivariant.Entries[1].Attributes, "BANDWIDTH=%f,AVERAGE-BANDWIDTH=%f", &peak, &average)
	for _, part := range recorder.Media["video"] {
		byteCount += float64(len(part.Body))
	}
	if expected := byteCount * 8 / 30; err != nil || average < 0.9*expected || average > 1.1*expected || average > peak/2 {
		t.Errorf("expected an average bandwidth of %.0f, got %v", expected, recorder.Multivariant)
	}
	if !slices.Equal(recorder.Multivariant.Tags, []string{"#EXT-X-INDEPENDENT-SEGMENTS"}) || !strings.Contains(recorder.Multivariant.Entries[0].Attributes, `NAME="CC1",LANGUAGE="eng"`) {
		t.Errorf("expected independent segments and English captions, got %v", recorder.Multivariant)
	}
}
