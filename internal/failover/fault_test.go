package failover

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
)

func TestNodeBelowCutOffParentsIsIsolatedOnlyIfTheFaultIsLocal(t *testing.T) {
	for name, areParentsReady := range map[string]bool{"cut above the parents": false, "cut further up": true} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.editInput = func(input Input) {
				for name, observation := range input.Watches {
					observation.Announcement.Ready, observation.Announcement.LacksOrigin = areParentsReady, true
					input.Watches[name] = observation
				}
			}
			h.run(5 * time.Second)
			h.expectIsolation(false, nil)
			if !h.decision.Fault.IsCutOff || !h.decision.LacksOrigin {
				t.Fatalf("decision %+v, expected LacksOrigin and Fault.IsCutOff", h.decision)
			}
			h.localFault = cache.Fault{IsCutOff: true}
			if h.run(UpdateInterval); !h.decision.Disconnected || !h.decision.Isolated {
				t.Fatalf("decision %+v, expected Disconnected and Isolated", h.decision)
			}
			h.editInput = nil
			h.run(UpdateInterval)
			h.expectIsolation(false, nil)
		})
	}
}
