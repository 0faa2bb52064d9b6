package packager_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

func drawValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func runSeeds(t *testing.T, test func(*testing.T, *rand.Rand, encoder, *packagertest.Recorder)) {
	for seed := range testutil.SelectByMode[uint64](100, 3000) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random, recorder := rand.New(rand.NewPCG(seed, 0)), packagertest.NewRecorder()
			recorder.PartDuration = drawValue[time.Duration](random, 100, 200, 333, 500) * time.Millisecond
			rate := drawValue(random, 10, 24, 25, 30, 50, 60)
			test(t, random, encoder{
				videoCount: 1 + random.IntN(3), audioCount: random.IntN(3), sps: sps160x96, duration: 9 * time.Second,
				frameDuration:    drawValue[time.Duration](random, 1000, 1001) * time.Millisecond / time.Duration(rate),
				keyframeInterval: drawValue(random, 1, rate/2, rate-1, rate, 2*rate), hasBFrames: random.IntN(2) == 0, isRTMP: random.IntN(2) == 0,
				firstDTS: time.Duration(random.Int64N(2e18) - 1e18), audioDelay: drawValue(random, 0, 0, 350*time.Millisecond),
			}, recorder)
		})
	}
}

func TestEveryFrameIsPublishedOnceAlignedAndOnTime(t *testing.T) {
	runSeeds(t, func(t *testing.T, _ *rand.Rand, e encoder, recorder *packagertest.Recorder) {
		source := recorder.AddSource("", "test")
		arrivals := e.generateFrames(source)
		testutil.Must(t, writeFrames(arrivals)[source])
		testutil.Must(t, source.Close(true, startTime.Add(e.duration)))
		if recorder.RunCount != 1 || !recorder.HasEnded {
			t.Fatalf("expected one run that ends, got %d runs and %q", recorder.RunCount, recorder.Problems)
		}
		var expectedProblems []string
		reference := recorder.Media["video"]
		firstSamples, err := readSamples(reference[:1], 1, 90000)
		testutil.Must(t, err)
		timestampOrigin := (firstSamples[0].dts - reference[0].Start).Round(time.Second)
		if age := time.Unix(0, int64(timestampOrigin)).Sub(startTime); age < -time.Second || age > e.duration {
			t.Fatalf("expected timestamps from the Unix time of the run's start, got an origin %s after it", age)
		}
		offset := timestampOrigin + reference[0].Start - e.firstDTS
		expectTrack := func(rendition string, trackID int, codec packager.Codec, id int, timescale int64) {
			expected := slices.DeleteFunc(slices.Clone(arrivals), func(sent arrival) bool { return sent.Codec != codec || sent.ID != id })
			actual, err := readSamples(recorder.Media[rendition], trackID, timescale)
			testutil.Must(t, err)
			// Multiplexed audio may outlast the last picture.
			if len(actual) > len(expected) || len(actual) < len(expected) && (trackID == 1 || expected[len(actual)].DTS-e.firstDTS < e.duration-e.frameDuration) {
				t.Fatalf("%s of %s: expected %d samples, got %d", codec, rendition, len(expected), len(actual))
			}
			if missingCount := len(expected) - len(actual); missingCount > 0 {
				if parts := recorder.Media[rendition]; parts[len(parts)-1].Duration == 0 {
					t.Errorf("%s lacks %d audio frames although its last segment was open", rendition, missingCount)
				}
				expectedProblems = append(expectedProblems, fmt.Sprintf("test: the last %d audio frames of rendition %s were not published: they follow its last video segment", missingCount, rendition))
			}
			for index, sample := range actual {
				if sample.text != getText(expected[index].Data) || (sample.pts-offset-expected[index].PTS).Abs() > 2*time.Millisecond || index > 0 && sample.dts != actual[index-1].end {
					t.Fatalf("%s of %s: expected %q at %s without a hole, got %v", codec, rendition, getText(expected[index].Data), expected[index].PTS+offset, actual[max(0, index-1):index+1])
				}
			}
			testutil.Must(t, packagertest.CheckParts(recorder.Media[rendition], true))
		}
		for id, rendition := range []string{"video", "video-2", "video-3"}[:e.videoCount] {
			if expectTrack(rendition, 1, packager.CodecH264, id, 90000); e.audioCount == 1 {
				expectTrack(rendition, 2, packager.CodecAAC, 0, sampleRate)
			}
			if !slices.EqualFunc(reference, recorder.Media[rendition], func(a, b sequencer.Media) bool { return a.Start == b.Start && a.Part == b.Part }) {
				t.Errorf("the parts of %s are not aligned", rendition)
			}
		}
		if e.audioCount == 2 {
			expectTrack("audio", 1, packager.CodecAAC, 0, sampleRate)
			expectTrack("audio-2", 1, packager.CodecAAC, 1, sampleRate)
		}
		if !slices.Equal(recorder.Problems, expectedProblems) {
			t.Errorf("expected the problems %q, got %q", expectedProblems, recorder.Problems)
		}
		expectTimelyPartsWithinBandwidth(t, e, recorder)
	})
}

