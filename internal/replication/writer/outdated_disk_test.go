package writer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestNumbersRiseAboveWhatAnOutdatedDiskHasMissed(t *testing.T) {
	for name, test := range map[string]struct{ diskMSN, missedCount uint64 }{
		"segments of 0.5 s":        {uint64(startTime.UnixMilli()) - 60_000, 120},
		"twenty segments a second": {uint64(startTime.Unix()) - 60, 1200},
	} {
		head := segment.Record{Rendition: "720p", MSN: test.diskMSN, Duration: 500 * time.Millisecond, IngestedAt: startTime.Add(-time.Minute)}
		response := replication.ClaimResponse{IsUnconfirmed: true, Heads: map[string]segment.Record{"720p": head}}
		response.Inventory.Earlier = replication.Entry{MSN: head.MSN}.GetPosition("720p")
		_, grant := newGrantedWriter(response, replicationtest.MemoryDisk{})
		if actual, usedMSN := grant.GetMinimumMSN("720p"), test.diskMSN+test.missedCount; actual <= usedMSN {
			t.Errorf("%s: expected a first MSN above %d, got %d", name, usedMSN, actual)
		}
	}
}

func TestNumbersRiseAfterTheLossOfAllHistory(t *testing.T) {
	var violation error
	usedMSN := uint64(startTime.Add(-time.Hour).UnixMilli()) // The first MSN of an earlier broadcast with short segments.
	if _, grant := newGrantedWriter(replication.ClaimResponse{}, replicationtest.MemoryDisk{}); grant.MinimumMSN <= usedMSN {
		violation = fmt.Errorf("the first MSN is %d, expected more than %d", grant.MinimumMSN, usedMSN)
	}
	testutil.ExpectFailure(t, "K4", violation)
}

func TestReplacedWritersSpoolConfirmsNoOutdatedDisk(t *testing.T) {
	// The origin failed at MSN 100 and this publisher at 105. Another one then reached usedMSN on the origin that is down now.
	const usedMSN = 150
	head := replicationtest.SealSegment(epochA, 100)
	response := replication.ClaimResponse{IsUnconfirmed: true, Heads: map[string]segment.Record{head.Rendition: head.Record}}
	response.Inventory.AddEntry(head.Rendition, replication.DescribeSegment(head))
	var violation error
	if _, grant := newGrantedWriter(response, replicationtest.MemoryDisk{}, replicationtest.SealSegment(epochA, 105)); grant.MinimumMSN <= usedMSN {
		violation = fmt.Errorf("the first MSN is %d, expected more than %d", grant.MinimumMSN, usedMSN)
	}
	testutil.ExpectFailure(t, "K4", violation)
}
