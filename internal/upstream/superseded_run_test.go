package upstream

import (
	"fmt"
	"testing"
)

func TestRelayPassesOverRecordsOfALowerEpochThatNoWriterReplaces(t *testing.T) {
	f := newFixture(t)
	f.runUntilHeld(f.origins[0].insertRecord(streamName, 2, 1))
	// A writer that was cut off went on to MSN 4, and the next broadcast starts above it.
	for msn := uint64(2); msn <= 4; msn++ {
		f.origins[0].insertRecord(streamName, 1, msn)
	}
	expected := f.origins[0].insertRecord(streamName, 3, 5)
	f.runUntil(func() error {
		if actual := f.store.Rendition(streamName, renditionName).Head(); actual.Digest != expected.Digest {
			return fmt.Errorf("the head is MSN %d, expected %d", actual.MSN, expected.MSN)
		}
		return nil
	})
}

func TestRelayJoinsALaterEpochAtTheParentsHead(t *testing.T) {
	f := newFixture(t)
	f.runUntilHeld(f.origins[0].insertRecord(streamName, 1, 1))
	f.store.Rendition(streamName, renditionName).StartListing()
	const firstMSN, lastMSN = 40, 52
	for msn := uint64(firstMSN); msn <= lastMSN; msn++ {
		f.origins[0].insertRecord(streamName, 2, msn)
	}
	f.origins[0].store.Rendition(streamName, renditionName).SkipTo(lastMSN)
	f.runUntil(func() error {
		if window := f.store.Rendition(streamName, renditionName).Window(); window == nil || window.First().MSN != lastMSN {
			return fmt.Errorf("expected a playlist that starts at MSN %d", lastMSN)
		}
		return nil
	})
}
