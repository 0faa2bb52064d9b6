package hlspush

import (
	"testing"
	"time"
)

// A publisher that lacks CPU time reads the uploads of an encoder's first segments seconds apart.
func TestDelayedFirstSegmentOfAVariantStartsNoRun(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 4 * time.Second, 9 * time.Second} {
		f := newFixture(t)
		e := f.startEncoder("x", 0, "a", "b")
		f.put("master.m3u8", e.formatMultivariant())
		e.putBoth("a", 0)
		f.advance(delay)
		e.putBoth("b", 0)
		f.advance(3 * time.Second)
		for number := 1; number < 20; number++ {
			e.putBoth("a", number)
			e.putBoth("b", number)
			f.advance(time.Second)
		}
		early, late := f.findPublished("a", "xa19"), f.findPublished("b", "xb19")
		if early.MSN != late.MSN || early.DiscontinuitySequence != late.DiscontinuitySequence {
			t.Errorf("delay=%s: expected one MSN and discontinuity sequence for segment 19, got MSNs %d and %d of %s and %s", delay, early.MSN, late.MSN, f.describe("a"), f.describe("b"))
		}
	}
}

func TestSuccessorOfAnEncoderThatDiedInItsFirstRoundStartsARun(t *testing.T) {
	f := newFixture(t)
	dead := f.startEncoder("x", 0, "a", "b")
	f.put("master.m3u8", dead.formatMultivariant())
	dead.putBoth("a", 0)
	f.advance(5 * time.Second)
	e := f.startEncoder("y", 0, "a", "b")
	f.put("master.m3u8", e.formatMultivariant())
	for number := range 9 {
		e.putBoth("b", number)
		f.advance(400 * time.Millisecond)
		e.putBoth("a", number)
		f.advance(600 * time.Millisecond)
	}
	for _, number := range []string{"0", "1", "8"} {
		if f.findPublished("a", "ya"+number).MSN != f.findPublished("b", "yb"+number).MSN {
			t.Fatalf("expected one MSN for segment %s, got %s and %s", number, f.describe("a"), f.describe("b"))
		}
	}
}
