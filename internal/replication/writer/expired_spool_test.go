package writer

import (
	"errors"
	"testing"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRestartedWriterReportsNoLossOfExpiredSegments(t *testing.T) {
	var spooled []*segment.Segment
	for offset := range uint64(7) {
		spooled = append(spooled, replicationtest.SealSegment(epochA, 100+offset))
	}
	head := replicationtest.SealSegment(epochB, 200)
	response := replication.ClaimResponse{Heads: map[string]segment.Record{head.Rendition: head.Record}}
	response.Inventory.AddEntry(head.Rendition, replication.DescribeSegment(head))
	writer, grant := newGrantedWriter(response, replicationtest.MemoryDisk{}, spooled...)
	var violation error
	writer.options.ReportLoss = func(message string) { violation = errors.New(message) }
	testutil.Must(t, writer.Append(replicationtest.SealSegment(grant.Epoch, 201), startTime))
	testutil.ExpectFailure(t, "K9", violation)
}
