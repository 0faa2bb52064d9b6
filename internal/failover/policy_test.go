package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
)

var testKey = Key{"s", "r"}

type mockParent struct {
	isBroken, isSilent, isDraining, isIsolated bool
	last, newest, byteCount                    uint64
	schedulingDelay                            time.Duration
}

// harness runs a policy at depth 3 against the parents a, b, c and d on virtual time.
type harness struct {
	*testing.T
	policy     *Policy
	now        time.Time
	parents    map[string]*mockParent
	nextMSN    uint64
	lateness   time.Duration // of each update
	localFault cache.Fault
	decision   Decision
	switches   []Switch
	// editInput changes the input of each update. It may be nil.
	editInput func(Input)
}

func startHarness(t *testing.T) *harness {
	h := &harness{T: t, now: time.Unix(0, 1), nextMSN: 11, parents: map[string]*mockParent{}}
	ranking := []string{"a", "b", "c", "d"}
	for _, name := range ranking {
		h.parents[name] = &mockParent{last: 10}
	}
	h.policy = New(Options{Ranking: ranking, Depth: 3})
	h.run(300 * time.Millisecond)
	h.expectSwitches(Switch{"", "a", ReasonStart})
	return h
}

func (h *harness) run(duration time.Duration) {
	for end := h.now.Add(duration); h.now.Before(end); {
		h.now = h.now.Add(UpdateInterval)
		input := Input{Watches: map[string]Observation{}, Heads: map[Key]Head{testKey: {NextMSN: h.nextMSN, TargetDuration: time.Second}}}
		for _, name := range h.decision.Watches {
			parent := h.parents[name]
			if !parent.isSilent {
				parent.byteCount++
			}
			input.Watches[name] = Observation{Connected: !parent.isBroken, Broken: parent.isBroken, ByteCount: parent.byteCount,
				Announcement: peer.Announcement{Ready: !parent.isIsolated, Draining: parent.isDraining, SchedulingDelay: parent.schedulingDelay,
					Streams: peer.Catalog{"s": {"r": {Last: parent.last, Newest: max(parent.last, parent.newest)}}}}}
		}
		if h.editInput != nil {
			h.editInput(input)
		}
		h.now, input.Lateness, input.LocalFault = h.now.Add(h.lateness), h.lateness, h.localFault
		if h.decision = h.policy.Update(h.now, input); h.decision.Switch != nil {
			h.switches = append(h.switches, *h.decision.Switch)
		}
	}
}

// expectSwitches checks the switches since its last call.
func (h *harness) expectSwitches(expected ...Switch) {
	h.Helper()
	if !slices.Equal(h.switches, expected) {
		h.Fatalf("switches %v, expected %v", h.switches, expected)
	}
	h.switches = nil
}

func TestBrokenParentFailsOverAtOnceAndFailsBackWhenStableAndCaughtUp(t *testing.T) {
	h := startHarness(t)
	h.parents["a"].isBroken = true
	h.run(UpdateInterval)
	h.expectSwitches(Switch{"a", "b", ReasonConnection})
	if expected := []string{"a", "b", "c"}; !slices.Equal(h.decision.Watches, expected) {
		t.Fatalf("watches %v, expected %v", h.decision.Watches, expected)
	}
	*h.parents["a"] = mockParent{last: 5}
	h.run(5 * time.Second)
	h.expectSwitches()
	h.parents["a"].last = 10
	h.run(UpdateInterval)
	h.expectSwitches(Switch{"b", "a", ReasonFailback})
}

func TestSilentParentFailsOverAfterTheTimeout(t *testing.T) {
	h := startHarness(t)
	h.parents["a"].isSilent = true
	h.run(SilenceTimeout - UpdateInterval)
	h.expectSwitches()
	h.run(UpdateInterval)
	h.expectSwitches(Switch{"a", "b", ReasonSilent})
}

func TestPausedNodeDoesNotBlameItsParent(t *testing.T) {
	h := startHarness(t)
	h.parents["b"].last = 11
	h.run(minDeadline - UpdateInterval)
	h.now = h.now.Add(time.Minute)
	h.parents["a"].isBroken = true
	h.run(500 * time.Millisecond)
	h.parents["a"].isBroken = false
	h.run(minDeadline)
	h.nextMSN = 12
	h.run(time.Second)
	h.expectSwitches()
}

func TestStalledEncoderCausesProbesButNoFailover(t *testing.T) {
	h := startHarness(t)
	watched := map[string]bool{}
	for range 600 {
		h.run(UpdateInterval)
		for _, name := range h.decision.Watches {
			watched[name] = true
		}
		if h.decision.Isolated || len(h.decision.Watches) > 3 {
			t.Fatalf("decision %+v", h.decision)
		}
	}
	if h.expectSwitches(); len(watched) != 4 {
		t.Fatalf("watched %v, expected the whole ranking", watched)
	}
	h.parents["d"].last = 11
	for h.decision.Parent == "a" && h.now.Unix() < 120 {
		h.run(UpdateInterval)
	}
	h.expectSwitches(Switch{"a", "d", ReasonLag})
}

func TestSlowOwnLinkBacksOffAndIsolates(t *testing.T) {
	h := startHarness(t)
	for _, parent := range h.parents {
		parent.last = 11
	}
	h.run(time.Minute)
	if len(h.switches) > 4 || !h.decision.Isolated {
		t.Fatalf("%d switches, isolated %v; expected at most 4 and true", len(h.switches), h.decision.Isolated)
	}
}

