package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestTakeoverRepeatsNoUploadThatTheStandbyHadYetToRead(t *testing.T) {
	f := newFixture(t)
	f.supplyInRealTime(0, 4, time.Second, "a")
	// The writer has published the segments 5 and 6, which are still in this publisher's sockets.
	f.now = f.now.Add(2 * time.Second)
	f.offerTakeover(0)
	f.offer.SilentSince = f.now
	drafts := f.Seal(f.offer, f.now)
	f.supplyInRealTime(5, 7, time.Second, "a")
	if drafts = append(drafts, f.Seal(f.offer, f.now)...); len(drafts) == 0 {
		t.Fatal("expected a segment after the takeover, got none")
	}
	var violation error
	if first := string(drafts[0].Body); first == "a5" {
		violation = fmt.Errorf("the takeover starts at %s, and repeats two segments", first)
	} else if first != "a6" && first != "a7" {
		t.Fatalf("expected a start at a6 or a7, got %s", first)
	}
	testutil.ExpectFailure(t, "N248", violation)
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
	drafts := f.Seal(f.offer, f.now)
	if len(drafts) == 0 {
		t.Fatal("expected a segment after the takeover, got none")
	}
	var violation error
	if first := string(drafts[0].Body); first == "a3" {
		violation = fmt.Errorf("the takeover starts at %s, and omits a2", first)
	} else if first != "a2" {
		t.Fatalf("expected a start at a2, got %s", first)
	}
	testutil.ExpectFailure(t, "N248", violation)
}
