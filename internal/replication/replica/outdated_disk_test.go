package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/testutil"
)

// newRestartedReplica returns a replica that has read MSN 100 from its disk, and awaits the inventory of the origin "peer".
func newRestartedReplica() *testReplica {
	r := newTestReplica(0, nil)
	r.Replica = New(r.options)
	r.RestoreSegment(replicationtest.SealSegment(epochA, 100), r.now)
	r.StartSurvey([]Neighbor{{Name: "peer", IsOrigin: true}}, r.now)
	return r
}

func (r *testReplica) recoverFrom(other *testReplica) {
	r.ObservePeerUpdate("peer", map[string]replication.Inventory{"final": other.BuildInventory("final")}, true, r.now)
	r.advanceTime(time.Second)
}

func TestOutdatedDiskRestoresNoExpiredStream(t *testing.T) {
	running := newTestReplica(0, nil)
	running.uploadSegment(replicationtest.SealSegment(epochA, 105))
	running.advanceTime(idleTimeout + time.Second)
	r := newRestartedReplica()
	if r.recoverFrom(running); !r.IsRecovered() || len(r.disk) > 0 || r.options.Cache.Stream("final") != nil {
		t.Errorf("expected a recovered origin without the stream, got stage %d and %d files", r.GetStage(), len(r.disk))
	}
}

func TestOutdatedDisksDoNotConfirmEachOther(t *testing.T) {
	r := newRestartedReplica()
	r.recoverFrom(newRestartedReplica())
	grant := r.BuildGrant("final", replication.Claim{Epoch: epochB, IsForced: true}, r.now)
	if grant.Refusal != "" {
		t.Fatalf("expected a grant, got %q", grant.Refusal)
	}
	var violation error
	if !grant.IsUnconfirmed {
		violation = errors.New("the grant continues at MSN 101, although no running node has confirmed that the stream ended at 100")
	}
	testutil.ExpectFailure(t, "K4", violation)
}

func TestOnlyARelayThatHeldTheStreamBeforeTheRestartConfirmsADisk(t *testing.T) {
	for heldDuration, expected := range map[time.Duration]bool{time.Millisecond: false, 10 * time.Second: false, time.Minute: true} {
		r := newRestartedReplica()
		r.ObserveContact("peer", ContactRefused, r.now)
		r.advanceTime(19 * time.Second)
		inventory := replication.Inventory{HeldDuration: heldDuration}
		inventory.AddEntry("720p", replication.DescribeSegment(replicationtest.SealSegment(epochA, 100)))
		r.ObserveInventory(Neighbor{Name: "shield"}, "final", inventory, 0, r.now)
		if grant := r.BuildGrant("final", replication.Claim{Epoch: epochB, IsForced: true}, r.now); grant.Refusal != "" || grant.IsUnconfirmed == expected {
			t.Errorf("a shield has held the stream for %v: got %+v, expected a confirmed grant: %t", heldDuration, grant, expected)
		}
	}
}

func TestPeerThatHasSeenTheWriterConfirmsADisk(t *testing.T) {
	running, r := newTestReplica(0, nil), newRestartedReplica()
	running.uploadSegment(replicationtest.SealSegment(epochA, 100))
	r.recoverFrom(running)
	if grant := r.BuildGrant("final", replication.Claim{Epoch: epochB, IsForced: true}, r.now); grant.Refusal != "" || grant.IsUnconfirmed {
		t.Errorf("expected a confirmed grant, got %+v", grant)
	}
}
