package writer

import (
	"reflect"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

var (
	startTime      = time.Unix(1_800_000_000, 0)
	epochA, epochB = segment.Epoch{Counter: 1, Publisher: "a.1"}, segment.Epoch{Counter: 2, Publisher: "b.1"}
)

func newGrantedWriter(response replication.ClaimResponse, disk replicationtest.MemoryDisk, spooled ...*segment.Segment) (*Writer, Grant) {
	writer := New(Options{Publisher: "a.2", Disk: disk, ListedSegments: 3, RetainedSegments: 7})
	writer.AddOrigin("origin-1")
	writer.AddOrigin("origin-2")
	for _, restored := range spooled {
		writer.RestoreSegment(restored, startTime)
	}
	writer.RecordDemand(startTime)
	claim, _ := writer.StartClaim("origin-1", startTime)
	response.Inventory.AdoptEpoch(claim.Epoch)
	writer.FinishClaim("origin-1", claim, &response, startTime)
	grant, _ := writer.GetGrant()
	return writer, grant
}

func TestGrantContinuesAboveKnownHistory(t *testing.T) {
	buildResponse := func(isUnconfirmed bool, head *segment.Segment) replication.ClaimResponse {
		response := replication.ClaimResponse{IsUnconfirmed: isUnconfirmed, Heads: map[string]segment.Record{head.Rendition: head.Record}}
		response.Inventory.AddEntry(head.Rendition, replication.DescribeSegment(head))
		return response
	}
	spool := []*segment.Segment{replicationtest.SealSegment(epochA, 104), replicationtest.SealSegment(epochA, 105)}
	for name, test := range map[string]struct {
		response replication.ClaimResponse
		spooled  []*segment.Segment
		expected uint64
	}{
		"new stream":                          {replication.ClaimResponse{}, nil, uint64(startTime.Unix())},
		"known stream":                        {buildResponse(false, replicationtest.SealSegment(epochA, 100)), nil, 101},
		"origin reached nobody":               {buildResponse(true, replicationtest.SealSegment(epochA, 100)), nil, uint64(startTime.Unix())},
		"spool confirms the origin's disk":    {buildResponse(true, replicationtest.SealSegment(epochA, 100)), spool, 106},
		"another writer superseded the spool": {buildResponse(false, replicationtest.SealSegment(epochB, 101)), spool, 102},
	} {
		if _, grant := newGrantedWriter(test.response, replicationtest.MemoryDisk{}, test.spooled...); grant.MinimumMSN != test.expected {
			t.Errorf("%s: MinimumMSN is %d, expected %d", name, grant.MinimumMSN, test.expected)
		}
	}
}

func TestSavedMSNRequiresTheWholeWindowOnTwoOrigins(t *testing.T) {
	writer, grant := newGrantedWriter(replication.ClaimResponse{}, replicationtest.MemoryDisk{})
	var spool []*segment.Segment
	for msn := uint64(1); msn <= 6; msn++ {
		spool = append(spool, replicationtest.SealSegment(grant.Epoch, msn))
		if err := writer.Append(spool[msn-1], startTime); err != nil {
			t.Fatal(err)
		}
	}
	// Each character is one MSN: durable, in memory, or absent.
	observe := func(origin, states string) {
		var inventory replication.Inventory
		for index, state := range states {
			if entry := replication.DescribeSegment(spool[index]); state != '-' {
				entry.IsDurable = state == 'D'
				inventory.AddEntry("720p", entry)
			}
		}
		writer.ObserveInventory(origin, "incarnation", inventory)
	}
	observe("origin-1", "DDDDDD")
	for states, expected := range map[string]uint64{"DDDDDD": 6, "DDDDDm": 5, "DDD-DD": 3, "DD-DDD": 6, "----DD": 0, "mmmmmm": 0, "------": 0} {
		observe("origin-2", states)
		if actual := writer.BuildStatus().Renditions["720p"].SavedMSN; (actual == nil) != (expected == 0) || actual != nil && *actual != expected {
			t.Errorf("origin-2 holds %s: saved MSN is %v, expected %d", states, actual, expected)
		}
	}
}

func TestPublishedMSNIsNeverBelowSavedMSN(t *testing.T) {
	var inventory replication.Inventory
	previous := replication.DescribeSegment(replicationtest.SealSegment(epochB, 100))
	previous.IsDurable = true
	inventory.AddEntry("720p", previous)
	writer, grant := newGrantedWriter(replication.ClaimResponse{Inventory: inventory}, replicationtest.MemoryDisk{})
	if err := writer.Append(replicationtest.SealSegment(grant.Epoch, 101), startTime); err != nil {
		t.Fatal(err)
	}
	writer.ObserveInventory("origin-1", "incarnation", inventory)
	writer.ObserveInventory("origin-2", "incarnation", inventory)
	expected := RenditionStatus{SealedMSN: new(uint64(101)), PublishedMSN: new(uint64(100)), SavedMSN: new(uint64(100))}
	if actual := writer.BuildStatus().Renditions["720p"]; !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected sealed 101, published 100 and saved 100, got %+v", actual)
	}
}

func TestSpoolIsBoundedAndExpires(t *testing.T) {
	disk := replicationtest.MemoryDisk{}
	writer, grant := newGrantedWriter(replication.ClaimResponse{}, disk)
	var sealed *segment.Segment
	for msn := uint64(100); msn < 200; msn++ {
		sealed = replicationtest.SealSegment(grant.Epoch, msn)
		if disk.Put(sealed); writer.Append(sealed, startTime) != nil {
			t.Fatalf("MSN %d was refused", msn)
		}
	}
	if err := writer.Append(sealed, startTime); err == nil || len(disk) != 7 {
		t.Errorf("expected a refusal of the repeated MSN and 7 files, got %v and %d", err, len(disk))
	}
	if writer.TrimSpool(2 * sealed.FrameSize()); len(disk) != 2 {
		t.Errorf("%d files within the byte limit, expected 2", len(disk))
	}
	if writer.ExpireSpool(startTime) || !writer.ExpireSpool(startTime.Add(time.Minute)) || len(disk) > 0 {
		t.Error("expected the spool to expire only after the cutoff has passed its last segment")
	}
}
