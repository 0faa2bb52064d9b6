package replica

import (
	"testing"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestLatenessReportExpiresAndIsBoundToItsEpoch(t *testing.T) {
	r := newTestReplica(0, nil)
	r.uploadSegment(replicationtest.SealSegment(epochB, 100))
	if r.AcceptLatenessReport("final", replication.LatenessReport{Epoch: epochA}, r.now); r.BuildInventory("final").IsWriterLate {
		t.Error("a fenced writer's report marks the present writer as late")
	}
	if r.AcceptLatenessReport("final", replication.LatenessReport{Epoch: epochB}, r.now); !r.BuildInventory("final").IsWriterLate {
		t.Error("the present writer's report is ignored")
	}
	version := r.Version()
	if r.advanceTime(latenessReportExpiry); r.BuildInventory("final").IsWriterLate || !r.HasChanged("final", version) {
		t.Error("expected a changed inventory without IsWriterLate after latenessReportExpiry")
	}
	if r.CheckClaim("final", replication.Claim{Epoch: segment.Epoch{Counter: 3, Publisher: "c.1"}, LateEpoch: epochA}, r.now).Refusal == "" {
		t.Error("a claim against an earlier late writer replaces the present one")
	}
}

func TestLateWriterIsReplacedOnlyWithConsentAndTheNewestRecords(t *testing.T) {
	claim, peer := replication.Claim{Epoch: epochB, LateEpoch: epochA}, Neighbor{Name: "peer", IsOrigin: true}
	r := newTestReplica(0, nil)
	r.uploadSegment(replicationtest.SealSegment(epochA, 100))
	if refusal := r.ConcludeClaim("final", claim, nil, r.now).Refusal; refusal != "" {
		t.Errorf("the only origin refuses: %s", refusal)
	}

	r = newTestReplica(0, nil)
	r.uploadSegment(replicationtest.SealSegment(epochA, 100))
	newest := replicationtest.SealSegment(epochA, 101)
	var offered replication.Inventory
	offered.AddEntry("720p", replication.DescribeSegment(newest))
	r.ObserveInventory(peer, "final", offered, 0, r.now)
	if r.ConcludeClaim("final", claim, nil, r.now).Refusal == "" {
		t.Fatal("adopted without consent")
	}
	if refusal := r.ConcludeClaim("final", claim, []replication.ClaimResponse{{}}, r.now).Refusal; refusal != "" {
		t.Fatalf("refused with consent: %s", refusal)
	}
	if r.ConcludeClaim("final", claim, nil, r.now).Refusal == "" {
		t.Error("a repeated claim of the adopted epoch needs no consent")
	}
	if r.BuildGrant("final", claim, r.now).Refusal == "" {
		t.Fatal("granted with the head at MSN 100, while the peer lists MSN 101")
	}
	r.FinishRepair(r.StartRepairs(r.now)[0], newest, r.now)
	if response := r.BuildGrant("final", claim, r.now); response.Heads["720p"].MSN != 101 {
		t.Errorf("expected a grant with the head at MSN 101, got %+v", response)
	}
}
