package packager_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

// stallConnection delays the arrivals from start on until end.
func stallConnection(arrivals []arrival, start, end time.Duration) []arrival {
	for index, next := range arrivals {
		if next.at >= start {
			arrivals[index].at = max(next.at, end)
		}
	}
	return arrivals
}

// The video and the audio connection end with the same instant of the capture, so their last samples must end together.
func TestConnectionsStayInSyncThroughFragmentsAndBacklogs(t *testing.T) {
	for name, delayArrivals := range map[string]func(video, audio []arrival){
		"fragments": func(video, audio []arrival) {
			groupIntoFragments(video, 2*time.Second)
			groupIntoFragments(audio, 2*time.Second)
		},
		"video fragments": func(video, _ []arrival) { groupIntoFragments(video, 2*time.Second) },
		"audio fragments": func(_, audio []arrival) { groupIntoFragments(audio, 2*time.Second) },
		"video stall":     func(video, _ []arrival) { stallConnection(video, 1500*time.Millisecond, 3500*time.Millisecond) },
		"audio stall":     func(_, audio []arrival) { stallConnection(audio, 500*time.Millisecond, 4*time.Second) },
		"audio backlog":   func(_, audio []arrival) { stallConnection(audio, 0, 5*time.Second) },
		"two backlogs": func(video, audio []arrival) {
			stallConnection(video, 0, 5*time.Second)
			stallConnection(audio, 0, 5*time.Second)
		},
	} {
		for _, audioFirstDTS := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprint(name, " ", audioFirstDTS), func(t *testing.T) {
				recorder, picture, sound := packagertest.NewRecorder(), newEncoder(0, 12*time.Second), newEncoder(0, 12*time.Second)
				picture.audioCount, picture.keyframeInterval, sound.videoCount, sound.firstDTS = 0, 50, 0, audioFirstDTS
				videoSource, audioSource := recorder.AddSource("picture", "picture"), recorder.AddSource("sound", "sound")
				videoArrivals, audioArrivals := picture.generateFrames(videoSource), sound.generateFrames(audioSource)
				delayArrivals(videoArrivals, audioArrivals)
				writeFrames(videoArrivals, audioArrivals)
				testutil.Must(t, videoSource.Close(true, startTime.Add(picture.duration)))
				testutil.Must(t, audioSource.Close(true, startTime.Add(picture.duration)))
				video, _ := readSamples(recorder.Media["picture"], 1, 90000)
				audio, _ := readSamples(recorder.Media["sound"], 1, sampleRate)
				if counts := []int{len(video), len(audio), recorder.RunCount}; !slices.Equal(counts, []int{300, 563, 1}) {
					t.Fatalf("expected 300 video frames and 563 audio frames in 1 run, got %v", counts)
				}
				if skew := audio[len(audio)-1].end - video[len(video)-1].end; skew.Abs() > 60*time.Millisecond {
					t.Errorf("expected the audio to end with the video, got a skew of %s", skew)
				}
			})
		}
	}
}
