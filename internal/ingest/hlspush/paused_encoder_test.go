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
	for range 5 {
		for _, e := range []*encoder{second, first} {
			f.advance(500 * time.Millisecond)
			e.putRound()
		}
	}
	f.expectMatchingResources()
	f.expectProblem(conflictAdvice)
}
