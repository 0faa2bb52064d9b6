package failover

import (
	"testing"
	"time"
)

func TestStarvedNodeLeavesAStarvedParentForATimelyFallback(t *testing.T) {
	h := startHarness(t)
	h.parents["a"].schedulingDelay, h.lateness = time.Second, 700*time.Millisecond
	h.run(time.Second)
	h.parents["a"].isSilent, h.parents["b"].last, h.lateness = true, 11, 2*UpdateInterval
	h.run(4 * time.Second)
	h.expectSwitches(Switch{"a", "b", ReasonSilent})
}
