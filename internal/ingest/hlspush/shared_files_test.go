package hlspush

import (
	"testing"
)

func TestSegmentThatTwoPlaylistsListReachesBoth(t *testing.T) {
	e := newFixture(t).startEncoder("", 0, "a")
	for range 4 {
		e.runRound(func(rendition string, number int) {
			e.putBody(rendition, number)
			e.put("archive.m3u8", e.formatPlaylist(rendition, number))
			e.putPlaylist(rendition, number)
		})
	}
	e.expect("a0 a1 a2 a3", "a")
}
