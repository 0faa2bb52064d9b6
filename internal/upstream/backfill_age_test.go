package upstream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestBackfillAgeCoversTheLadderOnceBytesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := failover.Key{Stream: streamName, Rendition: renditionName}
		followed := &rendition{missing: []uint64{1}, offer: peer.Range{ByteRate: 30_000, RecordDuration: time.Second}}
		running := []*fetch{{rendition: followed, parent: "parent", purpose: purposeBackfill, startedAt: time.Now()}}
		u := &Upstream{
			decision: failover.Decision{Parent: "parent"}, links: map[string]*link{"parent": {}},
			streams: map[string]*stream{streamName: {renditions: map[string]*rendition{renditionName: followed, "1080p": followed}}},
			fetches: map[failover.Key][]*fetch{key: running}, backfill: backfillWindow{fetches: running},
		}
		time.Sleep(500 * time.Millisecond)
		for byteCount, expected := range map[uint64]failover.Head{
			100:    {BackfillAge: 500 * time.Millisecond},
			25_000: {BackfillAge: time.Second, IsBackfillArriving: true},
		} {
			var head failover.Head
			u.links["parent"].state.ByteCount = byteCount
			u.measureBackfill(key, &head)
			testutil.Must(t, compareValues("head", head, expected))
		}
	})
}
