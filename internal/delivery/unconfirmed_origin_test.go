package delivery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
)

func TestEdgeBelowAnEarlierReleaseIsolatesAnotherOnlyWhileItGetsNewSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, other, fault := newFixture(t), newColdFixture(t, "edge-2"), cache.Fault{IsCutOff: true}
		// Every origin has failed. A stream of long segments still counts as timely.
		status := cache.LiveStatus{IsOriginUnconfirmed: true, HasTimelyStream: true, NewSegmentAt: time.Now().Add(-1500 * time.Millisecond)}
		source, otherSource := f.useFaultySource(cache.LiveStatus{LacksOrigin: true, Fault: fault}), other.useFaultySource(status)
		f.handler.route.Calls.HTTP.Transport = calledEdge{other.handler}
		f.handler.route.StartFaultComparison()
		source.requireLocalFault(t, cache.Fault{})

		status.NewSegmentAt = time.Now()
		otherSource.status.Store(new(status))
		source.requireLocalFault(t, fault)

		status.HasTimelyStream = false
		otherSource.status.Store(new(status))
		source.requireLocalFault(t, cache.Fault{})
	})
}
