package writer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestGrantThatLacksAnotherOriginsRecordsIsDeferred(t *testing.T) {
	var inventory replication.Inventory
	inventory.AddEntry("720p", replication.DescribeSegment(replicationtest.SealSegment(epochA, 103)))
	sendClaim := func(w *Writer, origin string, headMSN uint64, now time.Time) {
		w.RecordDemand(now)
		if claim, isDue := w.StartClaim(origin, now); isDue {
			w.FinishClaim(origin, claim, &replication.ClaimResponse{
				Inventory: replication.Inventory{Progress: replication.Progress{Epoch: claim.Epoch}},
				Heads:     map[string]segment.Record{"720p": replicationtest.SealSegment(epochA, headMSN).Record},
			}, now)
		}
	}
	for name, test := range map[string]struct {
		proceed         func(w *Writer)
		expectedHeadMSN uint64
	}{
		"the other origin grants": {func(w *Writer) { sendClaim(w, "ahead", 103, startTime) }, 103},
		"the other origin fails": {func(w *Writer) {
			w.MarkUnreachable("ahead")
			sendClaim(w, "behind", 100, startTime.Add(replication.RetryDelay))
		}, 100},
		"the deferral ends": {func(w *Writer) { sendClaim(w, "behind", 100, startTime.Add(maxGrantDeferral)) }, 100},
	} {
		w := New(Options{Publisher: "b.1", Disk: replicationtest.MemoryDisk{}, ListedSegments: 10, RetainedSegments: 20})
		w.AddOrigin("behind")
		w.AddOrigin("ahead")
		w.ObserveInventory("ahead", "1", inventory)
		if sendClaim(w, "behind", 100, startTime); w.IsActive() {
			t.Fatal("expected a standby after a grant whose head is below a reachable origin's")
		}
		test.proceed(w)
		if grant, isActive := w.GetGrant(); !isActive || grant.Heads["720p"].MSN != test.expectedHeadMSN {
			t.Errorf("%s: expected a grant with the head %d, got %v and %+v", name, test.expectedHeadMSN, isActive, grant)
		}
	}
}

func TestSpoolIsSupersededByAnEpochThatDeliveredOnlyAnotherRendition(t *testing.T) {
	head := replicationtest.SealSegment(epochA, 100)
	response := replication.ClaimResponse{Heads: map[string]segment.Record{"720p": head.Record}}
	response.Inventory.AddEntry("720p", replication.DescribeSegment(head))
	// The audio's numbers are far above the spool's.
	response.Inventory.AddEntry("audio", replication.Entry{MSN: 500, Epoch: epochB})
	response.Heads["audio"] = segment.Record{MSN: 500, Epoch: epochB}
	disk := replicationtest.MemoryDisk{head: true}
	_, grant := newGrantedWriter(response, disk, head, replicationtest.SealSegment(epochA, 101), replicationtest.SealSegment(epochA, 102))
	if actual := grant.Heads["720p"].MSN; actual != 100 || !disk[head] {
		t.Errorf("expected the head 100, still in the spool, got %d and %v", actual, disk[head])
	}
}

func TestLateWriterIsFencedOnEveryReachableOriginBeforeItsSuccessorStarts(t *testing.T) {
	w := New(Options{Publisher: "b.1"})
	for _, name := range []string{"origin-1", "origin-2"} {
		w.AddOrigin(name)
		w.ObserveInventory(name, "1", replication.Inventory{Progress: replication.Progress{Epoch: epochA}})
	}
	w.RecordDemand(startTime)
	claim, _ := w.StartClaim("origin-1", startTime)
	adopted := replication.Inventory{Progress: replication.Progress{Epoch: claim.Epoch}}
	w.FinishClaim("origin-1", claim, &replication.ClaimResponse{Inventory: adopted, LateEpoch: epochA}, startTime)
	for _, name := range []string{"origin-1", "origin-2"} {
		w.ObserveInventory(name, "1", adopted)
		if w.StartClaim(name, startTime); w.IsActive() != (name == "origin-2") {
			t.Errorf("active is %t after %s has adopted the epoch", w.IsActive(), name)
		}
	}
}

func TestClaimStaysContestedBetweenRefusalsForAWriterWithADeficit(t *testing.T) {
	w := New(Options{Publisher: "b.1"})
	w.AddOrigin("connected")
	w.AddOrigin("isolated")
	w.RecordDemand(startTime)
	claim, _ := w.StartClaim("connected", startTime)
	w.FinishClaim("connected", claim, &replication.ClaimResponse{Refusal: "active", RetryAfter: 400 * time.Millisecond, SilentAfter: time.Second}, startTime)
	if claim, _ = w.StartClaim("isolated", startTime.Add(maxClaimRetryDelay)); !claim.IsContested {
		t.Error("expected a contested claim until the connected origin answers again")
	}
}

func TestFirstPartsAfterATakeoverAreUploadedBeforeTheirSegmentEnds(t *testing.T) {
	head := replicationtest.SealSegment(epochB, 100)
	response := replication.ClaimResponse{Heads: map[string]segment.Record{"720p": head.Record}}
	response.Inventory.AddEntry("720p", replication.DescribeSegment(head))
	w, grant := newGrantedWriter(response, replicationtest.MemoryDisk{})
	w.ObserveInventory("origin-1", "1", response.Inventory)
	record := replicationtest.SealSegment(grant.Epoch, 101).Record
	record.PartTarget = record.Duration
	for index := range 2 {
		part, err := segment.SealPart(segment.PartRecord{Record: record, Index: index}, []byte("body"))
		testutil.Must(t, err)
		testutil.Must(t, w.AppendPart(part, false, startTime))
		w.StartUploads(startTime)
		uploads := w.StartPartUploads()
		if len(uploads) != 1 || len(uploads[0].Parts) != 1 || uploads[0].Parts[0] != part {
			t.Fatalf("expected one upload of part %d, got %+v", index, uploads)
		}
		w.FinishPartUpload(uploads[0], &replication.UploadResponse{Outcome: replication.OutcomeStored})
	}
}
