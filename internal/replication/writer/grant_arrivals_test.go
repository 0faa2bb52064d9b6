package writer

import (
	"testing"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestGrantHasTheArrivalsOfTheOriginWithTheNewestHead(t *testing.T) {
	writer := New(Options{Publisher: "a.2", Disk: replicationtest.MemoryDisk{}, ListedSegments: 3, RetainedSegments: 7})
	writer.AddOrigin("origin-1")
	writer.AddOrigin("origin-2")
	epoch := segment.Epoch{Counter: 9, Publisher: "a.2"}
	for index, msn := range []uint64{102, 100} {
		writer.addGrant(writer.origins[index], epoch, &replication.ClaimResponse{
			Heads: map[string]segment.Record{"720p": replicationtest.SealSegment(epochB, msn).Record}, Arrivals: map[string][]replication.Arrival{"720p": {{MSN: msn}}},
		}, startTime)
	}
	writer.progress.AdoptEpoch(epoch)
	writer.resolvePendingGrant(startTime)
	if grant, _ := writer.GetGrant(); len(grant.Arrivals["720p"]) != 1 || grant.Arrivals["720p"][0].MSN != 102 {
		t.Errorf("got the arrivals %+v, expected those that end at MSN 102", grant.Arrivals)
	}
}
