package sequencer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

func TestTakeoverRepeatsNoUploadThatTheStandbyHadYetToRead(t *testing.T) {
	f := newFixture(t)
	f.supplyInRealTime(0, 4, time.Second, "a")
	// The writer has published the segments 5 and 6, which are still in this publisher's sockets.
	f.now = f.now.Add(2 * time.Second)
	f.offerTakeover(0)
	f.offer.SilentSince = f.now
	for index := 5; index <= 6; index++ {
		if drafts := f.Seal(f.offer, f.now); len(drafts) > 0 {
			t.Fatalf("expected no segment before a7, got %s", drafts[0].Body)
		}
		f.now = f.now.Add(5*time.Millisecond - time.Second)
		f.supplyInRealTime(index, index, time.Second, "a")
	}
	f.supplyInRealTime(7, 7, time.Second, "a")
	f.expectFirstBody("a7", "it precedes the takeover")
}

// Whether its input had a hole or its encoder stays late, the viewers could only wait for what follows the writer's last segment.
func TestTakeoverOmitsNothingOfAStandbyThatResumesInRealTime(t *testing.T) {
	f := newFixture(t)
	f.supplyInRealTime(0, 4, time.Second, "a")
	f.now = f.now.Add(2 * time.Second)
	f.offerTakeover(0)
	f.offer.SilentSince = f.now
	f.expectSealed("", "")
	f.supplyInRealTime(5, 5, time.Second, "a")
	f.now = f.now.Add(maxBurstPause)
	f.expectFirstBody("a5", "")
}

func TestTakeoverOmitsNothingOfAWriterThatWasLateThroughoutTheBacklog(t *testing.T) {
	const lateness = 1200 * time.Millisecond
	f := newFixture(t)
	startedAt := f.now
	f.supplyInRealTime(0, 4, time.Second, "a")
	// The writer has published the segments 0 and 1, as MSN 8 and 9.
	f.offer.SilentSince = startedAt.Add(2*time.Second + lateness)
	f.offerTakeover(f.now.Sub(f.offer.SilentSince))
	head := f.offer.Heads["a"]
	head.Rendition = "a"
	f.offer.Heads["a"] = head
	f.offer.Arrivals = map[string][]replication.Arrival{"a": {
		{MSN: 7, Duration: time.Second, IngestedAt: startedAt}, {MSN: 8, Duration: time.Second, IngestedAt: startedAt.Add(time.Second + lateness)},
	}}
	f.expectFirstBody("a2", "")
}
