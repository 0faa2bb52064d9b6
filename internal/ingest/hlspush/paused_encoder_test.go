package hlspush

import (
	"testing"
	"time"
)

func TestPausedEncoderThatResumesBesideItsReplacementKeepsItsSection(t *testing.T) {
	f := newFixture(t)
	first := f.startProtectedEncoder("x", 0)
	first.run(5)
	second := f.startProtectedEncoder("y", 0)
	second.run(5)
	f.expectMatchingResources()
	f.advance(500 * time.Millisecond)
	for range 5 {
		first.putRound() // Its next number is also the next of the second encoder.
	}
	previousCount := len(f.published["a"])
	for range 5 {
		for _, e := range []*encoder{second, first} {
			f.advance(500 * time.Millisecond)
			e.putRound()
		}
	}
	if addedCount := len(f.published["a"]) - previousCount; addedCount < 5 {
		t.Errorf("expected at least 5 records from 5 rounds of both encoders, got %d", addedCount)
	}
	f.expectMatchingResources()
	f.expectProblem("two encoders")
}
