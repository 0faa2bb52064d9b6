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
	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

// removeFrames returns arrivals without the frames of one track that arrive from start to end.
func removeFrames(arrivals []arrival, codec packager.Codec, id int, start, end time.Duration) []arrival {
	return slices.DeleteFunc(arrivals, func(next arrival) bool {
		return next.Codec == codec && next.ID == id && start <= next.at && next.at < end
	})
}

// expectSampleCount compares the encoder's samples in one MP4 track of parts.
func expectSampleCount(t *testing.T, parts []sequencer.Media, trackID, expected int) {
	t.Helper()
	if actual, err := readSamples(parts, trackID, sampleRate); err != nil || len(actual) != expected {
		t.Errorf("track %d of rendition %s: expected %d samples, got %d and %v", trackID, parts[0].Rendition, expected, len(actual), err)
	}
}

func TestAudioIsPublishedWhileTheVideoIsPaused(t *testing.T) {
	recorder := packagertest.NewRecorder()
	source := recorder.AddSource("", "test")
	writeFrames(removeFrames(newEncoder(0, 40*time.Second).generateFrames(source), packager.CodecH264, 0, 3*time.Second, 38*time.Second))
	testutil.Must(t, source.Close(true, startTime.Add(40*time.Second)))
	parts := recorder.Media["video"]
	for _, part := range parts[5:] {
		start := part.Start - parts[0].Start
		isPaused := start >= 3*time.Second && start < 38*time.Second
		if delay := part.IngestedAt.Sub(startTime) - start - part.Duration; delay > 1100*time.Millisecond || part.IsFiller != isPaused || part.Part != int(start%time.Second/recorder.PartDuration) {
			t.Fatalf("part %d at %s was published after %s, with IsFiller %v", part.Part, start, delay, part.IsFiller)
		}
	}
	expectSampleCount(t, parts, 1, 5*25+29) // The last keyframe is repeated each second from 8 to 36 s.
	expectSampleCount(t, parts, 2, 1875)
}

func TestVariantWithoutAPictureYieldsToAnotherAndReturns(t *testing.T) {
	recorder, e := packagertest.NewRecorder(), newEncoder(0, 20*time.Second)
	e.videoCount = 2
	source := recorder.AddSource("", "test")
	arrivals := removeFrames(e.generateFrames(source), packager.CodecH264, 1, 2*time.Second, 16*time.Second)
	writeFrames(slices.DeleteFunc(slices.Clone(arrivals), func(next arrival) bool { return next.at >= 15*time.Second }))
	if actual := source.ListTrackProblems(startTime.Add(15 * time.Second)); len(actual) != 1 || !strings.Contains(actual[0], "H.264 track 1 has stopped") {
		t.Errorf("expected one standing problem, got %q", actual)
	}
	writeFrames(slices.DeleteFunc(arrivals, func(next arrival) bool { return next.at < 15*time.Second }))
	if actual := source.ListTrackProblems(startTime.Add(e.duration)); len(actual) > 0 || recorder.RunCount != 1 {
		t.Errorf("expected one run and no standing problem, got %d and %q", recorder.RunCount, actual)
	}
	expectSegments(t, recorder.Media["video-2"], "0 1 2 3 4 5 6 7 8 9 10 11 - - - - 16 17 18 19")
	testutil.Must(t, source.Close(true, startTime.Add(e.duration)))
	expectSampleCount(t, recorder.Media["video"], 1, 500)
}

