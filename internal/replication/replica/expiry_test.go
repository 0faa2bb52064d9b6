package replica

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
)

func TestOriginExpiresWhatItsPeerHasExpired(t *testing.T) {
	expired := newTestReplica(0, nil)
	expired.uploadSegment(replicationtest.SealSegment(epochA, 100))
	expired.advanceTime(idleTimeout + time.Second)
	for name, test := range map[string]struct {
		inventory replication.Inventory
		msn       uint64
		isKept    bool
	}{
		"the peer has expired the segment": {expired.BuildInventory("final"), 100, false},
		"the next broadcast has begun":     {expired.BuildInventory("final"), 101, true},
		"the peer has lost its disk":       {replication.Inventory{}, 100, true},
	} {
		r := newTestReplica(0, nil)
		r.uploadSegment(replicationtest.SealSegment(epochA, test.msn))
		r.ObserveInventory(Neighbor{Name: "peer", IsOrigin: true}, "final", test.inventory, 0, r.now)
		if r.advanceTime(2 * time.Second); r.BuildInventory("final").Renditions["720p"].Entries != nil != test.isKept || r.CountUnsaved(r.now, func() {}) > 0 != test.isKept {
			t.Errorf("%s: expected kept and unsaved to be %t, got %+v and %d unsaved", name, test.isKept, r.BuildInventory("final"), r.CountUnsaved(r.now, func() {}))
		}
	}
}
