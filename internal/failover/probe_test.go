package failover

import (
	"testing"
	"time"
)

// coverUpperTier makes the parent called name announce CoversUpperTier.
func (h *harness) coverUpperTier(name string) {
	h.editInput = func(input Input) {
		observation := input.Watches[name]
		observation.Announcement.CoversUpperTier = true
		input.Watches[name] = observation
	}
}

func TestStalledStreamCausesNoProbeBelowAParentThatCoversItsUpperTier(t *testing.T) {
	h := startHarness(t)
	h.coverUpperTier("b")
	for range 600 {
		if h.run(UpdateInterval); len(h.decision.Watches) != 2 || !h.decision.CoversUpperTier {
			t.Fatalf("expected two watches and CoversUpperTier, got %+v", h.decision)
		}
	}
	h.editInput, h.parents["c"].last = nil, 11
	h.run(minProbeDuration + 2*time.Second)
	h.expectSwitches(Switch{"a", "c", ReasonLag})
}

func TestNodeThatCannotReachAParentLetsItsChildrenProbe(t *testing.T) {
	h := startHarness(t)
	h.parents["b"].isBroken = true
	if h.run(time.Second); h.decision.CoversUpperTier {
		t.Error("expected no CoversUpperTier while b may have more")
	}
	h.coverUpperTier("a")
	if h.run(time.Second); !h.decision.CoversUpperTier {
		t.Error("expected CoversUpperTier, because b cannot have more than a")
	}
}