func expectTimelyPartsWithinBandwidth(t *testing.T, e encoder, recorder *packagertest.Recorder) {
	var bandwidth, bitCount float64
	var duration time.Duration
	entries, parts := recorder.Multivariant.Entries, recorder.Media["video"]
	_, err := fmt.Sscanf(entries[len(entries)-e.videoCount].Attributes, "BANDWIDTH=%f", &bandwidth)
	testutil.Must(t, err)
	for _, part := range parts {
		// A part that ends within a frame is complete when that frame is.
		end := (part.Start + part.Duration - parts[0].Start + e.frameDuration - 2*time.Millisecond).Truncate(e.frameDuration)
		if delay := part.IngestedAt.Sub(startTime) - end; part.IngestedAt != parts[0].IngestedAt && end < e.duration-e.frameDuration && delay > e.audioDelay+2*time.Millisecond {
			t.Fatalf("the part that ends at %s was published %s later", end, delay)
		}
		if bitCount, duration = bitCount+float64(8*len(part.Body)), duration+part.Duration; part.HasMoreParts {
			continue
		}
		if duration >= part.TargetDuration/2 && bitCount/duration.Seconds() > bandwidth+1 {
			t.Fatalf("a segment of %s has %.0f bits, with a target duration of %s and BANDWIDTH=%.0f", duration, bitCount, part.TargetDuration, bandwidth)
		}
		bitCount, duration = 0, 0
	}
}

func TestLossJitterAndJumpsKeepTheOutputValid(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, e encoder, recorder *packagertest.Recorder) {
		source := recorder.AddSource("", "test")
		e.duration = 20 * time.Second
		drawTime := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		lossStart, lossDuration, jumpAt := drawTime(10*time.Second), drawTime(4*time.Second), drawTime(12*time.Second)
		jump, jitter := drawValue(random, 0, -time.Hour, -time.Second, -100*time.Millisecond, time.Second, time.Hour), drawValue(random, 1, 30*time.Millisecond)
		var arrivals []arrival
		isDecodable, isKeyframe, followsLoss, isBroken := map[string]bool{}, map[string]bool{}, false, false
		for _, next := range e.generateFrames(source) {
			if next.Codec != packager.CodecAAC && next.at >= lossStart && next.at < lossStart+lossDuration {
				followsLoss, isBroken = true, true
				continue
			}
			shift := drawTime(jitter)
			if next.at >= jumpAt {
				shift += jump
			}
			next.DTS, next.PTS, next.FollowsLoss, followsLoss = next.DTS+shift, next.PTS+shift, followsLoss, false
			isKeyframe[getText(next.Data)] = strings.Contains(string(next.Data), pps)
			isBroken = isBroken && !isKeyframe[getText(next.Data)]
			arrivals, isDecodable[getText(next.Data)] = append(arrivals, next), !isBroken
		}
		testutil.Must(t, writeFrames(arrivals)[source])
		testutil.Must(t, source.Close(true, startTime.Add(e.duration)))

		for _, parts := range recorder.Media {
			testutil.Must(t, packagertest.CheckParts(parts, false))
		}
		parts := recorder.Media[[]string{"video", "video-2", "video-3"}[e.videoCount-1]]
		var previous storedSample
		keyframeText, wasRepeated := "", false
		for index, part := range parts {
			samples, err := readSamples(parts[index:index+1], 1, 90000)
			if testutil.Must(t, err); index > 0 && part.Run != parts[index-1].Run {
				previous = storedSample{}
			}
			for _, sample := range samples {
				// In a pause, the last picture declares 6 s or the last keyframe is repeated. Only a keyframe may follow that.
				followsPause := (previous.end-previous.dts-6*time.Second).Abs() < time.Millisecond || wasRepeated
				if wasRepeated && !isKeyframe[sample.text] {
					t.Fatalf("sample %v follows a repeated keyframe", sample)
				}
				if wasRepeated = sample.text == keyframeText && strings.Contains(fmt.Sprint(recorder.Problems), "has stopped"); isKeyframe[sample.text] {
					keyframeText = sample.text
				}
				if !isDecodable[sample.text] && !wasRepeated || sample.dts <= previous.dts || sample.dts < previous.end && !followsPause || sample.end-sample.dts > 10*time.Second {
					t.Fatalf("sample %v after %v is repeated, undecodable or mistimed", sample, previous)
				}
				previous, isDecodable[sample.text] = sample, false
			}
		}
		if expected := getText(arrivals[len(arrivals)-1].Data); previous.text != expected {
			t.Errorf("expected the stream to recover and end with %q, got %q", expected, previous.text)
		}
	})
}

func TestPartChecksFindPlantedFaults(t *testing.T) {
	recorder := packagertest.NewRecorder()
	source := recorder.AddSource("", "test")
	writeFrames(newEncoder(0, 2*time.Second).generateFrames(source))
	testutil.Must(t, source.Close(true, startTime))
	testutil.Must(t, packagertest.CheckParts(recorder.Media["video"], true))
	for name, plantFault := range map[string]func([]sequencer.Media){
		"skipped index":    func(parts []sequencer.Media) { parts[1].Part++ },
		"long part":        func(parts []sequencer.Media) { parts[1].PartTarget /= 2 },
		"new target":       func(parts []sequencer.Media) { parts[9].PartTarget++ },
		"short part":       func(parts []sequencer.Media) { parts[1].PartTarget *= 2 },
		"missing keyframe": func(parts []sequencer.Media) { parts[5].IsIndependent = false },
		"long segment":     func(parts []sequencer.Media) { parts[4].TargetDuration = 0 },
		"hole":             func(parts []sequencer.Media) { parts[9].Start++ },
		"open segment":     func(parts []sequencer.Media) { parts[9].HasMoreParts = true },
	} {
		parts := slices.Clone(recorder.Media["video"])
		if plantFault(parts); packagertest.CheckParts(parts, true) == nil {
			t.Errorf("CheckParts accepts the fault %q", name)
		}
	}
}
