package sequencer

import (
	"testing"
	"time"
)

func TestBroadcastIsOverOnlyAfterTheGracePeriod(t *testing.T) {
	f := newFixture(t)
	f.EndGracePeriod = 10 * time.Second
	input := f.NewInput()
	for _, hasEnded := range []bool{false, true, false} {
		input.SetEncoderEnded(hasEnded, f.now)
		for _, elapsed := range []time.Duration{0, 9 * time.Second, time.Hour} {
			if actual, expected := input.IsBroadcastOver(f.now.Add(elapsed)), hasEnded && elapsed == time.Hour; actual != expected {
				t.Errorf("hasEnded %v, elapsed %s: expected %v, got %v", hasEnded, elapsed, expected, actual)
			}
		}
	}
}
