package writer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestLaggingOriginReceivesEachMissingSegmentOnce(t *testing.T) {
	writer, grant := newGrantedWriter(replication.ClaimResponse{}, replicationtest.MemoryDisk{})
	writer.options.ListedSegments, writer.options.RetainedSegments = 30, 61
	lagging := replica.New(replica.Options{
		Cache: cache.NewStore(cache.Limits{ListedSegments: 30, RetainedSegments: 61}), Disk: replicationtest.MemoryDisk{},
		SaveState: func(replica.State) {}, IdleTimeout: time.Hour,
	})
	lagging.StartSurvey(nil, startTime)
	lagging.AdvanceRecovery(startTime)
	var peerInventory replication.Inventory
	for offset := range uint64(13) {
		sealed := replicationtest.SealSegment(grant.Epoch, grant.MinimumMSN+offset)
		testutil.Must(t, writer.Append(sealed, startTime))
		if peerInventory.AddEntry("720p", replication.DescribeSegment(sealed)); offset == 0 {
			lagging.AcceptUpload(replication.UploadHeader{Epoch: grant.Epoch}, sealed, startTime)
			lagging.Tick(startTime)
		}
	}
	writer.ObserveInventory("origin-1", "incarnation", lagging.BuildInventory("final"))
	writer.ObserveInventory("origin-2", "incarnation", peerInventory)
	lagging.ObservePeerUpdate("origin-2", map[string]replication.Inventory{"final": peerInventory}, true, startTime)

	now := startTime.Add(replica.RepairDelay)
	uploads, repairs := writer.StartUploads(now), lagging.StartRepairs(now)
	if len(uploads)+len(repairs) == 0 {
		t.Fatal("expected an upload or a repair for the 12 missing segments, got none")
	}
	var violation error
	for _, upload := range uploads {
		for _, repair := range repairs {
			if upload.Origin == "origin-1" && upload.Segment.MSN == repair.Entry.MSN {
				violation = fmt.Errorf("origin-1 receives MSN %d from both the writer and its peer", repair.Entry.MSN)
			}
		}
	}
	testutil.ExpectFailure(t, "N345", violation)
}
