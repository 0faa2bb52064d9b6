package sequencer

import (
	"testing"
	"time"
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
