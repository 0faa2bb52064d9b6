package writer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestForcedTakeoverWithoutAnEncoderOutlastsItsClosure(t *testing.T) {
	head, open := replicationtest.SealSegment(epochB, 100).Record, replicationtest.SealSegment(epochB, 101).Record
	open.Parts = make([]segment.PartEntry, 3)
	writer := New(Options{Publisher: "a.2", Disk: replicationtest.MemoryDisk{}, ListedSegments: 3, RetainedSegments: 7})
	writer.AddOrigin("origin-1")
	writer.ForceTakeover(startTime)
	claim, _ := writer.StartClaim("origin-1", startTime)
	response := replication.ClaimResponse{Heads: map[string]segment.Record{"720p": head}, OpenRecords: map[string]segment.Record{"720p": open}}
	response.Inventory.AdoptEpoch(claim.Epoch)
	writer.FinishClaim("origin-1", claim, &response, startTime)
	if writer.ExpireSpool(startTime.Add(-time.Minute)) {
		t.Error("the stream is idle directly after its grant")
	}
	now := startTime.Add(ClosureTimeout + time.Millisecond)
	writer.StartClosures(now)
	if _, isClaiming := writer.StartClaim("origin-1", now); !isClaiming {
		t.Error("expected another claim after the closure has timed out")
	}
}
