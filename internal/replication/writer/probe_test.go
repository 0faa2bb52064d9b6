package writer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
)

func TestProbeOfTheLocalOriginDoesNotClearASlowLinkToTheOther(t *testing.T) {
	for _, isOtherReachable := range []bool{false, true} {
		writer, _ := newGrantedWriter(replication.ClaimResponse{}, replicationtest.MemoryDisk{})
		writer.slowLinkUntil = startTime.Add(time.Minute)
		writer.ObserveInventory("origin-1", "incarnation", replication.Inventory{})
		writer.ObserveInventory("origin-2", "incarnation", replication.Inventory{})
		if !isOtherReachable {
			writer.MarkUnreachable("origin-2")
		}
		writer.FinishProbe(Probe{Origin: "origin-1"}, true, startTime)
		if isSlow := writer.slowLinkUntil.After(startTime); isSlow == isOtherReachable {
			t.Errorf("origin-2 is reachable: %t, and the link counts as slow: %t", isOtherReachable, isSlow)
		}
	}
}
