package hlspush

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// Both processes take their numbers from the clock. The old one gets SIGTERM 75 ms after its segment 107, and lists a short segment 108.
func TestSuccessorOfAnOverlappingEncoderKeepsItsSection(t *testing.T) {
	f := newFixture(t)
	startTime := f.now
	first := f.startSectionEncoder("x", 100, "a")
	first.startTime = startTime
	first.run(7)
	f.advance(525 * time.Millisecond)
	second := f.startSectionEncoder("y", 107, "a")
	second.startTime = f.now.Add(-time.Second)
	second.putRound()
	f.advance(475 * time.Millisecond)
	first.putRound()
	f.advance(75 * time.Millisecond)
	first.putBody("a", 108)
	head, tail, _ := strings.Cut(first.formatPlaylist("a", 108), "a_107.ts\n#EXTINF:1.000000")
	f.put("a.m3u8", head+"a_107.ts\n#EXTINF:0.075000"+tail+"#EXT-X-ENDLIST\n")
	f.advance(450 * time.Millisecond)
	second.putRound()
	second.run(12)

	if actual := f.describe("a"); !strings.HasPrefix(actual, "xa100 xa101 xa102 xa103 xa104 xa105 xa106 ") {
		t.Fatalf("expected segments 100 to 106 of the first encoder, got %s", actual)
	}
	testutil.Must(t, f.findWrongSection())
}
