package sequencer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
)

// The first run supplies 60 s and a date range at once. Only an end lets the dates of the second go back to the clock.
func TestOnlyANewBroadcastReturnsToTheClockAfterMediaFasterThanRealTime(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		f := newFixture(t)
		appendSegment := func(start time.Duration, ranges ...TimedDateRange) Draft {
			testutil.Must(t, f.Append(Media{Run: f.run, Rendition: "a", Start: start, Duration: time.Second, IngestedAt: f.now, TimedDateRanges: ranges}, f.now))
			drafts := f.Seal(f.offer, f.now)
			if len(drafts) != 1 {
				t.Fatalf("hasEnded %t: expected 1 draft for the segment at %s, got %d", hasEnded, start, len(drafts))
			}
			return drafts[0]
		}
		for index := range 59 {
			appendSegment(time.Duration(index) * time.Second)
		}
		attributes, err := playlist.ParseAttributes(`ID="break",DURATION=30`)
		testutil.Must(t, err)
		last := appendSegment(59*time.Second, TimedDateRange{Start: 59 * time.Second, Attributes: attributes})
		expectedDate, expectedRangeCount := getEndDate(&last.Record), 1
		if f.now = f.now.Add(time.Second); hasEnded {
			f.RequestEnd(f.now)
			f.Seal(f.offer, f.now)
			expectedDate, expectedRangeCount = f.now.Add(9*time.Second), 0
		}
		f.now = f.now.Add(10 * time.Second)
		f.run = f.StartRun(false, f.now)
		if first := appendSegment(0).Record; !first.ProgramDateTime.Equal(expectedDate) || len(first.OpenDateRanges) != expectedRangeCount {
			t.Errorf("hasEnded %t: expected the date %s and %d open date ranges, got %s and %q", hasEnded, expectedDate, expectedRangeCount, first.ProgramDateTime, first.OpenDateRanges)
		}
	}
}
