package replica

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestShortSegmentsOfATakeoverDoNotShortenTheLease(t *testing.T) {
	r := newTestReplica(0, nil)
	r.uploadSegment(replicationtest.SealSegment(epochA, 100))
	for index, record := range []segment.Record{{Duration: 400 * time.Millisecond, PartEpoch: epochA}, {Duration: 500 * time.Millisecond}, {Duration: 6 * time.Second}} {
		record.Stream, record.Rendition, record.Epoch, record.MSN, record.TargetDuration = "final", "720p", epochB, uint64(101+index), 6
		r.advanceTime(record.Duration)
		r.uploadSegment(replicationtest.SealRecord(record))
	}
	r.advanceTime(6 * time.Second)
	if actual := r.CheckClaim("final", replication.Claim{Epoch: segment.Epoch{Counter: 3, Publisher: "a.1"}}, r.now).RetryAfter; actual != 6*time.Second {
		t.Errorf("when the next segment is due, expected a remaining lease of 6s, got %v", actual)
	}
}
