package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// formatBodies returns the expected bodies of label from the number first up to, but not including, end.
func formatBodies(label string, first, end int) string {
	var bodies []string
	for number := first; number < end; number++ {
		bodies = append(bodies, fmt.Sprintf("%s%%%d", label, number))
	}
	return strings.Join(bodies, " ")
}

// runDelayedRounds uploads one round, and 1 s later the delayedCount rounds that precede it.
func (e *encoder) runDelayedRounds(delayedCount int, isPlaylistFirst bool) {
	first := e.next
	e.advance(time.Duration(delayedCount) * time.Second)
	e.next += delayedCount
	e.run(1)
	e.advance(time.Second)
	for number := first; number < first+delayedCount; number++ {
		for _, rendition := range e.renditions {
			if isPlaylistFirst {
				e.putPlaylist(rendition, number)
				e.putBody(rendition, number)
			} else {
				e.putBoth(rendition, number)
			}
		}
	}
}

func TestDelayedUploadsAreNotARestart(t *testing.T) {
	for _, initialCount := range []int{1, 3, 10} {
		for delayedCount := 2; delayedCount <= 8; delayedCount++ {
			for _, isPlaylistFirst := range []bool{false, true} {
				t.Run(fmt.Sprintf("initial=%d,delayed=%d,playlistFirst=%t", initialCount, delayedCount, isPlaylistFirst), func(t *testing.T) {
					f := newFixture(t)
					e := f.startEncoder("x", 0, "a", "b")
					e.run(initialCount)
					e.runDelayedRounds(delayedCount, isPlaylistFirst)
					e.run(3)
					expected := formatBodies("x", 0, initialCount) + " | " + formatBodies("x", initialCount+delayedCount, e.next)
					f.expect(expected, "a", "b")
					f.expectProblem("did not arrive")

					// The next process reuses all names, including those of the unused bodies.
					f.startEncoder("y", 0, "a", "b").run(e.next)
					f.expect(expected+" | "+formatBodies("y", 0, e.next), "a", "b")
				})
			}
		}
	}
}

func TestRestartAtTheNumberOfALostUploadIsDetected(t *testing.T) {
	f := newFixture(t)
	before := f.startEncoder("x", 0, "a")
	before.run(6)
	before.runRound(before.putPlaylist)
	before.run(2)
	f.startEncoder("y", 6, "a").run(3)
	f.expect(formatBodies("x", 0, 6)+" | xa7 xa8 | ya6 ya7 ya8", "a")
}
