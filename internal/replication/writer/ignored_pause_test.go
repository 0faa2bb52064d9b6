package writer

import (
	"testing"
	"time"
)

func TestClaimForAnOperatorsEndDoesNotExtendTheWritersLease(t *testing.T) {
	standby, now := New(Options{Publisher: "standby.1"}), time.Unix(2e9, 0)
	standby.AddOrigin("origin-1")
	standby.ObserveSupply("a", time.Second, nil, now)
	now = now.Add(5 * time.Second)
	standby.IgnorePause(now)
	for _, expectsOverdue := range []bool{false, true} {
		standby.RecordDemand(now)
		claim, isStarted := standby.StartClaim("origin-1", now)
		if !isStarted || claim.Deficit.Overdue > 0 != expectsOverdue {
			t.Errorf("expected a claim with an overdue segment: %t, got %t and %+v", expectsOverdue, isStarted, claim.Deficit)
		}
		standby.FinishClaim("origin-1", claim, nil, now)
		now = now.Add(ForcedClaimDuration)
	}
}
