package writer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestNumberingAfterOldDisksStartsFromTheClock(t *testing.T) {
	const headMSN = 100
	clockMSN := uint64(startTime.Unix())
	for name, test := range map[string]struct {
		age                              time.Duration
		isRestored, isSpooled, isExpired bool
		expected                         uint64
	}{
		"power cut":                      {age: maxRestoredAge - time.Second, isRestored: true, expected: headMSN + 1},
		"power cut with one origin":      {age: maxRestoredAge - time.Second, isRestored: true, isSpooled: true, expected: headMSN + 1},
		"two old disks":                  {age: maxRestoredAge, isRestored: true, expected: clockMSN},
		"an old disk and an old spool":   {age: maxRestoredAge, isRestored: true, isSpooled: true, expected: clockMSN},
		"two disks of an expired stream": {isRestored: true, isExpired: true, expected: clockMSN},
		"long pause on running nodes":    {age: time.Hour, expected: headMSN + 1},
	} {
		record := replicationtest.SealSegment(epochA, headMSN).Record
		record.IngestedAt = startTime.Add(-test.age)
		head, err := segment.Seal(record, []byte("body"))
		testutil.Must(t, err)
		response := replication.ClaimResponse{IsRestored: test.isRestored, IsUnconfirmed: test.isSpooled}
		if response.Inventory.AddEntry(head.Rendition, replication.DescribeSegment(head)); !test.isExpired {
			response.Heads = map[string]segment.Record{head.Rendition: head.Record}
		}
		var spooled []*segment.Segment
		if test.isSpooled {
			spooled = append(spooled, head)
		}
		if _, grant := newGrantedWriter(response, replicationtest.MemoryDisk{}, spooled...); grant.GetMinimumMSN(head.Rendition) != test.expected {
			t.Errorf("%s: the first MSN is %d, expected %d", name, grant.GetMinimumMSN(head.Rendition), test.expected)
		}
	}
}
