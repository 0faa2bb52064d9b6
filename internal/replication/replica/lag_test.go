package replica

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
)

func TestOriginThatIsThreeSegmentsBehindItsPeerReportsItsLag(t *testing.T) {
	r := newTestReplica(0, nil)
	var peerInventory replication.Inventory
	expectLag := func(expected bool) {
		t.Helper()
		r.ObservePeerUpdate("origin-2", map[string]replication.Inventory{"final": peerInventory}, true, r.now)
		if err := r.CheckLag(r.now); err != nil && !expected {
			t.Fatalf("expected no lag at once, got %v", err)
		}
		if r.advanceTime(minLagDuration); (r.CheckLag(r.now) != nil) != expected {
			t.Fatalf("with %d entries on the peer: expected a lag: %t", len(peerInventory.Renditions["720p"].Entries), expected)
		}
	}
	r.uploadSegment(replicationtest.SealSegment(epochA, 100))
	for msn := uint64(100); msn <= 103; msn++ {
		peerInventory.AddEntry("720p", replication.DescribeSegment(replicationtest.SealSegment(epochA, msn)))
		expectLag(msn == 103)
	}
	r.uploadSegment(replicationtest.SealSegment(epochA, 101))
	expectLag(false)
	peerInventory.AddEntry("720p", replication.DescribeSegment(replicationtest.SealSegment(epochA, 104)))
	expectLag(true)
	if r.advanceTime(silentPeerTimeout + time.Second); r.CheckLag(r.now) != nil {
		t.Error("expected no lag behind a peer that has failed")
	}
}