func TestTrackThatStartsLateCostsTheOthersNoFrame(t *testing.T) {
	for _, test := range []struct {
		codec                  packager.Codec
		id, audioCount         int
		expectedRenditionCount int
	}{{packager.CodecAAC, 0, 1, 3}, {packager.CodecAAC, 1, 2, 3}, {packager.CodecH264, 1, 1, 2}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			recorder, e := packagertest.NewRecorder(), newEncoder(0, 8*time.Second)
			e.videoCount, e.audioCount = 2, test.audioCount
			source := recorder.AddSource("", "test")
			writeFrames(removeFrames(e.generateFrames(source), test.codec, test.id, 0, 3300*time.Millisecond))
			testutil.Must(t, source.Close(true, startTime.Add(e.duration)))
			testutil.Must(t, recorder.CheckOutput())
			if expectSampleCount(t, recorder.Media["video"], 1, 200); recorder.RunCount != 1 || len(recorder.Media) != test.expectedRenditionCount {
				t.Fatalf("expected %d renditions in one run, got %d in %d", test.expectedRenditionCount, len(recorder.Media), recorder.RunCount)
			}
			switch lateVariant := recorder.Media["video-2"]; {
			case test.codec == packager.CodecH264:
				expectSampleCount(t, lateVariant, 1, 100)
				expectSampleCount(t, lateVariant, 2, 187)
			case test.id == 0: // A variant cannot gain a track.
				expectTrackCount(t, slices.Concat(recorder.Media["video"], lateVariant), 1)
				expectSampleCount(t, recorder.Media["audio"], 1, 220)
			default:
				expectSampleCount(t, lateVariant, 2, 375)
				expectSampleCount(t, recorder.Media["audio-2"], 1, 220)
			}
		})
	}
}

func TestVideoThatStartsLateCostsTheAudioNoFrame(t *testing.T) {
	recorder := packagertest.NewRecorder()
	source := recorder.AddSource("", "test")
	writeFrames(removeFrames(newEncoder(0, 8*time.Second).generateFrames(source), packager.CodecH264, 0, 0, 3*time.Second))
	testutil.Must(t, source.Close(true, startTime.Add(8*time.Second)))
	expectSampleCount(t, recorder.Media["audio"], 1, 141)
	expectSampleCount(t, recorder.Media["video"], 2, 375-141)
	expectSampleCount(t, recorder.Media["video"], 1, 125)
}

// Some encoders count audio samples, so their timestamps do not show a pause.
func TestAudioThatResumesWithItsOldTimestampsIsMatchedByArrival(t *testing.T) {
	recorder := packagertest.NewRecorder()
	source := recorder.AddSource("", "test")
	arrivals := removeFrames(newEncoder(0, 12*time.Second).generateFrames(source), packager.CodecAAC, 0, 3*time.Second, 7*time.Second)
	for index, next := range arrivals {
		if next.Codec == packager.CodecAAC && next.at >= 7*time.Second {
			arrivals[index].DTS -= 4 * time.Second
		}
	}
	writeFrames(arrivals)
	testutil.Must(t, source.Close(true, startTime.Add(12*time.Second)))
	video, _ := readSamples(recorder.Media["video"], 1, 90000)
	audio, _ := readSamples(recorder.Media["video"], 2, sampleRate)
	if skew := audio[len(audio)-1].end - video[len(video)-1].end; len(video) != 300 || len(audio) < 563-188-3 || skew.Abs() > 60*time.Millisecond {
		t.Errorf("expected all frames in sync, got %d and %d with a skew of %s: %q", len(video), len(audio), skew, recorder.Problems)
	}
}

func TestRejectedTrackStaysAProblemWhileItIsSent(t *testing.T) {
	recorder := packagertest.NewRecorder()
	source := recorder.AddSource("", "test")
	writeFrames(newEncoder(0, time.Second).generateFrames(source))
	for seconds := range 200 {
		now := startTime.Add(time.Duration(seconds) * time.Second)
		if seconds <= 100 {
			testutil.Must(t, source.SkipTrack("PID 5", "it is teletext", now))
		}
		if actual := source.ListTrackProblems(now); slices.Equal(actual, []string{"test: PID 5 is not carried: it is teletext"}) != (seconds < 110) {
			t.Fatalf("after %d s: got %q", seconds, actual)
		}
	}
}

func FuzzAudioFrames(f *testing.F) {
	f.Add(packagertest.Encode(f, "-vn -c:a ac3 -ar 48000 -b:a 64k -frames:a 1 -f ac3"), []byte(nil))
	f.Add(packagertest.Encode(f, "-vn -c:a eac3 -ar 48000 -b:a 64k -frames:a 1 -f eac3"), []byte(nil))
	f.Add([]byte("frame"), []byte{0x11, 0x90})
	f.Fuzz(func(t *testing.T, data, config []byte) {
		if size, _, _ := packager.MeasureDolbyFrame(data, len(config) == 0); size > len(data) {
			t.Fatalf("a frame of %d bytes exceeds the %d bytes of input", size, len(data))
		}
		sink, track := packagertest.NewSink(), packager.Track{Codec: packager.CodecEAC3}
		if len(config) > 0 {
			track = packager.Track{Codec: packager.CodecAAC, Config: config}
		}
		for _, dts := range []time.Duration{0, time.Second, 2 * time.Second} { // Silence fills the holes.
			testutil.Must(t, sink.WriteFrame(packager.Frame{Track: track, DTS: dts, Data: data}))
		}
		_ = sink.Close() // It fails if the frame is unusable.
		testutil.Must(t, sink.CheckOutput())
	})
}

