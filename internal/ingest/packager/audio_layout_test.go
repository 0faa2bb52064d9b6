package packager_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

// expectTrackCount compares the number of tracks in each initialization section of parts.
func expectTrackCount(t *testing.T, parts []sequencer.Media, expected int) {
	t.Helper()
	for index, part := range parts {
		if part.Init == nil {
			continue
		}
		if actual := bytes.Count(part.Init.Data, []byte("trak")); actual != expected {
			t.Fatalf("part %d of rendition %s: expected %d tracks, got %d", index, part.Rendition, expected, actual)
		}
	}
}

func countSilentFrames(parts []sequencer.Media) (frameCount int) {
	for _, part := range parts {
		frameCount += bytes.Count(part.Body, []byte(stereoSilence))
	}
	return frameCount
}

func TestReconnectionKeepsTheTracksOfEachVariant(t *testing.T) {
	for _, test := range []struct {
		audioCounts [2]int
		// silentRendition has silence in place of the second connection's audio.
		expectedRenditions, silentRendition string
	}{
		{[2]int{0, 1}, "audio video", ""}, {[2]int{1, 0}, "video", "video"}, {[2]int{1, 2}, "audio-2 video", ""},
		{[2]int{2, 1}, "audio video", ""}, {[2]int{2, 0}, "audio video", "audio"},
	} {
		t.Run(fmt.Sprint(test.audioCounts), func(t *testing.T) {
			recorder := packagertest.NewRecorder()
			for index, audioCount := range test.audioCounts {
				clear(recorder.Media)
				source, e := recorder.AddSource("", "test"), newEncoder(time.Duration(index)*5*time.Second, 4*time.Second)
				e.audioCount = audioCount
				writeFrames(e.generateFrames(source))
				testutil.Must(t, source.Close(true, startTime.Add(e.startsAt+e.duration)))
				testutil.Must(t, recorder.CheckOutput())
				expectTrackCount(t, recorder.Media["video"], 1+test.audioCounts[0]%2)
			}
			expectRenditions(t, recorder, test.expectedRenditions)
			if actual := countSilentFrames(recorder.Media[test.silentRendition]); test.silentRendition != "" && (actual != 188 || !strings.Contains(fmt.Sprint(recorder.Problems), "no sound")) {
				t.Errorf("expected 188 silent frames and a report, got %d and %q", actual, recorder.Problems)
			}
		})
	}
}

func TestAudioReplacesTheSilenceOfAReconnection(t *testing.T) {
	recorder := packagertest.NewRecorder()
	writeFrames(newEncoder(0, 3*time.Second).generateFrames(recorder.AddSource("", "first")))
	source := recorder.AddSource("", "second")
	arrivals := removeFrames(newEncoder(5*time.Second, 8*time.Second).generateFrames(source), packager.CodecAAC, 0, 0, 9*time.Second)
	for index := range arrivals {
		arrivals[index].ID = 7
	}
	writeFrames(arrivals)
	testutil.Must(t, source.Close(true, startTime.Add(13*time.Second)))
	expectRenditions(t, recorder, "video")
	expectTrackCount(t, recorder.Media["video"], 2)
	expectSampleCount(t, recorder.Media["video"], 2, 141+187)
}

func TestDeclaredAudioIsMultiplexedFromTheStart(t *testing.T) {
	recorder, e := packagertest.NewRecorder(), newEncoder(0, 8*time.Second)
	source := recorder.AddSource("", "test")
	e.declareTracks(source)
	writeFrames(removeFrames(e.generateFrames(source), packager.CodecAAC, 0, 0, 5500*time.Millisecond))
	testutil.Must(t, source.Close(true, startTime.Add(e.duration)))
	expectTrackCount(t, recorder.Media["video"], 2)
	expectSampleCount(t, recorder.Media["video"], 2, 117)
}

func TestNextBroadcastHasItsOwnAudioLayout(t *testing.T) {
	recorder, next := packagertest.NewRecorder(), newEncoder(time.Minute, 3*time.Second)
	first := recorder.AddSource("", "first")
	writeFrames(newEncoder(0, 3*time.Second).generateFrames(first))
	testutil.Must(t, first.Close(true, startTime.Add(3*time.Second)))
	clear(recorder.Media)
	recorder.IsEnded, next.audioCount = true, 0
	writeFrames(next.generateFrames(recorder.AddSource("", "second")))
	expectRenditions(t, recorder, "video")
	expectTrackCount(t, recorder.Media["video"], 1)
}

