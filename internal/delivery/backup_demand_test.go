package delivery

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// countingSource counts the calls of Follow.
type countingSource struct {
	*fakeSource
	followCount atomic.Int64
}

func (s *countingSource) Follow(stream string) bool {
	s.followCount.Add(1)
	return s.fakeSource.Follow(stream)
}

func TestPlayingSessionKeepsItsBackupFollowingTheStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, backup := newFixture(t), newColdFixture(t, "edge-2")
		source := &countingSource{fakeSource: backup.source}
		backup.handler.catalog.Source, f.handler.route.Calls.HTTP.Transport = source, calledEdge{backup.handler}
		f.now = time.Now()
		f.reportOtherEdges(loadWithRoom)
		target := f.join("") + "low/index.m3u8"
		for _, step := range []struct {
			reloadCount       int
			expectedCallCount int64
		}{{1, 0}, {1, 1}, {25, 1}, {20, 2}} {
			for range step.reloadCount {
				time.Sleep(time.Second)
				f.now = time.Now()
				f.get(target, 200)
			}
			if synctest.Wait(); source.followCount.Load() != step.expectedCallCount {
				t.Fatalf("step %+v: the backup got %d calls", step, source.followCount.Load())
			}
		}
	})
}