// writeTrackEvents interprets each three bytes of events as a burst of frames of one of four tracks on two connections.
func writeTrackEvents(recorder *packagertest.Recorder, events []byte) {
	steps := []time.Duration{0, 0, 0, 0, 0, 0, 0, -time.Hour, -time.Second, -100 * time.Millisecond, 300 * time.Millisecond, time.Second, 2900 * time.Millisecond, 4 * time.Second, 12 * time.Second, time.Hour}
	sources, now := []*packager.Source{recorder.AddSource("a", "a"), recorder.AddSource("b", "b")}, startTime
	var timestamps [8]time.Duration
	for ; len(events) >= 3; events = events[3:] {
		index, flags := int(events[0]%8), events[2]
		frame := packager.Frame{Track: packager.Track{ID: index % 2, Codec: packager.CodecH264}, FollowsLoss: flags%16 == 1}
		frameDuration := 40 * time.Millisecond
		if index%4 >= 2 {
			frame.Codec, frame.Config, frameDuration = packager.CodecAAC, []byte{0x11, 0x90 - 8*(flags/16%2)}, mediatime.ConvertToDuration(1024, sampleRate)
		}
		if flags%16 == 2 {
			sources[index/4].SetTracks([]packager.Track{frame.Track}, now)
		}
		timestamps[index] += steps[events[1]%16]
		now = now.Add(time.Duration(events[1]/16) * time.Duration(events[1]/16) * 10 * time.Millisecond)
		for count := range int(events[0]/8) * 2 {
			if frame.Data = []byte(startCode + "\x41#"); count%25 == 0 && flags&32 == 0 {
				frame.Data = []byte(startCode + sps160x96 + startCode + pps + startCode + "\x65#")
			}
			frame.DTS, frame.PTS, frame.Duration = timestamps[index], timestamps[index]+time.Duration(flags/128)*80*time.Millisecond, time.Duration(flags/64%2)*frameDuration
			timestamps[index] += frameDuration
			_ = sources[index/4].WriteFrame(frame, now) // A connection may be refused.
		}
	}
	for _, source := range sources {
		_ = source.Close(false, now)
	}
}

func FuzzTrackEvents(f *testing.F) {
	for seed := range testutil.SelectByMode[uint64](100, 20000) {
		events := make([]byte, 180)
		for index, random := 0, rand.New(rand.NewPCG(seed, 0)); index < len(events); index++ {
			events[index] = byte(random.Uint32())
		}
		f.Add(events)
	}
	f.Fuzz(func(t *testing.T, events []byte) {
		recorder := packagertest.NewRecorder()
		writeTrackEvents(recorder, events)
		testutil.Must(t, recorder.CheckOutput())
	})
}

// ffmpeg ignores the discontinuity, and discards the frames whose timestamps it has already passed.
func TestTimestampsRiseAcrossAJumpWithoutAnOutage(t *testing.T) {
	recorder, e := packagertest.NewRecorder(), newEncoder(0, 2600*time.Millisecond)
	source := recorder.AddSource("", "test")
	for e.hasBFrames = true; e.startsAt < 20*time.Second; e.startsAt, e.firstDTS = e.startsAt+e.duration, e.firstDTS+time.Hour {
		writeFrames(e.generateFrames(source))
	}
	for trackID, timescale := range map[int]int64{1: 90000, 2: sampleRate} {
		samples, err := readSamples(recorder.Media["video"], trackID, timescale)
		if err != nil || recorder.RunCount != 8 || !slices.IsSortedFunc(samples, func(a, b storedSample) int { return int(a.dts - b.dts) }) {
			t.Errorf("track %d: expected rising timestamps in 8 runs, got %d runs and %v", trackID, recorder.RunCount, err)
		}
	}
}
