package upstream

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestEndedRenditionIsWithheldUntilEveryOfferedHeadIsHeld(t *testing.T) {
	u, followedStream := newColdStream(t, 3)
	store := u.options.Store
	origin := &fakeOrigin{t: t, store: store}
	origin.insertRecords(segment.KindMedia, 1, 3)
	origin.insertRecords(segment.KindEnd, 4, 4)
	followedStream.renditions["next"] = &rendition{key: failover.Key{Stream: streamName, Rendition: "next"}, startMSN: new(uint64(5))}
	catalog := peer.Catalog{streamName: {renditionName: {First: 1, Last: 4, Newest: 4}, "next": {First: 5, Last: 5, Newest: 5}}}
	u.links["parent"], u.decision.Healthy = &link{state: peer.LinkState{Announcement: peer.Announcement{Streams: catalog}}}, []string{"parent"}

	checkEndedRendition := func(isExpected bool) error {
		u.planStream(t.Context(), followedStream, time.Unix(1, 0))
		offers := map[failover.Key]peer.Range{}
		for _, followed := range followedStream.renditions {
			offers[followed.key] = followed.offer
		}
		u.view.Store(&view{offers: offers})
		_, isAnnounced := u.BuildCatalog()[streamName][renditionName]
		return errors.Join(compareValues("isAnnounced", isAnnounced, isExpected),
			compareValues("isListed", store.Rendition(streamName, renditionName).Window() != nil, isExpected))
	}
	testutil.Must(t, checkEndedRendition(false))
	head, err := segment.Seal(segment.Record{Stream: streamName, Rendition: "next", MSN: 5, Kind: segment.KindMedia, TargetDuration: 1}, nil)
	testutil.Must(t, err)
	store.Insert(head)
	testutil.Must(t, checkEndedRendition(true))
}

func TestRenditionThatLeftTheLadderIsNotAwaited(t *testing.T) {
	store := cache.NewStore(testLimits)
	ladder := &segment.Multivariant{Entries: []segment.MultivariantEntry{{Rendition: "declared"}}}
	for name, isEnded := range map[string]bool{"declared": false, "removed": true} {
		gap, err := segment.Seal(segment.Record{Stream: streamName, Rendition: name, MSN: 1, Kind: segment.KindGap, Multivariant: ladder}, nil)
		testutil.Must(t, err)
		store.Insert(gap)
		followed := &rendition{cachedRendition: store.Rendition(streamName, name)}
		testutil.Must(t, compareValues("Ended of "+name, followed.getHead().Ended, isEnded))
	}
}
