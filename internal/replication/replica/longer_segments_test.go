package replica

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestLeaseFollowsARaisedTargetDurationAtOnce(t *testing.T) {
	// A single long segment leaves the target duration at 1.
	for targetDuration, expected := range map[int]time.Duration{6: 12 * time.Second, 1: 2 * time.Second} {
		r := newTestReplica(0, nil)
		record := segment.Record{Stream: "final", Rendition: "720p", Epoch: epochA, MSN: 100, TargetDuration: 1, Duration: time.Second}
		for ; record.MSN < 112; record.MSN++ {
			r.advanceTime(time.Second)
			r.uploadSegment(replicationtest.SealRecord(record))
		}
		r.advanceTime(11 * time.Second)
		record.TargetDuration, record.Duration = targetDuration, 6*time.Second
		r.uploadSegment(replicationtest.SealRecord(record))
		if actual := r.CheckClaim("final", replication.Claim{Epoch: epochB}, r.now).RetryAfter; actual != expected {
			t.Errorf("target duration %d: expected a remaining lease of %v, got %v", targetDuration, expected, actual)
		}
	}
}

func TestLeaseFollowsLongerSegmentsAfterADiscontinuity(t *testing.T) {
	for name, test := range map[string]struct {
		discontinuitySequence uint64
		duration, expected    time.Duration
	}{
		"the encoder restarts with longer segments": {1, 3 * time.Second, 6 * time.Second},
		"one segment is longer":                     {0, 3 * time.Second, 2 * time.Second},
		"one segment covers an outage":              {1, 8 * time.Second, 2 * time.Second},
	} {
		r := newTestReplica(0, nil)
		record := segment.Record{Stream: "final", Rendition: "720p", Epoch: epochA, MSN: 100, TargetDuration: 3, Duration: time.Second}
		for ; record.MSN < 112; record.MSN++ {
			r.advanceTime(time.Second)
			r.uploadSegment(replicationtest.SealRecord(record))
		}
		r.advanceTime(11 * time.Second)
		record.DiscontinuitySequence, record.Duration = test.discontinuitySequence, test.duration
		r.uploadSegment(replicationtest.SealRecord(record))
		if actual := r.CheckClaim("final", replication.Claim{Epoch: epochB}, r.now).RetryAfter; actual != test.expected {
			t.Errorf("%s: expected a remaining lease of %v, got %v", name, test.expected, actual)
		}
	}
}
