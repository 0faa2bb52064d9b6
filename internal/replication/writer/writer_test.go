package writer

import (
	"math"
	"reflect"
	"slices"
	"strings"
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
	if TrimSpools([]*Writer{writer}, 2*sealed.FrameSize()); len(disk) != 2 {
		t.Errorf("%d files within the byte limit, expected 2", len(disk))
	}
	if writer.ExpireSpool(startTime) || !writer.ExpireSpool(startTime.Add(time.Minute)) || len(disk) > 0 {
		t.Error("expected the spool to expire only after the cutoff has passed its last segment")
	}
}

func TestSpoolsShareOneBoundAndReportLosses(t *testing.T) {
	var writers []*Writer
	var losses []string
	disks := []replicationtest.MemoryDisk{{}, {}, {}}
	var frameSize int64
	for index, segmentCount := range []uint64{2, 7, 7} {
		writer, grant := newGrantedWriter(replication.ClaimResponse{}, disks[index])
		writer.options.ReportLoss = func(message string) { losses = append(losses, message) }
		for msn := range segmentCount {
			sealed := replicationtest.SealSegment(grant.Epoch, 100+msn)
			if disks[index].Put(sealed); writer.Append(sealed, startTime) != nil {
				t.Fatalf("MSN %d was refused", sealed.MSN)
			}
			frameSize = sealed.FrameSize()
		}
		writer.renditions["720p"].markPublished(102)
		writers = append(writers, writer)
	}
	TrimSpools(writers, 8*frameSize)
	if actual := []int{len(disks[0]), len(disks[1]), len(disks[2])}; !slices.Equal(actual, []int{2, 3, 3}) {
		t.Errorf("expected spools of 2, 3 and 3 segments, got %v", actual)
	}
	if len(losses) != 2 || !strings.HasPrefix(losses[0], "MSNs 103 to 103 of rendition 720p are lost") {
		t.Errorf("expected the loss of MSN 103 in two streams, got %q", losses)
	}
	if TrimSpools(writers, 0); len(disks[0])+len(disks[1])+len(disks[2]) > 0 {
		t.Error("the newest segments exceed the bound")
	}
}

func TestEachRenditionContinuesFromItsOwnPosition(t *testing.T) {
	var response replication.ClaimResponse
	response.Inventory.AddEntry("720p", replication.Entry{MSN: 100, Epoch: epochA})
	response.Inventory.AddEntry("audio", replication.Entry{MSN: 500, Epoch: epochA})
	writer, _ := newGrantedWriter(response, replicationtest.MemoryDisk{})
	for _, test := range []struct {
		name     string
		earlier  *replication.Position
		expected []uint64
	}{
		{"the grant", nil, []uint64{101, 501, 501}},
		{"a fork in the trailing rendition", replication.Entry{MSN: 110}.GetPosition("720p"), []uint64{111, 501, 501}},
		{"a position without rendition names", &replication.Position{MSN: 600}, []uint64{601, 601, 601}},
	} {
		writer.ObserveInventory("origin-1", "incarnation", replication.Inventory{Progress: replication.Progress{Earlier: test.earlier}})
		grant, _ := writer.GetGrant()
		if actual := []uint64{grant.GetMinimumMSN("720p"), grant.GetMinimumMSN("audio"), grant.GetMinimumMSN("new")}; !slices.Equal(actual, test.expected) {
			t.Errorf("%s: expected the minimums %v, got %v", test.name, test.expected, actual)
		}
	}
}

func TestNumbersRiseAfterEveryNodeLosesItsState(t *testing.T) {
	const runDuration = 3 * time.Hour
	for _, milliseconds := range []time.Duration{10, 500, 960, 1000, 1001, 6000} {
		duration := milliseconds * time.Millisecond
		getFirstMSN := func(now time.Time) uint64 {
			writer := New(Options{Publisher: "a.1"})
			writer.AddOrigin("origin-1")
			writer.ObserveSupply("720p", duration, []string{"720p"}, now)
			claim, _ := writer.StartClaim("origin-1", now)
			writer.FinishClaim("origin-1", claim, &replication.ClaimResponse{Inventory: replication.Inventory{Progress: replication.Progress{Epoch: claim.Epoch}}}, now)
			grant, _ := writer.GetGrant()
			return grant.GetMinimumMSN("720p")
		}
		lastMSN := getFirstMSN(startTime) + uint64(runDuration/duration)
		if actual := getFirstMSN(startTime.Add(runDuration + time.Second)); actual <= lastMSN || duration >= time.Second && actual > math.MaxInt32 {
			t.Errorf("%v segments: MSN %d follows %d, expected a higher one, within 31 bits from 1 s on", duration, actual, lastMSN)
		}
	}
}
