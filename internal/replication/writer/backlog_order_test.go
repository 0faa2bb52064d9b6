package writer

import (
	"testing"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestBacklogAfterASkipIsUploadedInOrderToAnOriginThatHasWaitedForIt(t *testing.T) {
	const grantedMSN, firstMSN = 100, 137
	for name, test := range map[string]struct{ originMSN, newestMSN, expected uint64 }{
		"the origin ends at the grant":         {grantedMSN, firstMSN + 2, firstMSN},
		"the origin has played the other side": {grantedMSN + 2, firstMSN + 2, firstMSN + 2},
		"the origin has missed a playlist":     {grantedMSN, firstMSN + 5, firstMSN + 5},
	} {
		head := replicationtest.SealSegment(epochB, grantedMSN)
		response := replication.ClaimResponse{Heads: map[string]segment.Record{"720p": head.Record}, Skipped: replication.Entry{MSN: firstMSN - 1}.GetPosition("720p")}
		response.Inventory.AddEntry("720p", replication.DescribeSegment(head))
		writer, grant := newGrantedWriter(response, replicationtest.MemoryDisk{})
		for msn := uint64(firstMSN); msn <= test.newestMSN; msn++ {
			testutil.Must(t, writer.Append(replicationtest.SealSegment(grant.Epoch, msn), startTime))
		}
		var inventory replication.Inventory
		inventory.AddEntry("720p", replication.DescribeSegment(replicationtest.SealSegment(epochB, test.originMSN)))
		writer.ObserveInventory("origin-1", "incarnation", inventory)
		if uploads := writer.StartUploads(startTime); len(uploads) != 1 || uploads[0].Segment.MSN != test.expected {
			t.Errorf("%s: got %+v, expected one upload of MSN %d", name, uploads, test.expected)
		}
	}
}
