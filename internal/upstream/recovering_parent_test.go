package upstream

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestBackfillLeavesARecoveringOrigin(t *testing.T) {
	f := newFixture(t)
	f.origins[0].isRecovering.Store(true)
	f.origins[0].insertRecords(segment.KindMedia, 20, 20)
	f.origins[1].insertRecords(segment.KindMedia, 1, 20)
	startedAt := time.Now()
	f.runUntil(func() error {
		f.insertMedia(20, 20+uint64(time.Since(startedAt)/time.Second)) // The live edge stays timely.
		f.upstream.Follow(streamName)
		cached := f.store.Rendition(streamName, renditionName)
		return compareValues("presence of MSN 15", cached != nil && cached.Get(15) != nil, true)
	})
}
