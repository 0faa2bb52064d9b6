package sequencer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestGapsCoverTheRestOfAnInterruptedSegment(t *testing.T) {
	const segmentCount, shortNumber = 20, 5
	for _, test := range []struct {
		shortDuration time.Duration
		missedCount   int
	}{{800 * time.Millisecond, 10}, {200 * time.Millisecond, 10}} {
		f := newFixture(t)
		f.Describe(&segment.Multivariant{Entries: []segment.MultivariantEntry{{Tag: playlist.TagStreamInf, Rendition: "a"}, {Tag: playlist.TagStreamInf, Rendition: "b"}}})
		durations, recordCounts := map[string]time.Duration{}, map[string]int{}
		for number := range segmentCount {
			f.now = f.now.Add(time.Second)
			media := Media{Run: f.run, Rendition: "a", Start: time.Duration(number) * time.Second, Duration: time.Second, IngestedAt: f.now}
			testutil.Must(t, f.Append(media, f.now))
			if media.Rendition = "b"; number == shortNumber {
				media.Duration = test.shortDuration
			}
			if number <= shortNumber || number > shortNumber+test.missedCount {
				testutil.Must(t, f.Append(media, f.now))
			}
			for _, draft := range f.Seal(f.offer, f.now) {
				durations[draft.Record.Rendition] += draft.Record.Duration
				if recordCounts[draft.Record.Rendition]++; playlist.RoundToSeconds(draft.Record.Duration) > draft.Record.TargetDuration {
					t.Errorf("%+v: MSN %d exceeds the target duration", test, draft.Record.MSN)
				}
			}
		}
		if durations["b"] != segmentCount*time.Second || recordCounts["b"] != segmentCount {
			t.Errorf("%+v: expected %d records and seconds in both renditions, got %v and %v", test, segmentCount, recordCounts, durations)
		}
	}
}

func TestPaddingCoversTheRestOfAnInterruptedSegment(t *testing.T) {
	f, durations := newFixture(t), map[string]time.Duration{}
	f.Describe(&segment.Multivariant{Entries: []segment.MultivariantEntry{{Tag: playlist.TagStreamInf, Rendition: "a"}, {Tag: playlist.TagStreamInf, Rendition: "b"}}})
	for number, secondDuration := range []time.Duration{time.Second, time.Second, time.Second, 200 * time.Millisecond, 0, 0, time.Second} {
		if f.now = f.now.Add(time.Second); number == 6 {
			f.run = f.StartRun(false, f.now) // The encoder restarts before rendition b counts as stopped.
		}
		media := Media{Run: f.run, Rendition: "a", Start: time.Duration(number) * time.Second, Duration: time.Second, IngestedAt: f.now}
		testutil.Must(t, f.Append(media, f.now))
		if media.Rendition, media.Duration = "b", secondDuration; secondDuration > 0 {
			testutil.Must(t, f.Append(media, f.now))
		}
		for _, draft := range f.Seal(f.offer, f.now) {
			durations[draft.Record.Rendition] += draft.Record.Duration
		}
	}
	if durations["a"] != 7*time.Second || durations["b"] != 7*time.Second {
		t.Errorf("expected 7 s in both renditions, got %v", durations)
	}
}
