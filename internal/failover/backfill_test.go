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

func TestBackoffOfAFailoverEndsWhileATimelyStreamIsLoading(t *testing.T) {
	h := startHarness(t)
	h.editInput = func(input Input) {
		input.Heads[testKey] = Head{NextMSN: h.nextMSN, TargetDuration: time.Second, IsLoading: true}
	}
	for range 2 {
		h.announce(h.nextMSN)
		h.run(backoffFactor*minDeadline + 2*UpdateInterval)
		if len(h.switches) != 1 {
			t.Fatalf("switches %v, expected one within the deadline of a loading stream", h.switches)
		}
		h.switches = nil
		for range 4 {
			h.announce(h.nextMSN)
			h.nextMSN++
			h.run(time.Second)
		}
	}
}

func TestBackfillThatWaitsAtAHealthyParentIsNotFetchedAgain(t *testing.T) {
	h := startHarness(t)
	startedAt := h.now
	h.editInput = func(input Input) {
		input.Heads[testKey] = Head{NextMSN: 11, TargetDuration: time.Second, Ended: true, IsLoading: true, BackfillAge: h.now.Sub(startedAt)}
	}
	h.run(5 * time.Second)
	h.expectSwitches()
}
