package replica

import (
	"testing"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
)

func TestNodeWithTheSameHeadConfirmsTheOriginsDisk(t *testing.T) {
	for edgeMSN, expectsConfirmation := range map[uint64]bool{99: false, 100: true} {
		r := newTestReplica(0, nil)
		r.RestoreSegment(replicationtest.SealSegment(epochA, 100), r.now)
		heads := peer.Heads{Renditions: map[string]peer.Range{"720p": {Epoch: epochA, Last: edgeMSN}}}
		r.EvaluateTier("final", map[string]peer.Heads{"edge": heads}, 1, r.now)
		if grant := r.BuildGrant("final", replication.Claim{Epoch: epochB, IsForced: true}, r.now); grant.Refusal != "" || grant.IsUnconfirmed == expectsConfirmation {
			t.Errorf("an edge ends at MSN %d: got %+v, expected a confirmed grant: %t", edgeMSN, grant, expectsConfirmation)
		}
	}
}
