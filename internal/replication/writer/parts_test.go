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

func TestFenceReportsThePartsThatNoOriginConfirmed(t *testing.T) {
	writer, grant := newGrantedWriter(replication.ClaimResponse{}, replicationtest.MemoryDisk{})
	var reports []string
	writer.options.ReportLoss = func(message string) { reports = append(reports, message) }
	record := replicationtest.SealSegment(grant.Epoch, 100).Record
	record.Duration, record.PartTarget = time.Second, time.Second
	for index := range 3 {
		part, err := segment.SealPart(segment.PartRecord{Record: record, Index: index}, []byte("part"))
		testutil.Must(t, err)
		testutil.Must(t, writer.AppendPart(part, false, startTime))
		if index == 0 {
			writer.getOrigin("origin-2").ensureQueue("720p")
			writer.FinishPartUpload(PartUpload{Origin: "origin-2", Parts: []*segment.Part{part}}, &replication.UploadResponse{Outcome: replication.OutcomeStored})
		}
	}
	writer.ObserveInventory("origin-1", "incarnation", replication.Inventory{Progress: replication.Progress{Epoch: segment.Epoch{Counter: grant.Epoch.Counter + 1, Publisher: "b.1"}}})
	const expected = "[MSNs 100 to 100 of rendition 720p are lost from part 1 on: no origin confirmed those parts, and another publisher took over]"
	if actual := fmt.Sprint(reports); actual != expected {
		t.Errorf("expected %s, got %s", expected, actual)
	}
}
