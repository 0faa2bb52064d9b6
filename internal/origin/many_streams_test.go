package origin

import (
	"fmt"
	"sync"
	"testing"

	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

// The streams need several connections to each origin, and one origin is replaced while they publish.
func TestConcurrentStreamsOfOnePublisherAreSaved(t *testing.T) {
	const streamCount, segmentCount = 100, 3
	f := newFixture(t)
	origin1, origin2, replacement := f.startOrigin("origin-1"), f.startOrigin("origin-2"), f.startOrigin("origin-3")
	client := f.openClient(t.TempDir(), origin1, origin2)
	grants := map[string]spool.Grant{}
	f.waitUntil("every stream is granted", func() bool {
		for index := range streamCount {
			if grant, isGranted := client.Claim(fmt.Sprint("stream-", index)); isGranted {
				grants[fmt.Sprint("stream-", index)] = grant
			}
		}
		return len(grants) == streamCount
	})
	var group sync.WaitGroup
	for name, grant := range grants {
		group.Go(func() {
			for msn := grant.MinimumMSN; msn < grant.MinimumMSN+segmentCount; msn++ {
				record := segment.Record{Stream: name, Rendition: "720p", Epoch: grant.Epoch, MSN: msn, TargetDuration: 1}
				if err := client.Publish(replicationtest.SealRecord(record)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	client.SetOrigins(f.listTargets(origin1, replacement))
	group.Wait()
	f.waitUntil("every stream is saved", func() bool {
		for name, status := range client.Status() {
			if savedMSN := status.Renditions["720p"].SavedMSN; savedMSN == nil || *savedMSN != grants[name].MinimumMSN+segmentCount-1 {
				return false
			}
		}
		return true
	})
	if actual := replacement.options.Store.StoredCount(); actual != streamCount*segmentCount {
		t.Errorf("the replacement holds %d segments, expected %d", actual, streamCount*segmentCount)
	}
}
