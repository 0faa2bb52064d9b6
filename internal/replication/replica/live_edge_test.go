package replica

import (
	"testing"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestOriginJoinsTheOtherSideOfASplitAtItsLiveEdge(t *testing.T) {
	// This side has reached MSN 100. The other skipped ahead at the split, and its records start at firstMSN.
	for _, firstMSN := range []uint64{98, 108} {
		const lastMSN = 116
		r, offered, held := newTestReplica(0, nil), replication.Inventory{}, map[uint64]*segment.Segment{}
		r.uploadSegment(replicationtest.SealSegment(epochA, 100))
		for msn := firstMSN; msn <= lastMSN; msn++ {
			record := replicationtest.SealSegment(epochB, msn).Record
			record.DiscontinuitySequence = 1
			held[msn], _ = segment.Seal(record, nil)
			offered.AddEntry("720p", replication.DescribeSegment(held[msn]))
		}
		r.ObserveInventory(Neighbor{Name: "peer", IsOrigin: true}, "final", offered, 0, r.now)
		for r.CountPendingRepairs() > 0 {
			for _, repair := range r.StartRepairs(r.now) {
				r.FinishRepair(repair, held[repair.Entry.MSN], r.now)
				if window := r.options.Cache.Rendition("final", "720p").Window(); window.First().MSN != lastMSN {
					t.Fatalf("the other side starts at MSN %d: the playlist starts at %d, expected %d", firstMSN, window.First().MSN, lastMSN)
				}
			}
			r.advanceTime(replication.TickInterval)
		}
		if r.FindSegment("final", "720p", held[firstMSN].FileName()) == nil {
			t.Errorf("expected MSN %d to be copied too", firstMSN)
		}
	}
}
