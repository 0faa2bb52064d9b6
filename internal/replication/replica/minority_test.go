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
			for range silenceTimeout / time.Second {
				r.advanceTime(time.Second)
				r.ObservePublisher(epochB.Publisher, nil, nil, r.now) // The standby's reports show that the origin is not isolated.
			}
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
		"a late peer replaces a punctual writer": {func(r *testReplica) {
			r.advanceTime(2 * time.Second)
			r.ObservePosition("final", epochB, replication.Position{}, r.now)
		}, true},
		"the peer finds the writer unreachable": {func(r *testReplica) {
			r.AcceptClaim("final", replication.Claim{Epoch: epochB, IsWriterUnreachable: true}, r.now)
		}, true},
		"an operator replaces the writer": {func(r *testReplica) {
			r.AcceptClaim("final", replication.Claim{Epoch: epochB, IsForced: true}, r.now)
		}, false},
		"the source pauses while the peer is punctual": {func(r *testReplica) {
			for range silenceTimeout/MaxPeerUpdateInterval + 1 {
				r.advanceTime(MaxPeerUpdateInterval)
				r.ObservePeerUpdate("peer", nil, false, r.now)
			}
			r.uploadSegment(replicationtest.SealSegment(epochA, 101))
		}, false},
	} {
		r := newTestReplica(0, nil)
		r.uploadSegment(replicationtest.SealSegment(epochA, 100))
		r.ObservePeerUpdate("peer", nil, false, r.now)
		test.applyEvents(r)
		if actual := r.MayLinkHideWriter("final", replication.Claim{Epoch: segment.Epoch{Counter: 3, Publisher: "c.1"}}, r.now); actual != test.expected {
			t.Errorf("%s: a slow link may hide the writer: %t, expected %t", name, actual, test.expected)
		}
	}
}
