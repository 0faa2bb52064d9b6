package peer

import (
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
)

// catalogSource counts the announcements that are built from its catalog.
type catalogSource struct {
	Source
	catalog    Catalog
	buildCount atomic.Int64
}

func (*catalogSource) State() cache.State { return cache.StateServing }

func (s *catalogSource) BuildCatalog() Catalog {
	s.buildCount.Add(1)
	return s.catalog
}

func TestLargeCatalogIsAnnouncedOnlyAtHeartbeats(t *testing.T) {
	for streamCount, expected := range map[int]struct{ min, max int64 }{1: {60, 70}, 800: {8, 9}} {
		synctest.Test(t, func(t *testing.T) {
			source := &catalogSource{catalog: Catalog{}}
			for index := range streamCount {
				source.catalog[strconv.Itoa(index)] = map[string]Range{"720p": {}}
			}
			server := &Server{
				store: cache.NewStore(cache.Limits{}), source: source,
				refreshDue: make(chan struct{}, 1), watchers: map[*watcher]struct{}{{}: {}},
			}
			go server.runFeed(t.Context())
			for range 1000 {
				server.Refresh()
				time.Sleep(time.Millisecond)
			}
			if count := source.buildCount.Load(); count < expected.min || count > expected.max {
				t.Errorf("%d streams: %d announcements in 1 s, expected %d to %d", streamCount, count, expected.min, expected.max)
			}
			time.Sleep(time.Second) // runFeed must not be asleep when the test ends.
		})
	}
}

func TestSchedulingDelayNeedsTwoLateHeartbeatsAndExpires(t *testing.T) {
	var meter schedulingMeter
	now := time.Unix(0, 0)
	for index, step := range []struct{ interval, delay, expected time.Duration }{
		{time.Minute, time.Minute, 0},
		{time.Second, schedulingStep - 1, 0},
		{time.Second, 230 * time.Millisecond, 200 * time.Millisecond},
		{time.Second, -time.Millisecond, 200 * time.Millisecond},
		{schedulingWindow, 0, 0},
	} {
		now = now.Add(step.interval)
		if actual := meter.observe(now.Add(-step.delay), now); actual != step.expected {
			t.Errorf("step %d: delay %v, expected %v", index, actual, step.expected)
		}
	}
}
