package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestTakeoverDoesNotRepeatTheFirstSegmentsOfAPull(t *testing.T) {
	f := newFixture(t)
	f.run = f.StartRun(true, f.now)
	for index := range 3 {
		media := Media{Run: f.run, Rendition: "a", Start: time.Duration(index) * time.Second, Duration: time.Second, Body: fmt.Append(nil, index), IngestedAt: f.now}
		testutil.Must(t, f.Append(media, f.now))
	}
	f.offerTakeover(200 * time.Millisecond) // The writer has published segment 2.
	drafts := f.Seal(f.offer, f.now)
	if len(drafts) == 0 || string(drafts[len(drafts)-1].Body) != "2" || len(f.TakeProblems()) > 0 {
		t.Fatalf("expected segment 2 last and no problem, got %v", drafts)
	}
	if len(drafts) > 1 {
		t.Errorf("%d segments were sealed, expected only segment 2", len(drafts))
	}
}
