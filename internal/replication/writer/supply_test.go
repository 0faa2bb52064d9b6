package writer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestReplacedWriterCountsAsBehindUntilAProbeSucceeds(t *testing.T) {
	for slowDuration, expected := range map[time.Duration]time.Duration{time.Hour: time.Minute, 3 * time.Second: 4 * time.Second} {
		writer, grant := newGrantedWriter(replication.ClaimResponse{}, replicationtest.MemoryDisk{})
		refusal := replication.ClaimResponse{Refusal: "the lease has not expired", LateEpoch: grant.Epoch}
		refusal.Inventory.AdoptEpoch(segment.Epoch{Counter: grant.Epoch.Counter + 1, Publisher: "b.1"})
		writer.ObserveInventory("origin-1", "incarnation", refusal.Inventory)
		var actual time.Duration
		for ; actual < 2*time.Minute; actual += time.Second {
			now := startTime.Add(time.Second + actual)
			writer.ObserveSupply("720p", time.Second, nil, now)
			claim, isDue := writer.StartClaim("origin-1", now)
			if !isDue {
				t.Fatalf("no claim after %v, so a silent successor would not be replaced", actual)
			}
			if actual > 0 && !claim.Deficit.IsBehind {
				break
			}
			if writer.FinishClaim("origin-1", claim, &refusal, now); actual >= slowDuration {
				writer.FinishProbe(Probe{}, true, now)
			}
		}
		if actual != expected {
			t.Errorf("link slow for %v: the writer counts as behind for %v, expected %v", slowDuration, actual, expected)
		}
	}
}
