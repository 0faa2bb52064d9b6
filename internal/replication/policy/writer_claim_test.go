package policy

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestGrantThatLacksAnotherOriginsRecordsIsDeferred(t *testing.T) {
	var inventory Inventory
	inventory.AddEntry("720p", describeSegment(sealSegment(epochA, 103)))
	sendClaim := func(w *Writer, origin string, headMSN uint64, now time.Time) {
		w.RecordDemand(now)
		if claim, isDue := w.StartClaim(origin, now); isDue {
			w.FinishClaim(origin, claim, &ClaimResponse{
				Inventory: Inventory{Progress: Progress{Epoch: claim.Epoch}},
				Heads:     map[string]segment.Record{"720p": sealSegment(epochA, headMSN).Record},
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
			sendClaim(w, "behind", 100, startTime.Add(RetryDelay))
		}, 100},
		"the deferral ends": {func(w *Writer) { sendClaim(w, "behind", 100, startTime.Add(maxGrantDeferral)) }, 100},
	} {
		w := NewWriter(WriterOptions{Publisher: "b.1", Disk: memoryDisk{}, ListedSegments: 10, RetainedSegments: 20})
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
	head := sealSegment(epochA, 100)
	response := ClaimResponse{Heads: map[string]segment.Record{"720p": head.Record}}
	response.Inventory.AddEntry("720p", describeSegment(head))
	// The other epoch evened out 1080p with a gap at 100, and began at 101.
	response.Inventory.AddEntry("1080p", Entry{MSN: 100, Epoch: epochB})
	response.Inventory.AddEntry("1080p", Entry{MSN: 101, Epoch: epochB})
	disk := memoryDisk{head: true}
	_, grant := newGrantedWriter(response, disk, head, sealSegment(epochA, 101), sealSegment(epochA, 102))
	if actual := grant.Heads["720p"].MSN; actual != 100 || !disk[head] {
		t.Errorf("expected the head 100, still in the spool, got %d and %v", actual, disk[head])
	}
}
