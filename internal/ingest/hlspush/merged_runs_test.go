package hlspush

import (
	"strings"
	"testing"
	"time"
)

// Both processes list the same numbers, y 80 ms before x, so a restarted publisher has one history with the timestamps of y.
// y then ends with a short segment, whose playlist overtakes the one before and starts another history.
func TestSurvivorOfTwoRunsInOneHistoryIsPublished(t *testing.T) {
	f := newFixture(t)
	first := f.startEncoder("x", 1_000_000_000, "a")
	putBody := func(e *encoder, number int) {
		e.put(e.getSegmentPath("a", number), formatTimestamp(time.Duration(number-e.first)*time.Second)+e.formatBody("a", number))
	}
	putSegment := func(e *encoder, delay time.Duration) {
		f.advance(delay)
		putBody(e, e.next)
		e.putPlaylist("a", e.next)
		e.next++
	}
	for range 6 {
		putSegment(first, time.Second)
	}
	second := f.startEncoder("y", first.next, "a")
	for round := range 9 {
		if round == 5 {
			f.restartPublisher()
		}
		putSegment(second, 920*time.Millisecond)
		putSegment(first, 80*time.Millisecond)
	}
	f.advance(820 * time.Millisecond)
	putBody(second, second.next)
	text := second.formatPlaylist("a", second.next+1)
	index := strings.LastIndex(text, "1.000000")
	f.put("a.m3u8", text[:index]+"0.200000"+text[index+len("1.000000"):]+"#EXT-X-ENDLIST\n")
	second.putPlaylist("a", second.next)
	putBody(second, second.next+1)
	putSegment(first, 180*time.Millisecond)
	for range 10 {
		putSegment(first, time.Second)
	}
	f.advance(time.Second)

	records := f.published["a"]
	for index, sealed := range records[len(records)-7:] {
		if expected := first.formatBody("a", first.next-7+index); !strings.HasSuffix(string(sealed.Body), expected) {
			t.Fatalf("expected %s, got %q and the problems %q", expected, sealed.Body, f.problems)
		}
	}
}
