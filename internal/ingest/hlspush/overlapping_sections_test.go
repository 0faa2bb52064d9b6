package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// findWrongSection returns an error for the last segment of rendition a that has the section of another process, or nil.
func (f *fixture) findWrongSection() (violation error) {
	for _, sealed := range f.published["a"] {
		if len(sealed.Body) > 0 && sealed.Init.Data[0] != sealed.Body[0] {
			violation = fmt.Errorf("segment %s has the section %s: %s", sealed.Body, sealed.Init.Data, f.describe("a"))
		}
	}
	return violation
}

// startClockEncoders runs x from number 100 to 104. y then starts, and lists its segment 105 delay after x's 104.
func (f *fixture) startClockEncoders(delay time.Duration) (first, second *encoder) {
	first = f.startSectionEncoder("x", 100, "a")
	first.startTime = f.now
	first.run(5)
	f.advance(delay)
	second = f.startSectionEncoder("y", 105, "a")
	second.startTime = f.now.Add(-time.Second)
	second.putRound()
	return first, second
}

// The segment 105 of x, which is due at 6 s, arrives at 6.87 s. y lists its 105 at 6.27 s, and stops at 7.34 s.
func TestDelayedUploadDuringAnOverlapKeepsTheSurvivorsSection(t *testing.T) {
	f := newFixture(t)
	first, second := f.startClockEncoders(1270 * time.Millisecond)
	f.advance(600 * time.Millisecond)
	first.putRound()
	f.advance(130 * time.Millisecond)
	first.putRound()
	f.advance(270 * time.Millisecond)
	second.putRound()
	f.advance(70 * time.Millisecond)
	second.putBody("a", 107)
	head, tail, _ := strings.Cut(second.formatPlaylist("a", 107), "a_106.ts\n#EXTINF:1.000000")
	f.put("a.m3u8", head+"a_106.ts\n#EXTINF:0.070000"+tail+"#EXT-X-ENDLIST\n")
	f.advance(660 * time.Millisecond)
	first.putRound()
	first.run(10)
	f.advance(time.Second)

	testutil.Must(t, f.findWrongSection())
	if actual := f.describe("a"); !strings.HasSuffix(actual, "xa115 xa116 xa117") {
		t.Errorf("expected the first encoder to continue, got %s", actual)
	}
}

// y lists its only segment at 5.7 s, and repeats that playlist with EXT-X-ENDLIST at 6.6 s.
func TestStoppedSecondEncoderLeavesNoSection(t *testing.T) {
	f := newFixture(t)
	first, second := f.startClockEncoders(700 * time.Millisecond)
	f.advance(300 * time.Millisecond)
	first.putRound()
	f.advance(600 * time.Millisecond)
	second.putEndList()
	f.advance(400 * time.Millisecond)
	first.putRound()
	first.run(10)

	if actual := f.describe("a"); !strings.HasPrefix(actual, "xa100 xa101 xa102 xa103 xa104 ") || !strings.HasSuffix(actual, "xa114 xa115 xa116") {
		t.Fatalf("expected the first encoder's segments before and after the overlap, got %s", actual)
	}
	testutil.Must(t, f.findWrongSection())
}

// Both processes list three segments, and y lists each number 780 ms before x. x stops with a short segment 106, 40 ms before y lists it.
func TestSuccessorKeepsItsSectionIfTheLastPlaylistStartsAtItsFirstNumber(t *testing.T) {
	f := newFixture(t)
	formatPlaylist := func(e *encoder) string {
		window := *e
		window.first = max(e.first, e.next-2)
		return window.formatPlaylist("a", e.next)
	}
	putSegment := func(e *encoder, delay time.Duration) {
		f.advance(delay)
		e.putBody("a", e.next)
		f.put("a.m3u8", formatPlaylist(e))
		e.next++
	}
	first := f.startSectionEncoder("x", 100, "a")
	f.put("master.m3u8", first.formatMultivariant())
	for range 4 {
		putSegment(first, time.Second)
	}
	f.advance(217 * time.Millisecond)
	second := f.startSectionEncoder("y", 104, "a")
	putSegment(second, 3*time.Millisecond)
	putSegment(first, 780*time.Millisecond)
	putSegment(second, 220*time.Millisecond)
	putSegment(first, 780*time.Millisecond)
	f.advance(180 * time.Millisecond)
	first.putBody("a", 106)
	f.put("a.m3u8", strings.Replace(formatPlaylist(first), "1.000000,\na_106", "0.180000,\na_106", 1)+"#EXT-X-ENDLIST\n")
	putSegment(second, 40*time.Millisecond)
	for range 10 {
		putSegment(second, time.Second)
	}
	f.advance(time.Second)

	if actual := f.describe("a"); !strings.HasPrefix(actual, "xa100 xa101 xa102 xa103 ") {
		t.Fatalf("expected the first encoder's segments, got %s", actual)
	}
	testutil.Must(t, f.findWrongSection())
	f.expectProblem(conflictAdvice) // Nothing tells which process has ended. TestOverlapAtOneNumberIsDecidedByTimestamps has timestamps.
}
