package upstream

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestPlaylistRestartsAfterAHole(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.followUntilListed(5)
	f.insertMedia(8, 10)
	testutil.Must(t, errors.Join(
		compareValues("first listed MSN", f.followUntilListed(10).First().MSN, 8),
		compareValues("fetch count", f.fetches.count.Load(), 8)))
}

func TestColdNodeFetchesAndOffersTheRecordsBelowAHole(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.insertMedia(8, 10)
	testutil.Must(t, compareValues("first listed MSN", f.followUntilListed(10).First().MSN, 8))
	f.runUntil(func() error {
		if !f.upstream.Fetch(streamName, renditionName, 2) {
			t.Fatal("MSN 2, which the parents hold, is denied")
		}
		return compareValues("MSN 2 is held", f.store.Rendition(streamName, renditionName).Get(2) != nil, true)
	})
	f.runUntil(func() error {
		return compareValues("result of Fetch for the hole", f.upstream.Fetch(streamName, renditionName, 6), false)
	})
	announced := f.upstream.BuildCatalog()[streamName][renditionName]
	testutil.Must(t, errors.Join(compareValues("first announced MSN", announced.First, 8), compareValues("oldest announced MSN", announced.GetOldest(), 1)))
}

func TestStalledFallbackDoesNotHideAHole(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.followUntilListed(5)
	f.origins[0].insertRecords(segment.KindMedia, 8, 10)
	testutil.Must(t, errors.Join(
		compareValues("first listed MSN", f.followUntilListed(10).First().MSN, 8),
		compareValues("first announced MSN", f.upstream.BuildCatalog()[streamName][renditionName].First, 8)))
}

func TestHoleAtTheParentIsFilledFromTheFallback(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.followUntilListed(5)
	f.origins[1].insertRecords(segment.KindMedia, 6, 7)
	f.runUntil(func() error {
		return compareValues("last offered MSN", f.upstream.view.Load().offers[failover.Key{Stream: streamName, Rendition: renditionName}].Last, 7)
	})
	f.origins[0].insertRecords(segment.KindMedia, 8, 10)
	testutil.Must(t, compareValues("first listed MSN", f.followUntilListed(10).First().MSN, 1))
}

func TestNodeFarBehindRestartsNearTheLiveEdge(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.followUntilListed(5)
	f.insertMedia(6, 60)
	// No pass runs, as in a pause, until both announcements have arrived.
	time.Sleep(pauseThreshold)
	for name, open := range f.upstream.links {
		testutil.WaitUntil(t, 10*time.Second, func() error {
			return compareValues("last MSN announced by "+name, open.State().Announcement.Streams[streamName][renditionName].Last, 60)
		})
	}
	testutil.Must(t, compareValues("listed segment count", len(f.followUntilListed(60).Segments), cache.MinListedSegments))
}

func TestColdNodeListsAnEndedStreamAndItsRestart(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	for _, origin := range f.origins {
		origin.insertRecords(segment.KindEnd, 6, 6)
	}
	ended := f.followUntilListed(5)
	f.insertMedia(7, 8)
	restarted := f.followUntilListed(8)
	testutil.Must(t, errors.Join(
		compareValues("Ended", ended.Ended, true), compareValues("first listed MSN", ended.First().MSN, 1),
		compareValues("Ended after the restart", restarted.Ended, false), compareValues("first listed MSN after the restart", restarted.First().MSN, 7)))
}

func TestStreamWithoutDemandIsDroppedAndFollowedAgain(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.followUntilListed(5)
	f.runUntil(func() error {
		f.clockOffset += demandTimeout / 4
		return compareValues("cached byte count", f.store.ByteCount(), 0)
	})
	f.insertMedia(6, 7)
	testutil.Must(t, compareValues("first listed MSN", f.followUntilListed(7).First().MSN, 1))
}

func TestStreamThatIsFollowedAgainReusesItsSegments(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 20)
	f.followUntilListed(20)
	cachedRendition := f.store.Rendition(streamName, renditionName)
	f.runUntil(func() error {
		f.clockOffset += demandTimeout / 4
		return compareValues("window without demand", cachedRendition.Window(), nil)
	})
	testutil.Must(t, compareValues("announced rendition count", len(f.upstream.BuildCatalog()[streamName]), 0))
	f.insertMedia(21, 40)
	testutil.Must(t, errors.Join(
		compareValues("listed segments include the live edge", len(f.followUntilListed(40).Segments) > liveEdgeSegments, true),
		compareValues("rendition", f.store.Rendition(streamName, renditionName), cachedRendition)))
	f.runUntil(func() error {
		return errors.Join(compareValues("held segment count", len(cachedRendition.Entries()), 40), compareValues("fetch count", f.fetches.count.Load(), 40))
	})
}

func TestEndedStreamIsNotFetchedAgainAfterAnIdlePeriod(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	for _, origin := range f.origins {
		origin.insertRecords(segment.KindEnd, 6, 6)
	}
	f.followUntilListed(5)
	expected := f.store.Rendition(streamName, renditionName)
	for range 10 {
		f.clockOffset += demandTimeout
		f.upstream.runPass(t.Context(), time.Now().Add(f.clockOffset))
	}
	testutil.Must(t, compareValues("window without demand", expected.Window(), nil))
	f.followUntilListed(5)
	testutil.Must(t, compareValues("rendition", f.store.Rendition(streamName, renditionName), expected))
}

