package upstream

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
)

func TestBacklogOfAnOversizedStreamDoesNotBlockTheBackfillOfAnother(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 20)
	f.followUntilListed(20)
	followedStream := f.upstream.streams[streamName]
	followed := followedStream.renditions[renditionName]
	f.runUntil(func() error {
		if !followedStream.isLoaded() || len(f.upstream.backfill.fetches) > 0 {
			return errors.New("the backfill is still running")
		}
		return nil
	})
	followed.missing, f.upstream.loading, f.upstream.decision.IsBacklogged = []uint64{0}, []*stream{followedStream}, true
	for _, test := range []struct {
		oversizedStream string
		expectedCount   int
	}{{"", 0}, {streamName, 0}, {"other", 1}} {
		f.upstream.decision.Fault = cache.Fault{OversizedStream: test.oversizedStream}
		f.upstream.planBackfill(t.Context(), time.Now())
		if err := compareValues("count of backfill fetches", len(f.upstream.backfill.fetches), test.expectedCount); err != nil {
			t.Errorf("oversized stream %q: %v", test.oversizedStream, err)
		}
	}
}
