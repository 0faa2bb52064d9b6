package replica

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestEvidenceOfASlowLinkToTheWriter(t *testing.T) {
	const silenceTimeout = 12 * time.Second // The segments last 6 s.
	reportLate := func(condition lease.Condition, silence time.Duration) func(*testReplica) {
		return func(r *testReplica) {
			r.advanceTime(silenceTimeout)
			r.ObservePublisher(epochA.Publisher, map[string]lease.Condition{"final": condition}, nil, r.now)
			r.advanceTime(silence)
		}
	}
	for name, test := range map[string]struct {
		applyEvents func(*testReplica)
		expected    bool
	}{
		"silence":                          {func(r *testReplica) { r.advanceTime(silenceTimeout) }, false},
		"report without segments":          {reportLate(lease.Condition{}, time.Second), true},
		"split network after such reports": {reportLate(lease.Condition{}, slowLinkSilenceTimeout), false},
		"report of a failing encoder":      {reportLate(lease.Condition{Stopped: []string{"720p"}}, 0), false},
		"the peer replaces a punctual writer": {func(r *testReplica) {
			r.ObservePeerUpdate("peer", map[string]replication.Inventory{"final": {Progress: replication.Progress{Epoch: epochB}}}, true, r.now)
		}, true},
	} {
		r := newTestReplica(0, nil)
		r.uploadSegment(replicationtest.SealSegment(epochA, 100))
		test.applyEvents(r)
		if actual := r.MayLinkHideWriter("final", replication.Claim{Epoch: segment.Epoch{Counter: 3, Publisher: "c.1"}}, r.now); actual != test.expected {
			t.Errorf("%s: a slow link may hide the writer: %t, expected %t", name, actual, test.expected)
		}
	}
}
