package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestTargetDurationIsConstantThroughABroadcast(t *testing.T) {
	f := newFixture(t)
	var targetDurations []int
	for index, duration := range []time.Duration{time.Second, 4 * time.Second} {
		testutil.Must(t, f.Append(Media{Run: f.StartRun(false, f.now), Rendition: "a", Duration: duration, IngestedAt: f.now}, f.now))
		drafts := f.Seal(f.offer, f.now)
		if len(drafts) != 1 {
			t.Fatalf("run %d: expected 1 record, got %d", index, len(drafts))
		}
		targetDurations = append(targetDurations, drafts[0].Record.TargetDuration)
	}
	var violation error
	if targetDurations[0] != targetDurations[1] {
		violation = fmt.Errorf("the target duration changed from %d to %d", targetDurations[0], targetDurations[1])
	}
	testutil.ExpectFailure(t, "K13", violation)
}
