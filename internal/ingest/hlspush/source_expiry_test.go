package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestLongPauseOfTheEncoderKeepsEveryRendition(t *testing.T) {
	e := newFixture(t).startEncoder("", 0, "a", "b")
	e.run(6)
	e.now = e.now.Add(630 * time.Second)
	e.run(8)
	e.expect(formatBodies("", 0, 14), "a", "b")
	if len(e.problems) > 0 {
		t.Fatalf("expected no problem, got %q", e.problems)
	}
}

func TestEncoderAtTheRenditionLimitRestartsInANewDirectory(t *testing.T) {
	f := newFixture(t)
	for _, directory := range []string{"x", "y"} {
		var renditions []string
		for index := range MaxRenditionCount {
			renditions = append(renditions, fmt.Sprint(directory, "/v", index))
		}
		e := f.startEncoder("", 0, renditions...)
		for range 3 {
			e.runRound(func(rendition string, number int) {
				e.putBody(rendition, number)
				e.put(rendition+".m3u8", strings.ReplaceAll(e.formatPlaylist(rendition, number), directory+"/", ""))
			})
		}
	}
	f.expect("x/%0 x/%1 x/%2 | y/%0 y/%1 y/%2", "v0", "v31")
}
