package upstream

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

func TestRelayJoinsALaterEpochAtTheMediaThatItHasWaitedFor(t *testing.T) {
	for stallDuration, expected := range map[time.Duration]uint64{0: 1, 900 * time.Millisecond: 1, 3500 * time.Millisecond: 4, time.Minute: 6} {
		if actual := countMissedRecords(stallDuration, time.Second); actual != expected {
			t.Errorf("after %v without a record: expected the newest %d, got %d", stallDuration, expected, actual)
		}
	}
	f := newFixture(t)
	f.runUntilHeld(f.origins[0].insertRecord(streamName, 1, 1))
	f.store.Rendition(streamName, renditionName).StartListing()
	resumeAt := time.Now().Add(2 * time.Second)
	f.runUntil(func() error {
		if time.Now().Before(resumeAt) {
			return errors.New("the takeover is not due")
		}
		return nil
	})
	const firstMSN, lastMSN = 40, 42
	for msn := uint64(firstMSN); msn <= lastMSN; msn++ {
		f.origins[0].insertRecord(streamName, 2, msn)
	}
	f.origins[0].store.Rendition(streamName, renditionName).SkipTo(lastMSN)
	f.runUntil(func() error {
		if window := f.store.Rendition(streamName, renditionName).Window(); window == nil || window.First().MSN != firstMSN || window.Last().MSN != lastMSN {
			return fmt.Errorf("expected a playlist from MSN %d to %d", firstMSN, lastMSN)
		}
		return nil
	})
}
