package packager_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

// countReportedFrames sums the frame counts of the problems whose text after the count matches subjectPattern.
func countReportedFrames(problems []string, subjectPattern string) (totalCount int) {
	for _, match := range regexp.MustCompile(`(\d+) (?:`+subjectPattern+`) were not published`).FindAllStringSubmatch(fmt.Sprint(problems), -1) {
		frameCount, _ := strconv.Atoi(match[1])
		totalCount += frameCount
	}
	return totalCount
}

func TestConnectionOfOneKeyframeIntervalIsReported(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		recorder := packagertest.NewRecorder()
		source := recorder.AddSource("low", "test")
		writeFrames(newEncoder(0, time.Second).generateFrames(source))
		_ = source.Close(hasEnded, startTime.Add(time.Second))
		if actual := countReportedFrames(recorder.Problems, "frames of H.264 track 0 in rendition low"); actual != 25 {
			t.Errorf("hasEnded %v: expected a report of 25 frames, got %q", hasEnded, recorder.Problems)
		}
	}
}

func TestLossIsReportedOnceWhileTheConnectionContinues(t *testing.T) {
	recorder, e := packagertest.NewRecorder(), newEncoder(0, 5*time.Second)
	e.audioCount = 0
	writeFrames(e.generateFrames(recorder.AddSource("", "test"))[1:])
	expected := "test: 24 frames of H.264 track 0 in rendition video were not published: publishing starts or resumes at a later keyframe"
	if !slices.Equal(recorder.Problems, []string{expected}) {
		t.Errorf("expected %q, got %q", expected, recorder.Problems)
	}
}

// The connections of two renditions start and die at any frame, overlap, stay half open, and have timestamp jumps.
func TestEveryFrameOfDyingConnectionsIsPublishedOrCounted(t *testing.T) {
	type event struct {
		at    time.Duration
		apply func(now time.Time) error
	}
	labels := []string{"high", "low"}
	runSeeds(t, func(t *testing.T, random *rand.Rand, e encoder, recorder *packagertest.Recorder) {
		drawTime := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		var events []event
		writtenCounts := map[[2]string]int{}
		for _, label := range labels {
			e.videoCount, e.audioCount, e.startsAt = 1, 1, 0
			for range 4 {
				e.duration = drawTime(6 * time.Second)
				source, skippedDuration, jumpAt := recorder.AddSource(label, label), drawValue(random, 0, drawTime(time.Second)), drawTime(20*time.Second)
				for _, next := range e.generateFrames(source) {
					if next.at-e.startsAt >= jumpAt {
						next.DTS, next.PTS = next.DTS+time.Hour, next.PTS+time.Hour
					}
					if next.at-e.startsAt >= skippedDuration {
						writtenCounts[[2]string{label, string(next.Codec)}]++
						events = append(events, event{next.at, func(now time.Time) error { return source.WriteFrame(next.Frame, now) }})
					}
				}
				end, hasEnded := e.startsAt+e.duration+e.audioDelay, random.IntN(2) == 0
				events = append(events, event{end + drawValue(random, 0, 5*time.Second), func(now time.Time) error { return source.Close(hasEnded, now) }})
				e.startsAt = end + drawTime(4*time.Second) - 2*time.Second
			}
		}
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
		for _, next := range events {
			_ = next.apply(startTime.Add(next.at)) // Refused frames are counted too.
		}

		for _, label := range labels {
			problems := slices.DeleteFunc(slices.Clone(recorder.Problems), func(problem string) bool { return problem[:len(label)] != label })
			for index, codec := range []packager.Codec{packager.CodecH264, packager.CodecAAC} {
				published, err := readSamples(recorder.Media[label], index+1, sampleRate)
				testutil.Must(t, err)
				reportedCount := countReportedFrames(problems, []string{"frames of H.264 track 0 in rendition " + label, `frames of AAC track 0( in rendition \w+)?|audio frames of rendition \w+`}[index])
				if writtenCount := writtenCounts[[2]string{label, string(codec)}]; len(published)+reportedCount != writtenCount {
					t.Errorf("%s of %s: %d frames were written, %d published and %d reported: %q", codec, label, writtenCount, len(published), reportedCount, problems)
				}
			}
		}
	})
}

func TestAudioThatResumesDoesNotInterruptTheVideo(t *testing.T) {
	recorder := packagertest.NewRecorder()
	source := recorder.AddSource("", "test")
	arrivals := slices.DeleteFunc(newEncoder(0, 30*time.Second).generateFrames(source), func(next arrival) bool {
		return next.Codec == packager.CodecAAC && next.at > 2*time.Second && next.at < 25500*time.Millisecond
	})
	failures := writeFrames(arrivals)
	testutil.Must(t, source.Close(true, startTime.Add(30*time.Second)))
	video, _ := readSamples(recorder.Media["video"], 1, 90000)
	audio, err := readSamples(recorder.Media["video"], 2, sampleRate)
	if err != nil || len(failures) > 0 || recorder.RunCount != 1 || len(video)+len(audio) != len(arrivals) {
		t.Errorf("expected %d frames in one run, got %d in %d: %v, %v, %q", len(arrivals), len(video)+len(audio), recorder.RunCount, err, failures, recorder.Problems)
	}
}

func TestVariantsKeepTheirSegmentTimesThroughHoles(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, drawn encoder, recorder *packagertest.Recorder) {
		e := newEncoder(0, 9*time.Second)
		e.videoCount, e.isRTMP, e.hasBFrames = 2, drawn.isRTMP, drawn.hasBFrames
		source := recorder.AddSource("", "test")
		arrivals := e.generateFrames(source)
		for id := range e.videoCount {
			end := time.Duration(5+random.IntN(3)) * time.Second
			start := end - time.Duration(random.Int64N(int64(2900*time.Millisecond)))
			arrivals = slices.DeleteFunc(arrivals, func(next arrival) bool { return next.ID == id && start <= next.at && next.at < end })
		}
		testutil.Must(t, writeFrames(arrivals)[source])
		testutil.Must(t, source.Close(true, startTime.Add(e.duration)))
		testutil.Must(t, recorder.CheckOutput())
		for _, parts := range recorder.Media {
			expectSegments(t, parts, "0 1 2 3 4 5 6 7 8")
		}
	})
}

func TestEveryLossInTransportIsCounted(t *testing.T) {
	recorder, e := packagertest.NewRecorder(), newEncoder(0, 16*time.Second)
	e.audioCount = 0
	frames := e.generateFrames(recorder.AddSource("low", "test"))
	// Whole keyframe intervals are lost, so no frame that arrives is dropped. The second loss exceeds maxForwardStep.
	frames[100].FollowsLoss, frames[275].FollowsLoss = true, true
	writeFrames(frames[:75], frames[100:175], frames[275:])
	if actual := countReportedFrames(recorder.Problems, "frames of H.264 track 0 in rendition low"); actual != 125 {
		t.Errorf("expected reports of 25 and 100 frames, got %q", recorder.Problems)
	}
}