func TestWithdrawnStreamIsForgottenDespiteDemand(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.followUntilListed(5)
	for _, origin := range f.origins {
		origin.store.RemoveStream(streamName)
	}
	f.runUntil(func() error {
		f.clockOffset += 2 * withdrawalTimeout
		return errors.Join(
			compareValues("result of Follow", f.upstream.Follow(streamName), false),
			compareValues("cached byte count", f.store.ByteCount(), 0))
	})
}

func TestReloadReplacesEveryParentWithoutASecondFetch(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.followUntilListed(5)
	f.upstream.Reconfigure(Settings{Parents: []Parent{f.origins[2].Parent}, Depth: 1})
	f.runUntil(func() error {
		f.clockOffset += failover.UpdateInterval / 4 // Shortens the wait for a stable parent.
		return compareValues("parent", f.upstream.Parent(), f.origins[2].Name)
	})
	f.insertMedia(6, 8)
	window := f.followUntilListed(8)
	reason, _ := f.upstream.LastFailover()
	testutil.Must(t, errors.Join(
		compareValues("first listed MSN", window.First().MSN, 1), compareValues("fetch count", f.fetches.count.Load(), 8),
		compareValues("failover reason", reason, "")))
	f.runUntil(func() error { return compareValues("open link count", len(f.upstream.links), 1) })
}

func TestDroppedRenditionIsNotRequestedUntilItReturns(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.followUntilListed(5)
	for _, origin := range f.origins {
		origin.store.RemoveRendition(streamName, renditionName)
	}
	f.runUntil(func() error {
		return errors.Join(
			compareValues("offered rendition count", len(f.upstream.view.Load().offers), 0),
			compareValues("running fetch count", len(f.upstream.fetches), 0))
	})
	for range 20 {
		f.clockOffset += failover.UpdateInterval
		time.Sleep(time.Millisecond)
		f.runUntil(func() error { return nil })
		testutil.Must(t, compareValues("running fetch count", len(f.upstream.fetches), 0))
	}
	f.insertMedia(1, 6)
	f.followUntilListed(6)
}

func TestSuccessfulFetchesContinueWithoutAPass(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.followUntilListed(5)
	f.runUntil(func() error { return compareValues("result of isCatchingUp", f.upstream.isCatchingUp(), false) })
	published, now := f.upstream.view.Load(), time.Now()
	f.upstream.passedAt.Store(int64(now.Sub(f.upstream.startedAt)))
	f.insertMedia(6, 20)
	testutil.WaitUntil(t, 10*time.Second, func() error {
		testutil.Must(t, compareValues("result of continueStreams", f.upstream.continueStreams(t.Context(), now), true))
		return compareValues("last listed MSN", f.store.Rendition(streamName, renditionName).Window().Last().MSN, 20)
	})
	testutil.Must(t, errors.Join(
		compareValues("view", f.upstream.view.Load(), published), compareValues("fetch count", f.fetches.count.Load(), 20)))
}

func TestBackfillContinuesWithoutAPass(t *testing.T) {
	f := newFixture(t)
	for _, origin := range f.origins {
		origin.body = make([]byte, minBackfillBytes)
	}
	f.insertMedia(1, 30)
	f.runUntil(func() error {
		f.upstream.Follow(streamName)
		return compareValues("any fetch is running", len(f.upstream.fetches) > 0 && !f.upstream.isCatchingUp(), true)
	})
	now := time.Now()
	testutil.WaitUntil(t, 10*time.Second, func() error {
		f.upstream.continueStreams(t.Context(), now)
		return compareValues("stored segment count", f.store.StoredCount(), 30)
	})
}

func TestRenditionIsOfferedBeforeItsFirstSegmentArrives(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 5)
	f.runUntil(func() error {
		f.upstream.Follow(streamName)
		return compareValues("any fetch is running", len(f.upstream.fetches) > 0, true)
	})
	f.store.RemoveStream(streamName)
	testutil.Must(t, errors.Join(
		compareValues("result of IsOffered", f.upstream.IsOffered(streamName, renditionName), true),
		compareValues("result of IsOffered for an unknown rendition", f.upstream.IsOffered(streamName, "other"), false)))
}

// runUntilParentsSeemSilent advances the policy's clock faster than heartbeats arrive, until no watch remains.
func (f *fixture) runUntilParentsSeemSilent(t *testing.T) {
	now := time.Now()
	for len(f.upstream.Watches()) > 0 {
		now = now.Add(failover.UpdateInterval)
		f.upstream.runPass(t.Context(), now)
	}
	f.clockOffset = time.Until(now)
}

func TestSegmentIsNotDeniedWhileNoParentCanBeAsked(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 50)
	f.followUntilListed(50)
	f.runUntilParentsSeemSilent(t)
	testutil.Must(t, compareValues("result of Fetch", f.upstream.Fetch(streamName, renditionName, 5), true))
	f.runUntil(func() error {
		return compareValues("MSN 5 is held", f.store.Rendition(streamName, renditionName).Get(5) != nil, true)
	})
}

func TestPlaylistsWaitWhileAllParentsAreSilent(t *testing.T) {
	f := newFixture(t)
	f.insertMedia(1, 50)
	f.followUntilListed(50)
	f.runUntilParentsSeemSilent(t)
	testutil.Must(t, compareValues("StreamState", f.upstream.StreamState(streamName), cache.StateCatchingUp))
	f.runUntil(func() error {
		return compareValues("StreamState", f.upstream.StreamState(streamName), cache.StateServing)
	})
}
