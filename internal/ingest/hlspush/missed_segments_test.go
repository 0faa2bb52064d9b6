package hlspush

import (
	"testing"
	"time"
)

func TestRestartedPublisherNamesTheSegmentsThatItLacks(t *testing.T) {
	e := newFixture(t).startEncoder("", 0, "a")
	e.run(6)
	e.putBody("a", 6)
	e.next, e.now = 12, e.now.Add(6*time.Second)
	e.restoreSnapshot(e.savedSnapshot)
	e.run(2)
	e.expect("a0 a1 a2 a3 a4 a5 | a12 a13", "a")
	e.expectProblem("segments 6 to 11 of a.m3u8, up to a_11.ts, were not published")
}
