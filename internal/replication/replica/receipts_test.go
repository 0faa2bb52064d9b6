package replica

import (
	"testing"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestGrantNamesTheClaimantsLastPublishedMSNAfterItHasLeftTheWindow(t *testing.T) {
	r := newTestReplica(0, nil)
	r.uploadSegment(replicationtest.SealSegment(epochA, 100))
	for msn := uint64(101); msn <= 200; msn++ {
		r.uploadSegment(replicationtest.SealSegment(epochB, msn))
	}
	for name, granting := range map[string]*testReplica{"running": r, "restarted": newTestReplica(0, r.state)} {
		grant := granting.BuildGrant("final", replication.Claim{Epoch: segment.Epoch{Counter: 3, Publisher: "a.2"}, IsForced: true}, r.now)
		if actual := grant.PublishedMSNs["720p"]; actual != 100 {
			t.Errorf("%s origin: the published MSN is %d, expected 100 (refusal %q)", name, actual, grant.Refusal)
		}
	}
}
