package upstream

import (
	"io"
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
		"caught up before timeout":  {{0, 3, 7, false}, {time.Second, 6, 8, false}, {time.Second, 7, 8, true}},
		"stale after timeout":       {{0, 3, 7, false}, {liveEdgeTimeout, 3, 7, false}, {time.Minute, 6, 7, false}, {time.Minute, 7, 7, true}},
		"always one segment behind": {{0, 3, 4, false}, {time.Second, 4, 5, true}},
		"fallback fails":            {{0, 3, 7, false}, {liveEdgeTimeout, 3, 7, false}, {time.Minute, 3, 0, true}},
	} {
		t.Run(name, func(t *testing.T) {
			u, followedStream := newColdStream(t, staleMSN)
			addWatch := func(name string, last uint64) {
				catalog := peer.Catalog{streamName: {renditionName: {First: 1, Last: last, Newest: last}}}
				u.links[name] = &link{state: peer.LinkState{Announcement: peer.Announcement{Streams: catalog}}}
				u.decision.Healthy = append(u.decision.Healthy, name)
			}
			for _, current := range steps {
				(&fakeOrigin{t: t, store: u.options.Store}).insertRecords(segment.KindMedia, 1, current.headMSN)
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

func TestColdRenditionWaitsForTheFallback(t *testing.T) {
	catalog := peer.Catalog{streamName: {renditionName: {First: 1, Last: 3, Newest: 3}}}
	newState := func(isReady bool, streams peer.Catalog) peer.LinkState {
		return peer.LinkState{Conn: &peer.Conn{}, Announcement: peer.Announcement{Ready: isReady, Streams: streams}}
	}
	for name, testCase := range map[string]struct {
		fallback                      peer.LinkState
		isParentReady, isListedAtOnce bool
	}{
		"fallback connects":               {},
		"fallback loads":                  {fallback: newState(true, peer.Catalog{streamName: {}})},
		"fallback has the head":           {fallback: newState(true, catalog), isListedAtOnce: true},
		"fallback is unready":             {fallback: newState(false, nil), isListedAtOnce: true},
		"fallback has failed":             {fallback: peer.LinkState{Err: io.EOF}, isListedAtOnce: true},
		"parent is ready":                 {isParentReady: true},
		"fallback has heard of a segment": {isParentReady: true, fallback: newState(true, peer.Catalog{streamName: {renditionName: {First: 1, Last: 3, Newest: 4}}})},
		"fallback has a part":             {isParentReady: true, fallback: newState(true, peer.Catalog{streamName: {renditionName: {First: 1, Last: 3, Newest: 3, PartCount: 1, NewestPartCount: 1}}})},
	} {
		t.Run(name, func(t *testing.T) {
			u, followedStream := newColdStream(t, 3)
			u.decision = failover.Decision{Parent: "parent", Healthy: []string{"parent"}}
			if testCase.fallback.Conn != nil {
				u.decision.Healthy = append(u.decision.Healthy, "fallback")
			}
			now := time.Unix(1, 0)
			u.links["parent"], u.links["fallback"] = &link{state: newState(testCase.isParentReady, catalog)}, &link{state: testCase.fallback, openedAt: now}
			u.planStream(t.Context(), followedStream, now)
			testutil.Must(t, compareValues("result of isListed", followedStream.isListed(), testCase.isListedAtOnce))
			u.planStream(t.Context(), followedStream, now.Add(liveEdgeTimeout))
			testutil.Must(t, compareValues("result of isListed after liveEdgeTimeout", followedStream.isListed(), true))
		})
	}
}

// newColdStream returns an unlisted stream that holds the MSNs 1 to startMSN and has a running fetch of the next one.
func newColdStream(t *testing.T, startMSN uint64) (*Upstream, *stream) {
	store, key := cache.NewStore(testLimits), failover.Key{Stream: streamName, Rendition: renditionName}
	(&fakeOrigin{t: t, store: store}).insertRecords(segment.KindMedia, 1, startMSN)
	u := &Upstream{
		options: Options{Store: store}, links: map[string]*link{},
		fetches: map[failover.Key][]*fetch{key: {{Span: peer.Span{MSN: startMSN + 1, Count: 1}}}},
	}
	return u, &stream{renditions: map[string]*rendition{renditionName: {key: key, startMSN: &startMSN}}}
}