func TestCorruptParentIsLeftForItsPenalty(t *testing.T) {
	h := startHarness(t)
	h.policy.ReportCorruption("a")
	h.run(minPenalty - time.Second)
	h.expectSwitches(Switch{"a", "b", ReasonCorrupt})
	h.run(2 * time.Second)
	h.expectSwitches(Switch{"b", "a", ReasonFailback})
}

func TestDrainAndRemovalArePlannedSwitches(t *testing.T) {
	h := startHarness(t)
	h.parents["a"].isDraining = true
	h.run(time.Second)
	h.policy.SetRanking([]string{"d", "c"}, 3)
	h.run(5 * time.Second)
	h.expectSwitches(Switch{"a", "b", ReasonDraining}, Switch{"b", "d", ReasonRemoved})
}

func TestNodeWithoutAnyParentIsIsolatedUntilOneReturns(t *testing.T) {
	h := startHarness(t)
	for _, parent := range h.parents {
		parent.isBroken = true
	}
	if h.run(isolationTimeout + 2*UpdateInterval); !h.decision.Isolated {
		t.Fatal("expected isolation")
	}
	h.parents["d"].isBroken = false
	if h.run(UpdateInterval); h.decision.Isolated {
		t.Fatal("still isolated")
	}
	h.expectSwitches(Switch{"a", "d", ReasonConnection})
}

func TestIsolationLastsUntilTheNodeHasCaughtUp(t *testing.T) {
	h := startHarness(t)
	for _, parent := range h.parents {
		parent.last = 15
	}
	h.run(3 * time.Second)
	for _, isBroken := range []bool{true, false} {
		for _, parent := range h.parents {
			parent.isBroken = isBroken
		}
		if h.run(500 * time.Millisecond); !h.decision.Isolated {
			t.Fatalf("isolation ended five segments behind; connections broken: %v", isBroken)
		}
	}
	h.nextMSN = 16
	if h.run(UpdateInterval); h.decision.Isolated {
		t.Fatal("still isolated")
	}
}

func TestNoFailbackToAParentThatLacksTheNewestSegment(t *testing.T) {
	h := startHarness(t)
	h.parents["a"].isBroken = true
	h.run(time.Second)
	h.parents["a"].isBroken = false
	h.run(stableDuration - 500*time.Millisecond)
	h.parents["b"].last = 11
	h.run(time.Second)
	h.expectSwitches(Switch{"a", "b", ReasonConnection})
}

func TestParentThatIsItselfIsolatedDoesNotEndIsolation(t *testing.T) {
	h := startHarness(t)
	for _, parent := range h.parents {
		parent.last = 13
	}
	h.run(3 * time.Second)
	for name, parent := range h.parents {
		*parent = mockParent{isBroken: name != "a", isIsolated: true, last: 10}
	}
	if h.run(time.Second); !h.decision.Isolated {
		t.Fatal("isolation ended although the overdue segments have not arrived")
	}
}

func TestOverloadedParentsCauseNoFailoverWatchOrIsolation(t *testing.T) {
	h := startHarness(t)
	for _, parent := range h.parents {
		parent.schedulingDelay = 600 * time.Millisecond
	}
	for range 5 {
		h.announce(h.nextMSN)
		for _, isSilent := range []bool{true, false} {
			h.parents["a"].isSilent = isSilent
			if h.run(2 * time.Second); h.decision.Isolated || len(h.decision.Watches) != 2 {
				t.Fatalf("decision %+v, expected two watches and no isolation", h.decision)
			}
		}
		h.nextMSN++
	}
	h.expectSwitches()
	h.parents["a"].isBroken = true
	h.run(UpdateInterval)
	h.expectSwitches(Switch{"a", "b", ReasonConnection})
}

func TestOneOverloadedNodeDoesNotDelayAFailover(t *testing.T) {
	for _, name := range []string{"a", "b"} {
		h := startHarness(t)
		h.parents[name].schedulingDelay, h.parents["a"].isSilent = time.Second, true
		h.run(SilenceTimeout)
		h.expectSwitches(Switch{"a", "b", ReasonSilent})
	}
}

func TestIsolatedNodeLeavesAnUnreadyParentAtOnce(t *testing.T) {
	h := startHarness(t)
	// The node's own link is slow, so each failover multiplies its deadline.
	for _, parent := range h.parents {
		parent.last = 13
	}
	h.run(3 * time.Second)
	h.expectSwitches(Switch{"a", "b", ReasonLag}, Switch{"b", "c", ReasonLag})
	if !h.decision.Isolated {
		t.Fatal("expected Isolated after 3 s without a record")
	}
	h.parents["c"].isIsolated = true
	h.run(UpdateInterval)
	h.expectSwitches(Switch{"c", "d", ReasonNotReady})
}

func TestNodeDoesNotFailBackToAParentThatKeepsPausing(t *testing.T) {
	h := startHarness(t)
	h.parents["a"].isBroken = true
	h.run(UpdateInterval)
	h.expectSwitches(Switch{"a", "b", ReasonConnection})
	for range 10 {
		*h.parents["a"] = mockParent{last: 10}
		h.run(time.Second)
		h.parents["a"].isSilent = true
		h.run(time.Second) // less than SilenceTimeout
	}
	h.expectSwitches()
	h.parents["a"].isSilent = false
	h.run(stableDuration + UpdateInterval)
	h.expectSwitches(Switch{"b", "a", ReasonFailback})
}
