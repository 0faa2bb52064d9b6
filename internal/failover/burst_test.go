package failover

import (
	"testing"
	"time"
)

func TestBurstIsolatesOnlyANodeThatIsSlowOrHasMissedAnnouncements(t *testing.T) {
	for name, test := range map[string]struct {
		transferTime          time.Duration
		wasCutOff, isIsolated bool
	}{
		"publisher's backlog":          {transferTime: 500 * time.Millisecond},
		"link below the stream's rate": {transferTime: 1200 * time.Millisecond, isIsolated: true},
		"parents were cut off":         {transferTime: 500 * time.Millisecond, wasCutOff: true, isIsolated: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			setParentsIsolated := func(isIsolated bool) {
				for _, parent := range h.parents {
					parent.isIsolated = isIsolated
				}
			}
			setParentsIsolated(test.wasCutOff)
			h.run(20 * time.Second)
			setParentsIsolated(false)
			h.announce(30)
			wasIsolated, wasLagging := false, false
			for ; h.nextMSN <= 30; h.nextMSN++ {
				h.run(test.transferTime)
				wasIsolated, wasLagging = wasIsolated || h.decision.Isolated, wasLagging || len(h.decision.LaggingStreams) > 0
			}
			if wasIsolated != test.isIsolated || wasLagging != test.isIsolated {
				t.Errorf("wasIsolated is %v and wasLagging %v, expected %v", wasIsolated, wasLagging, test.isIsolated)
			}
		})
	}
}
