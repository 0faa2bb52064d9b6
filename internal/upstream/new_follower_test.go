package upstream

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRelayThatStartsDuringATakeoverGetsItsBacklog(t *testing.T) {
	f := newFixture(t)
	head, err := segment.Seal(segment.Record{
		Stream: streamName, Rendition: renditionName, MSN: 1, Kind: segment.KindMedia, TargetDuration: 1,
		Epoch: segment.Epoch{Counter: 1, Publisher: "publisher"}, IngestedAt: time.Now().Add(-3 * time.Second),
	}, []byte("body"))
	testutil.Must(t, err)
	f.origins[0].store.Insert(head)
	f.runUntilHeld(head)
	f.store.Rendition(streamName, renditionName).StartListing()
	f.runUntil(func() error {
		return compareValues("awaitedMSN", f.upstream.streams[streamName].renditions[renditionName].awaitedMSN, head.MSN+1)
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
