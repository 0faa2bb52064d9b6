package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRepeatedMediaDoesNotMoveTheDatesAhead(t *testing.T) {
	const ms = time.Millisecond
	// The key is the time by which the writer's dates end after the standby's start, and the value the error of the first date.
	for overlap, expected := range map[time.Duration]time.Duration{50 * ms: 50 * ms, 250 * ms: 0, 1200 * ms: 201 * ms} {
		f := newFixture(t)
		f.run.JoinParts = joinBodies
		f.appendParts(0, 1, 2, 3, 4)
		f.offerTakeover(0)
		startDate, head := f.now.Add(-minJoinedDuration), f.offer.Heads["a"]
		head.ProgramDateTime = startDate.Add(overlap - head.Duration)
		f.offer.Heads["a"] = head
		if actual := f.Seal(f.offer, f.now)[0].Record.ProgramDateTime.Sub(startDate); actual != expected {
			t.Errorf("overlap of %v: expected a date error of %v, got %v", overlap, expected, actual)
		}
	}
}

func TestTakeoverOmitsNothingWhateverTheDatesOfTheStandby(t *testing.T) {
	for _, clockOffset := range []time.Duration{-time.Hour, -1500 * time.Millisecond, -time.Second, 0} {
		f := newFixture(t)
		startDate := f.now
		for index := range 5 {
			f.now = f.now.Add(time.Second)
			start := time.Duration(index) * time.Second
			media := Media{Run: f.run, Rendition: "a", Start: start, Duration: time.Second, Body: fmt.Append(nil, "a", index), IngestedAt: f.now}
			media.ProgramDateTime = startDate.Add(start + clockOffset)
			testutil.Must(t, f.Append(media, f.now))
		}
		f.offerTakeover(2 * time.Second)
		head := f.offer.Heads["a"]
		head.ProgramDateTime = startDate.Add(2 * time.Second)
		f.offer.Heads["a"] = head
		if actual := string(f.Seal(f.offer, f.now)[0].Body); actual != "a3" {
			t.Errorf("clock offset %v: expected a3 after the writer's a2, got %s", clockOffset, actual)
		}
	}
}
