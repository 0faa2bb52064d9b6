package upstream

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// The rendition starts at the head of a stale watch. The node has no parent, so planStream starts no fetch.
func TestColdRenditionIsNotListedBehindAWatch(t *testing.T) {
	const staleMSN = 3
	type step struct {
		age time.Duration
		// fallbackMSN is the head of the other watch, or 0 if that watch has failed.
		headMSN, fallbackMSN uint64
		isListed             bool
	}
	for name, steps := range map[string][]step{
		"equal heads":               {{0, 3, 3, true}},
		"caught up before timeout":  {{0, 3, 7, false}, {time.Second, 7, 8, false}, {time.Second, 8, 8, true}},
		"stale after timeout":       {{0, 3, 7, false}, {liveEdgeTimeout, 3, 7, false}, {time.Minute, 6, 7, false}, {time.Minute, 7, 7, true}},
		"always one segment behind": {{0, 3, 4, false}, {liveEdgeTimeout, 5, 6, false}, {liveEdgeTimeout + time.Second, 6, 7, true}},
		"fallback fails":            {{0, 3, 7, false}, {liveEdgeTimeout, 3, 7, false}, {time.Minute, 3, 0, true}},
	} {
		t.Run(name, func(t *testing.T) {
			store, startMSN := cache.NewStore(testLimits), uint64(staleMSN)
			u := &Upstream{options: Options{Store: store}, links: map[string]*link{}}
			addWatch := func(name string, last uint64) {
				catalog := peer.Catalog{streamName: {renditionName: {First: 1, Last: last, Newest: last}}}
				u.links[name] = &link{state: peer.LinkState{Announcement: peer.Announcement{Streams: catalog}}}
				u.decision.Healthy = append(u.decision.Healthy, name)
			}
			followed := &rendition{key: failover.Key{Stream: streamName, Rendition: renditionName}, startMSN: &startMSN}
			followedStream := &stream{renditions: map[string]*rendition{renditionName: followed}}
			for _, current := range steps {
				(&fakeOrigin{t: t, store: store}).insertRecords(segment.KindMedia, 1, current.headMSN)
				u.decision.Healthy = nil
				if addWatch("stale", staleMSN); current.fallbackMSN > 0 {
					addWatch("fallback", current.fallbackMSN)
				}
				u.planStream(t.Context(), followedStream, time.Unix(1, 0).Add(current.age))
				t.Logf("step %+v", current)
				testutil.Must(t, compareValues("result of isListed", followedStream.isListed(), current.isListed))
			}
		})
	}
}
