package replica

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
)

func TestEndOfTheWritersLastPresenceReleasesItsLease(t *testing.T) {
	writer, standby := Presence{"final", epochA.Publisher}, Presence{"final", epochB.Publisher}
	uploadSegments := func(r *testReplica, firstMSN uint64) {
		for msn := firstMSN; msn < firstMSN+3; msn++ {
			r.advanceTime(6 * time.Second)
			r.uploadSegment(replicationtest.SealSegment(epochA, msn))
		}
	}
	for name, test := range map[string]struct {
		ended               Presence
		beforeEnd, afterEnd func(r *testReplica)
		claimant            lease.Deficit
		isExpected          bool
	}{
		"the writer disconnects":       {ended: writer, isExpected: true},
		"the standby disconnects":      {ended: standby},
		"the claimant is behind":       {ended: writer, claimant: lease.Deficit{IsBehind: true}},
		"another encoder is connected": {ended: writer, beforeEnd: func(r *testReplica) { r.BeginPresence(writer) }},
		"the origin was paused":        {ended: writer, beforeEnd: func(r *testReplica) { r.now = r.now.Add(5 * time.Second) }},
		"the writer connects again":    {ended: writer, afterEnd: func(r *testReplica) { r.BeginPresence(writer) }},
		"the writer keeps delivering":  {ended: writer, afterEnd: func(r *testReplica) { uploadSegments(r, 103) }},
	} {
		r := newTestReplica(0, nil)
		r.BeginPresence(writer)
		r.BeginPresence(standby)
		if uploadSegments(r, 100); test.beforeEnd != nil {
			test.beforeEnd(r)
		}
		if r.EndPresence(test.ended, r.now); test.afterEnd != nil {
			test.afterEnd(r)
		}
		if refusal := r.CheckClaim("final", replication.Claim{Epoch: epochB, Deficit: test.claimant}, r.now).Refusal; (refusal == "") != test.isExpected {
			t.Errorf("%s: expected adoption to be %t, got the refusal %q", name, test.isExpected, refusal)
		}
		if test.isExpected && !r.BuildInventory("final").IsReleased {
			t.Errorf("%s: expected an inventory with IsReleased", name)
		}
	}
}
