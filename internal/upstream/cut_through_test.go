package upstream

import (
	"errors"
	"testing"

	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// newInterruptedFixture returns a node whose parent has forwarded half of MSN 11, and receives no more of it.
func newInterruptedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.upstream.newSettings.CutThrough = true
	f.insertMedia(1, 10)
	arrival := f.origins[0].arrivals.Open(streamName, renditionName)
	f.followUntilListed(10)
	f.runUntil(func() error { return compareValues("stored count", f.store.StoredCount(), 10) })
	interrupted, err := segment.Seal(segment.Record{Stream: streamName, Rendition: renditionName, MSN: 11, Kind: segment.KindMedia}, make([]byte, 4000))
	testutil.Must(t, err)
	arrival.Publish(11, interrupted.Frame()[:2000])
	f.runUntil(func() error { return compareValues("fetch count", f.fetches.count.Load(), 11) })
	return f
}

func TestStalledForwardedBodyDoesNotCountAsArriving(t *testing.T) {
	f := newInterruptedFixture(t)
	f.runUntil(func() error {
		head := f.upstream.collectHeads()[failover.Key{Stream: streamName, Rendition: renditionName}]
		return errors.Join(compareValues("IsReceiving", head.IsReceiving, false), compareValues("IsBacklogged", f.upstream.decision.IsBacklogged, false))
	})
}

func TestWithdrawnFrameDoesNotMarkTheParentCorrupt(t *testing.T) {
	f := newInterruptedFixture(t)
	f.insertMedia(11, 11)
	f.followUntilListed(11)
	if reason, _ := f.upstream.LastFailover(); reason == failover.ReasonCorrupt {
		t.Errorf("the node left its parent with reason %s", reason)
	}
}
