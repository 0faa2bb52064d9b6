package packager_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

// declareTracks passes the tracks of e to source without their Config, as a PMT does.
func (e encoder) declareTracks(source *packager.Source) {
	var tracks []packager.Track
	for id := range e.videoCount {
		tracks = append(tracks, packager.Track{ID: id, Codec: packager.CodecH264})
	}
	for id := range e.audioCount {
		tracks = append(tracks, packager.Track{ID: id, Codec: packager.CodecAAC})
	}
	source.SetTracks(tracks, startTime.Add(e.startsAt))
}

// groupIntoFragments delays each of arrivals to the end of its fragment. Within a fragment, they keep their order.
func groupIntoFragments(arrivals []arrival, fragmentDuration time.Duration) []arrival {
	for index := range arrivals {
		arrivals[index].at = arrivals[index].at.Truncate(fragmentDuration) + fragmentDuration
	}
	return arrivals
}

// expectRenditions compares the sorted names of all renditions that have media.
func expectRenditions(t *testing.T, recorder *packagertest.Recorder, expected string) {
	t.Helper()
	if actual := strings.Join(slices.Sorted(maps.Keys(recorder.Media)), " "); actual != expected {
		t.Fatalf("expected the renditions %q, got %q", expected, actual)
	}
}

func TestDeclaredVideoIsAwaitedIfAnAudioFragmentPrecedesIt(t *testing.T) {
	recorder, e := packagertest.NewRecorder(), newEncoder(0, 8*time.Second)
	source := recorder.AddSource("", "test")
	e.declareTracks(source)
	writeFrames(groupIntoFragments(e.generateFrames(source), time.Second))
	testutil.Must(t, source.Close(true, startTime.Add(e.duration)))
	expectRenditions(t, recorder, "video")
	expectSampleCount(t, recorder.Media["video"], 2, 375)
}

func TestDeclaredAudioIsAwaited(t *testing.T) {
	recorder, e := packagertest.NewRecorder(), newEncoder(0, 8*time.Second)
	e.audioCount = 2
	source := recorder.AddSource("", "test")
	e.declareTracks(source)
	writeFrames(removeFrames(e.generateFrames(source), packager.CodecAAC, 1, 0, 2*time.Second))
	testutil.Must(t, source.Close(true, startTime.Add(e.duration)))
	expectRenditions(t, recorder, "audio audio-2 video")
	expectSampleCount(t, recorder.Media["audio"], 1, 375)
}

func TestDeclaredTrackWithoutFramesCostsTheOthersNoFrame(t *testing.T) {
	for _, seconds := range []int{2, 8} { // The first connection closes before the timeout.
		recorder, e := packagertest.NewRecorder(), newEncoder(0, time.Duration(seconds)*time.Second)
		e.audioCount = 2
		source := recorder.AddSource("", "test")
		e.declareTracks(source)
		writeFrames(removeFrames(e.generateFrames(source), packager.CodecAAC, 1, 0, time.Hour))
		if problems := source.ListTrackProblems(startTime.Add(e.duration)); seconds == 8 && !strings.Contains(fmt.Sprint(problems), "AAC track 1") {
			t.Errorf("expected a standing problem for AAC track 1, got %q", problems)
		}
		testutil.Must(t, source.Close(true, startTime.Add(e.duration)))
		expectSampleCount(t, recorder.Media["video"], 1, 25*seconds)
	}
}
