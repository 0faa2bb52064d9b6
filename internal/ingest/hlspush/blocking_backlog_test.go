package hlspush

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// The encoder waits for each response, so only its first upload has waited in the listen backlog.
func TestTakeoverDoesNotReplayTheBacklogOfABlockingEncoder(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	first, second := newFixture(t), newFixture(t)
	own := first.startEncoder("x", 0, "a")
	own.run(5)
	second.now, second.published = first.now, first.published
	second.grantEpoch("standby")
	second.startEncoder("y", 0, "a").run(15)
	first.now = second.now.Add(20 * time.Millisecond)
	first.restartPublisher()
	upload := own.adapter.ObserveQueueDelay(own.adapter.BeginUpload(own.getSegmentPath("a", own.next), own.now), 14*time.Second)
	testutil.Must(t, own.complete(upload, own.formatBody("a", own.next)))
	testutil.Must(t, own.complete(own.adapter.BeginUpload("a.m3u8", own.now), own.formatPlaylist("a", own.next)))
	for own.next++; own.next < 22; {
		first.advance(2 * roundTrip)
		own.putRound()
	}
	own.run(2)
	_, continued, _ := strings.Cut(first.describe("a"), "ya14 | ")
	if !strings.HasSuffix(continued, "xa22 xa23") {
		t.Fatalf("expected a takeover that reaches segment 23, got %s", first.describe("a"))
	}
	if strings.Contains(continued, "xa17") || !strings.Contains(continued, "xa20") {
		t.Errorf("expected the segments from number 19 or 20 after the standby's, got %s", continued)
	}
}
