package writer

import (
	"fmt"
	"strings"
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
	for publishedMSN, expected := range map[uint64]string{106: "[]", 105: "[MSNs 106 to 106]"} {
		response := replication.ClaimResponse{Heads: map[string]segment.Record{head.Rendition: head.Record}, PublishedMSNs: map[string]uint64{head.Rendition: publishedMSN}}
		response.Inventory.AddEntry(head.Rendition, replication.DescribeSegment(head))
		writer, grant := newGrantedWriter(response, replicationtest.MemoryDisk{}, spooled...)
		var lostRanges []string
		writer.options.ReportLoss = func(message string) { lostRanges = append(lostRanges, strings.Split(message, " of ")[0]) }
		for offset := range uint64(len(spooled)) {
			testutil.Must(t, writer.Append(replicationtest.SealSegment(grant.Epoch, 201+offset), startTime))
		}
		if actual := fmt.Sprint(lostRanges); actual != expected {
			t.Errorf("published up to MSN %d: the reports are %s, expected %s", publishedMSN, actual, expected)
		}
	}
}
