package replica

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestTakeoverOfPartsWithoutThePeerDoesNotDependOnTheSegmentDuration(t *testing.T) {
	const partDuration, partsPerSegment = 200 * time.Millisecond, 30
	for isSoleOrigin, expected := range map[bool]time.Duration{true: 2 * partDuration, false: 2 * time.Second} {
		r := newTestReplica(0, nil)
		r.uploadSegment(replicationtest.SealSegment(epochA, 100))
		for index := range 4*partsPerSegment + 5 {
			r.advanceTime(partDuration)
			record := replicationtest.SealSegment(epochA, uint64(101+index/partsPerSegment)).Record
			record.Duration, record.PartTarget = partDuration, partDuration
			part, err := segment.SealPart(segment.PartRecord{Record: record, Index: index % partsPerSegment}, []byte("part"))
			testutil.Must(t, err)
			r.AcceptPart(part, r.now)
			if r.ObserveSoleOrigin(part, isSoleOrigin); part.Index == partsPerSegment-1 {
				closed, err := r.GetOpenSegment("final", "720p").Assemble(epochA)
				testutil.Must(t, err)
				r.uploadSegment(closed)
			}
		}
		failedAt, claim := r.now, replication.Claim{Epoch: epochB, Deficit: lease.Deficit{PartInterval: partDuration}}
		for r.now.Sub(failedAt) < idleTimeout && r.ConcludeClaim("final", claim, nil, false, r.now).Refusal != "" {
			r.advanceTime(replication.TickInterval)
		}
		if actual := r.now.Sub(failedAt); actual != expected {
			t.Errorf("isSoleOrigin %t: adopted after %v, expected %v", isSoleOrigin, actual, expected)
		}
	}
}