// publishWithGrant runs a publisher process whose encoder has audioCount tracks, and which gets grant after 4 s. It
// returns its records, and adds its heads to grant.
func publishWithGrant(t *testing.T, grant *sequencer.Grant, startsAt time.Duration, audioCount int) (drafts []sequencer.Draft) {
	timeline, e := sequencer.New("final", sequencer.Snapshot{}, startTime), newEncoder(startsAt, 10*time.Second)
	p := packager.New(timeline.NewInput())
	p.PartDuration, p.MaxSegmentSize, e.audioCount = 200*time.Millisecond, 64<<20, audioCount
	grant.Epoch = segment.Epoch{Counter: grant.Epoch.Counter + 1, Publisher: fmt.Sprint("publisher", grant.Epoch.Counter)}
	for _, next := range mergeArrivals(e.generateFrames(p.AddSource("", "test"))) {
		now := startTime.Add(next.at)
		testutil.Must(t, next.source.WriteFrame(next.Frame, now))
		if timeline.Tick(now); next.at >= startsAt+4*time.Second && timeline.NeedsEpoch(now) {
			p.ObserveGrant(*grant, now)
			drafts = append(drafts, timeline.Seal(*grant, now)...)
		}
	}
	for _, draft := range drafts {
		grant.Heads[draft.Record.Rendition] = draft.Record
	}
	return drafts
}

func TestNextPublisherKeepsTheTracksOfEachVariant(t *testing.T) {
	for _, audioCounts := range [][2]int{{1, 0}, {0, 1}, {1, 2}, {2, 1}, {2, 0}, {0, 0}, {1, 1}, {2, 2}} {
		grant := sequencer.Grant{Heads: map[string]segment.Record{}}
		publishWithGrant(t, &grant, 0, audioCounts[0])
		durations := map[string]time.Duration{}
		for _, draft := range publishWithGrant(t, &grant, time.Minute, audioCounts[1]) {
			if draft.Record.Kind != segment.KindMedia {
				continue
			}
			durations[draft.Record.Rendition] += draft.Record.Duration
			if actual, expected := bytes.Count(draft.Record.Init.Data, []byte("trak")), 1+audioCounts[0]%2; draft.Record.Rendition == "video" && actual != expected {
				t.Fatalf("audio counts %v: expected %d tracks in MSN %d, got %d", audioCounts, expected, draft.Record.MSN, actual)
			}
		}
		expected := 3500 * time.Millisecond
		if audioCounts[0] == audioCounts[1] {
			expected = 5500 * time.Millisecond // Nothing after the grant is discarded.
		}
		if durations["video"] < expected {
			t.Errorf("audio counts %v: expected %s of video, got %v", audioCounts, expected, durations)
		}
		if audioCounts[0] == 2 && durations["audio"] < expected {
			t.Errorf("audio counts %v: expected %s of default audio, got %v", audioCounts, expected, durations)
		}
	}
}

func TestNextPublisherAddsNoSilenceBesideAnAudioConnection(t *testing.T) {
	for _, label := range []string{"", "video"} {
		grant := sequencer.Grant{Epoch: segment.Epoch{Counter: 2}, Heads: map[string]segment.Record{}}
		for range 2 {
			recorder, video, audio := packagertest.NewRecorder(), newEncoder(0, 4*time.Second), newEncoder(0, 4*time.Second)
			video.audioCount, audio.videoCount = 0, 0
			writeFrames(video.generateFrames(recorder.AddSource(label, "video")), audio.generateFrames(recorder.AddSource("audio", "audio")))
			recorder.ObserveGrant(grant, startTime.Add(video.duration))
			expectRenditions(t, recorder, "audio video")
			for name, parts := range recorder.Media {
				grant.Heads[name] = segment.Record{Kind: segment.KindMedia, Init: parts[0].Init, Multivariant: recorder.Multivariant}
			}
		}
	}
}
