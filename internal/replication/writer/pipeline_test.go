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

// pipelineFixture is a writer of segments with three parts, and its uploads in flight to origin-1.
type pipelineFixture struct {
	t         *testing.T
	writer    *Writer
	epoch     segment.Epoch
	partCount int
	// finishers end the uploads, oldest first.
	finishers []func(*replication.UploadResponse)
}

func newPipelineFixture(t *testing.T) *pipelineFixture {
	head := replicationtest.SealSegment(epochB, 100)
	response := replication.ClaimResponse{Heads: map[string]segment.Record{"720p": head.Record}}
	response.Inventory.AddEntry("720p", replication.DescribeSegment(head))
	writer, grant := newGrantedWriter(response, replicationtest.MemoryDisk{})
	writer.ObserveInventory("origin-1", "1", response.Inventory)
	return &pipelineFixture{t: t, writer: writer, epoch: grant.Epoch}
}

func (f *pipelineFixture) appendPart() {
	record := replicationtest.SealSegment(f.epoch, uint64(101+f.partCount/3)).Record
	record.PartTarget = record.Duration
	part, err := segment.SealPart(segment.PartRecord{Record: record, Index: f.partCount % 3}, []byte("body"))
	testutil.Must(f.t, err)
	testutil.Must(f.t, f.writer.AppendPart(part, part.Index == 2, startTime))
	f.partCount++
}

func (f *pipelineFixture) expectUploads(now time.Time, expected string) {
	f.t.Helper()
	var actual string
	for _, upload := range f.writer.StartUploads(now) {
		actual += fmt.Sprintf("[%d after %d parts]", upload.Segment.MSN, upload.Segment.CountPartsThrough(upload.HeldPartName))
		f.finishers = append(f.finishers, func(response *replication.UploadResponse) { f.writer.FinishUpload(upload, response, now) })
	}
	for _, upload := range f.writer.StartPartUploads() {
		actual += fmt.Sprintf("[%d.%d+%d]", upload.Parts[0].MSN, upload.Parts[0].Index, len(upload.Parts))
		f.finishers = append(f.finishers, func(response *replication.UploadResponse) { f.writer.FinishPartUpload(upload, response) })
	}
	if actual != expected {
		f.t.Fatalf("expected the uploads %q, got %q", expected, actual)
	}
}

func (f *pipelineFixture) finishOldest(response *replication.UploadResponse) {
	f.finishers[0](response)
	f.finishers = f.finishers[1:]
}

func (f *pipelineFixture) fillPipeline() {
	for _, expected := range []string{"[101.0+1]", "[101.1+1]", "[101 after 2 parts]", "[102.0+1]"} {
		f.appendPart()
		f.expectUploads(startTime, expected)
	}
}

func TestPartsAndTheirSegmentDoNotWaitForAnswers(t *testing.T) {
	f := newPipelineFixture(t)
	f.fillPipeline()
	for range 4 {
		f.finishOldest(&replication.UploadResponse{Outcome: replication.OutcomeStored, Incarnation: "1"})
		f.expectUploads(startTime, "")
	}
	f.appendPart()
	f.expectUploads(startTime, "[102.1+1]")
}

func TestBrokenPipelineResumesFromTheConfirmedParts(t *testing.T) {
	f := newPipelineFixture(t)
	f.fillPipeline()
	f.finishOldest(&replication.UploadResponse{Outcome: replication.OutcomeStored, Incarnation: "1"})
	f.finishOldest(nil)
	f.appendPart()
	f.expectUploads(startTime, "")
	f.finishOldest(nil)
	f.finishOldest(nil)
	f.expectUploads(startTime.Add(replication.RetryDelay), "[101 after 1 parts][102.0+2]")
}
