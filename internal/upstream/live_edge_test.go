package upstream

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRestartedRelayWithoutItsUsualWatchesWaitsForNews(t *testing.T) {
	u, followedStream := newColdStream(t, 3)
	u.startedAt, u.decision.Healthy = time.Unix(1, 0), []string{"third"}
	u.settings = Settings{Depth: 2, Parents: []Parent{{Name: "first"}, {Name: "second"}, {Name: "third"}}}
	checkListing := func(offeredMSN uint64, isListed bool) error {
		catalog := peer.Catalog{streamName: {renditionName: {First: 1, Last: offeredMSN, Newest: offeredMSN}}}
		u.links["third"] = &link{state: peer.LinkState{Conn: &peer.Conn{}, Announcement: peer.Announcement{Ready: true, Streams: catalog}}}
		u.planStream(t.Context(), followedStream, u.startedAt.Add(time.Second))
		return compareValues("result of isListed", followedStream.isListed(), isListed)
	}
	testutil.Must(t, errors.Join(checkListing(3, false), checkListing(5, false), checkListing(5, false)))
	(&fakeOrigin{t: t, store: u.options.Store}).insertRecords(segment.KindMedia, 4, 5)
	testutil.Must(t, checkListing(5, true))
}

func TestLiveEdgeIsKnownOnlyAfterAParentHasAnswered(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 10)
	f.followUntilListed(10)
	since := time.Now()
	if _, answered := f.upstream.FindLiveEdge(streamName, renditionName, since); answered == nil {
		t.Fatal("FindLiveEdge returned a result before any ping")
	}
	f.runUntil(func() error {
		liveEdge, _ := f.upstream.FindLiveEdge(streamName, renditionName, since)
		return compareValues("MSN of the live edge", liveEdge.MSN, 10)
	})
}
