package hlspush

import (
	"testing"
	"time"
)

func TestRestartAfterALongRunKeepsItsFirstListedWindow(t *testing.T) {
	f := newFixture(t)
	f.tickInterval = 250 * time.Millisecond
	first, second := f.startEncoder("x", 0, "a"), f.startEncoder("y", 0, "a")
	first.run(maxHistoryCount + 20)
	first.putEndList()
	for range 5 {
		second.runRound(second.putBody)
	}
	second.run(6)
	f.expect(formatBodies("x", 0, first.next)+" | "+formatBodies("y", 1, second.next), "a")
}
