package routing

import (
	"testing"
	"time"
)

func TestReturnStaysEnabledIfItsTargetFailsAfterSeveralReloads(t *testing.T) {
	const lastMSN = 100
	for awaitedMSN, isDisabled := range map[uint64]bool{lastMSN + 1: true, lastMSN + 3: true, lastMSN + 4: false} {
		var state returnState
		now := time.Unix(1e9, 0)
		state.recordRedirect(1, Reload{SegmentDuration: time.Second, LastMSN: lastMSN}, now)
		hasEnded := state.detectEnd(Reload{SegmentDuration: time.Second, AwaitedMSN: awaitedMSN}, now.Add(2990*time.Millisecond))
		if !hasEnded || state.isDisabled != isDisabled {
			t.Errorf("awaitedMSN %d: expected the return to end with isDisabled %t, got %t and %t", awaitedMSN, isDisabled, hasEnded, state.isDisabled)
		}
	}
}
