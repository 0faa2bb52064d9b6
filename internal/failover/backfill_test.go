package failover

import (
	"testing"
	"time"
)

func TestSlowBackfillOfAnEndedStreamFailsOverAndBacksOff(t *testing.T) {
	h := startHarness(t)
	startedAt := h.now
	h.editInput = func(input Input) {
		input.Heads[testKey] = Head{NextMSN: 11, TargetDuration: time.Second, Ended: true, IsLoading: true, BackfillAge: h.now.Sub(startedAt), IsBackfillArriving: true}
	}
	h.run(backoffFactor*minDeadline - UpdateInterval)
	h.expectSwitches()
	h.run(UpdateInterval)
	h.expectSwitches(Switch{"a", "b", ReasonLag})
	h.run(backoffFactor*backoffFactor*minDeadline - UpdateInterval)
	h.expectSwitches()
}
