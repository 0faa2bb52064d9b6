package writer

import (
	"testing"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestOriginAPlaylistBehindInAnEarlierEpochGetsTheNewestSegmentFirst(t *testing.T) {
	for originMSN, expected := range map[uint64]uint64{100: 106, 103: 104} {
		writer, grant := newGrantedWriter(replication.ClaimResponse{}, replicationtest.MemoryDisk{})
		for msn := uint64(104); msn <= 106; msn++ {
			testutil.Must(t, writer.Append(replicationtest.SealSegment(grant.Epoch, msn), startTime))
		}
		var inventory replication.Inventory
		inventory.AddEntry("720p", replication.DescribeSegment(replicationtest.SealSegment(epochB, originMSN)))
		writer.ObserveInventory("origin-2", "incarnation", inventory)
		if uploads := writer.StartUploads(startTime); len(uploads) != 1 || uploads[0].Segment.MSN != expected {
			t.Errorf("the origin ends at MSN %d: got %+v, expected one upload of MSN %d", originMSN, uploads, expected)
		}
	}
}
