package upstream

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestIdleRelayAnnouncesNoEndBeforeARestartedRendition(t *testing.T) {
	const endedName = "1080p"
	f := newFixture(t)
	f.insertMedia(1, 3)
	for _, origin := range f.origins {
		origin.insertRecords(segment.KindEnd, 4, 4)
		for index, kind := range []segment.Kind{segment.KindMedia, segment.KindEnd} {
			sealed, err := segment.Seal(segment.Record{Stream: streamName, Rendition: endedName, MSN: uint64(5 + index), Kind: kind, TargetDuration: 1}, nil)
			testutil.Must(t, err)
			origin.store.Insert(sealed)
		}
	}
	checkAnnouncedNames := func(expected string) error {
		names := slices.Sorted(maps.Keys(f.upstream.BuildCatalog()[streamName]))
		return compareValues("list of announced renditions", strings.Join(names, " "), expected)
	}
	f.runUntil(func() error {
		f.upstream.Follow(streamName)
		return errors.Join(checkAnnouncedNames(endedName+" "+renditionName),
			compareValues("isListed", f.upstream.streams[streamName] != nil && f.upstream.streams[streamName].isListed(), true))
	})

	// The demand expires, and the next broadcast has only renditionName.
	followedStream := f.upstream.streams[streamName]
	followedStream.demand.isSet.Store(false)
	followedStream.demandedAt = time.Now().Add(-demandTimeout)
	f.insertMedia(7, 9)
	f.runUntil(func() error {
		errs := []error{checkAnnouncedNames("")}
		for name, open := range f.upstream.links {
			errs = append(errs, compareValues("head of "+name, open.state.Announcement.Streams[streamName][renditionName].Last, 9))
		}
		return errors.Join(errs...)
	})

	// One pass starts the fetch of the new head. Its result is planned without a pass, so the view is not replaced.
	f.upstream.Follow(streamName)
	f.upstream.runPass(t.Context(), time.Now())
	testutil.WaitUntil(t, 10*time.Second, func() error {
		f.upstream.takeMessages(time.Now())
		f.upstream.planStream(t.Context(), followedStream, time.Now())
		return compareValues("isListed of "+endedName, f.store.Rendition(streamName, endedName).Window() != nil, true)
	})
	announced := f.upstream.BuildCatalog()[streamName]
	_, hasEnded := announced[endedName]
	if _, hasLive := announced[renditionName]; hasEnded && !hasLive {
		t.Fatalf("the catalog has the ended rendition %s without the live rendition %s", endedName, renditionName)
	}
	f.runUntil(func() error { return checkAnnouncedNames(endedName + " " + renditionName) })
}
