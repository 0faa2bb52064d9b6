package failover

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
)

const testByteRate = 1_000_000

// expectSwitchAfter checks that exactly the expected switch happens, delay after the next update.
func (h *harness) expectSwitchAfter(delay time.Duration, expected Switch) {
	h.Helper()
	h.run(delay)
	h.expectSwitches()
	h.run(UpdateInterval)
	h.expectSwitches(expected)
}

// playStream lets every parent hold a new record each recordDuration. The node receives them from the named parent
// at getSpeed times the rate of the stream.
func (h *harness) playStream(recordDuration time.Duration, getSpeed func(parent string) float64) {
	startedAt, receivedBytes, source := h.now, 0.0, h.decision.Parent
	h.editInput = func(input Input) {
		last := 11 + uint64(h.now.Sub(startedAt)/recordDuration)
		if h.announce(last); source != h.decision.Parent {
			source, receivedBytes = h.decision.Parent, 0
		}
		if byteCount := getSpeed(source) * testByteRate * UpdateInterval.Seconds(); h.nextMSN <= last {
			h.parents[source].byteCount += uint64(byteCount)
			if receivedBytes += byteCount; receivedBytes >= testByteRate*recordDuration.Seconds() {
				h.nextMSN, receivedBytes = h.nextMSN+1, 0
			}
		}
		for _, observation := range input.Watches {
			announced := observation.Announcement.Streams["s"]["r"]
			announced.ByteRate, announced.RecordDuration = testByteRate, recordDuration
			observation.Announcement.Streams["s"]["r"] = announced
		}
		input.Heads[testKey] = Head{NextMSN: h.nextMSN, TargetDuration: recordDuration, Source: source, IsReceiving: receivedBytes > 0}
	}
}

func TestOnlyAParentBelowTheRequiredSpeedFails(t *testing.T) {
	for _, recordDuration := range []time.Duration{500 * time.Millisecond, time.Second, 6 * time.Second, 10 * time.Second} {
		for _, speed := range []float64{0.01, 0.5, 0.9, 1.2, 1.6, 2, 100} {
			t.Run(fmt.Sprint(recordDuration, "/", speed), func(t *testing.T) {
				h := startHarness(t)
				h.playStream(recordDuration, func(parent string) float64 { return map[string]float64{"a": speed, "b": 100}[parent] })
				if speed > requiredSpeed {
					h.run(time.Minute)
					h.expectSwitches()
				} else {
					h.run(h.policy.extendForSwitch(&parent{}, max(minDeadline, recordDuration/4)) + UpdateInterval)
					h.expectSwitches(Switch{"a", "b", ReasonLag})
				}
				h.expectIsolation(false, nil)
			})
		}
	}
}

// The parent sends other records at the rate of the streams while one is due.
func TestMeanSpeedDoesNotCountAgainstAParentThatLeadsInAnotherStream(t *testing.T) {
	for fallbackLast, expectedDelay := range map[uint64]time.Duration{5: 300 * time.Millisecond, 4: 750 * time.Millisecond} {
		h := startHarness(t)
		h.announce(11)
		h.editInput = func(input Input) {
			h.parents["a"].byteCount += uint64(testByteRate*UpdateInterval.Seconds()) - 1 // run adds one byte.
			for name, last := range map[string]uint64{"a": 5, "b": fallbackLast} {
				streams := input.Watches[name].Announcement.Streams
				streams["s"]["r"] = peer.Range{Last: 11, Newest: 11, ByteRate: testByteRate}
				streams["other"] = map[string]peer.Range{"r": {Last: last, Newest: last}}
			}
			input.Heads[Key{"other", "r"}] = Head{NextMSN: 6, TargetDuration: time.Second}
		}
		h.expectSwitchAfter(expectedDelay, Switch{"a", "b", ReasonLag})
	}
}

func TestParentThatMissesTheNewsOfARecordFailsAtTheDeadline(t *testing.T) {
	for isSilent, reason := range map[bool]Reason{true: ReasonSilent, false: ReasonLag} {
		h := startHarness(t)
		h.parents["a"].isSilent, h.parents["b"].newest = isSilent, 11
		h.expectSwitchAfter(minDeadline, Switch{"a", "b", reason})
	}
}

func TestWaitingParentHasTimeForARepairAbove(t *testing.T) {
	h := startHarness(t)
	h.parents["a"].newest, h.parents["b"].last = 11, 11
	h.expectSwitchAfter(550*time.Millisecond, Switch{"a", "b", ReasonLag})
}

func TestMarginOfAWaitingParentCountsUpToTheMaxLag(t *testing.T) {
	for name, testCase := range map[string]struct {
		parentLast            uint64
		margin, expectedDelay time.Duration
	}{
		"short margin":            {10, 200 * time.Millisecond, 750 * time.Millisecond},
		"long margin":             {10, maxOverloadMargin, 850 * time.Millisecond},
		"parent holds the record": {11, maxOverloadMargin, minDeadline},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.editInput = func(input Input) {
				observation := input.Watches["a"]
				observation.Announcement.FailoverMargin = testCase.margin
				input.Watches["a"] = observation
			}
			if h.run(UpdateInterval); h.decision.FailoverMargin != testCase.margin {
				t.Errorf("FailoverMargin is %v, expected %v", h.decision.FailoverMargin, testCase.margin)
			}
			h.parents["a"].last, h.parents["a"].newest, h.parents["b"].last = testCase.parentLast, 11, 11
			h.expectSwitchAfter(testCase.expectedDelay, Switch{"a", "b", ReasonLag})
		})
	}
}

func TestWaitingParentIsLeftOnlyForANodeThatHoldsTheRecord(t *testing.T) {
	h := startHarness(t)
	h.parents["a"].newest, h.parents["b"].newest = 11, 11
	h.run(2 * time.Second)
	h.parents["b"].last = 11
	h.expectSwitchAfter(300*time.Millisecond, Switch{"a", "b", ReasonLag})
}

func TestParentThatWasJustRepairedGetsTimeToDeliver(t *testing.T) {
	h := startHarness(t)
	h.parents["a"].newest, h.parents["b"].last = 11, 11
	h.run(500 * time.Millisecond)
	h.parents["a"].last = 11
	h.expectSwitchAfter(minDeadline-UpdateInterval, Switch{"a", "b", ReasonLag})
}

func TestProgressAboveTheParentCountsUpToTheMaxLag(t *testing.T) {
	h := startHarness(t)
	h.parents["a"].newest, h.parents["b"].last = 11, 11
	h.editInput = func(input Input) {
		observation := input.Watches["a"]
		announced := observation.Announcement.Streams["s"]["r"]
		announced.ByteRate, observation.Announcement.ProgressBytes = testByteRate, h.now.UnixMilli()*2*testByteRate/1000
		observation.Announcement.Streams["s"]["r"], input.Watches["a"] = announced, observation
	}
	if h.run(time.Second / 2); h.decision.ProgressBytes == 0 || h.decision.IsBacklogged {
		t.Errorf("decision %+v, expected progress to pass on and a free link", h.decision)
	}
	h.expectSwitchAfter(350*time.Millisecond, Switch{"a", "b", ReasonLag})
}

func TestOtherBytesExcuseARecordUntilALaterOneOvertakesIt(t *testing.T) {
	h := startHarness(t)
	h.announce(11)
	otherMSN := uint64(1)
	h.editInput = func(input Input) {
		h.parents["a"].byteCount += testByteRate
		announced := input.Watches["a"].Announcement.Streams["s"]["r"]
		announced.ByteRate = testByteRate
		input.Watches["a"].Announcement.Streams["s"]["r"], input.Heads[Key{"other", "r"}] = announced, Head{NextMSN: otherMSN}
	}
	if h.run(2 * time.Second); !h.decision.IsBacklogged {
		t.Errorf("decision %+v, expected IsBacklogged", h.decision)
	}
	otherMSN++
	h.expectSwitchAfter(minDeadline-UpdateInterval, Switch{"a", "b", ReasonLag})
}

func TestDeadlineGrowsWithRoundTripTimeAndOwnLateness(t *testing.T) {
	for name, edit := range map[string]func(*harness, Input){
		"round trip": func(_ *harness, input Input) {
			observation := input.Watches["a"]
			observation.RoundTripTime = 200 * time.Millisecond
			input.Watches["a"] = observation
		},
		"round trip on UDP": func(_ *harness, input Input) {
			observation := input.Watches["a"]
			observation.RoundTripTime, observation.UsesUDP = (time.Second-udpDeadlineMargin)/2, true
			input.Watches["a"] = observation
		},
		"lateness": func(h *harness, _ Input) { h.lateness = 125 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.editInput = func(input Input) { edit(h, input) }
			h.announce(11)
			for range time.Second / UpdateInterval {
				h.run(UpdateInterval)
			}
			h.expectSwitchAfter(0, Switch{"a", "b", ReasonLag})
		})
	}
}

func TestLoadingStreamHasALongerDeadline(t *testing.T) {
	h := startHarness(t)
	h.editInput = func(input Input) { input.Heads[testKey] = Head{IsLoading: true} }
	h.expectSwitchAfter(backoffFactor*minDeadline, Switch{"a", "b", ReasonLag})
}

func TestBrokenConnectionResetsTheBackoffToOneStep(t *testing.T) {
	h := startHarness(t)
	h.announce(11)
	h.run(1500 * time.Millisecond)
	h.parents["c"].isBroken = true
	h.run(UpdateInterval)
	h.expectSwitches(Switch{"a", "b", ReasonLag}, Switch{"b", "c", ReasonLag}, Switch{"c", "d", ReasonConnection})
	h.expectSwitchAfter(backoffFactor*minDeadline-UpdateInterval, Switch{"d", "a", ReasonLag})
}

func TestOverdueFetchAtAFormerParentIsAbandonedWithoutAFailover(t *testing.T) {
	h := startHarness(t)
	h.editInput = func(input Input) { input.Heads[testKey] = Head{NextMSN: 11, Source: "b"} }
	h.announce(11)
	if h.run(minDeadline); len(h.decision.Abandoned) > 0 {
		t.Fatal("the fetch was abandoned before its deadline")
	}
	if h.run(UpdateInterval); len(h.decision.Abandoned) == 0 {
		t.Fatal("the fetch was not abandoned")
	}
	h.expectSwitches()
}

func TestFetchAtAFormerParentIsAbandonedAtOnceOnlyIfThatIsUnreadyAndBehind(t *testing.T) {
	for name, testCase := range map[string]struct {
		former                   mockParent
		parentMSN                uint64
		isReceiving, isAbandoned bool
	}{
		"unready and behind":         {former: mockParent{isIsolated: true, last: 10}, parentMSN: 14, isAbandoned: true},
		"unready, holds the record":  {former: mockParent{isIsolated: true, last: 11}, parentMSN: 14},
		"unready, sends the record":  {former: mockParent{isIsolated: true, last: 10}, parentMSN: 14, isReceiving: true},
		"no parent holds the record": {former: mockParent{isIsolated: true, last: 10, newest: 11}, parentMSN: 10},
		"draining":                   {former: mockParent{isIsolated: true, isDraining: true, last: 10}, parentMSN: 11},
		"ready again":                {former: mockParent{last: 10}, parentMSN: 11},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.parents["a"].isIsolated = true
			h.run(readinessTimeout + 2*UpdateInterval)
			h.expectSwitches(Switch{"a", "b", ReasonNotReady})
			*h.parents["a"], h.parents["b"].last = testCase.former, testCase.parentMSN
			h.editInput = func(input Input) {
				input.Heads[testKey] = Head{NextMSN: 11, Source: "a", IsLoading: true, IsReceiving: testCase.isReceiving}
			}
			if h.run(UpdateInterval); len(h.decision.Abandoned) > 0 != testCase.isAbandoned {
				t.Fatalf("Abandoned is %v, expected an entry: %v", h.decision.Abandoned, testCase.isAbandoned)
			}
			h.expectSwitches()
		})
	}
}

func TestNodeWithASlowLinkRarelyChangesItsParent(t *testing.T) {
	h := startHarness(t)
	h.playStream(time.Second, func(string) float64 { return 1.3 })
	if h.run(5 * time.Minute); len(h.switches) > 10 {
		t.Errorf("expected at most 5 failovers and their failbacks, got %v", h.switches)
	}
	h.expectIsolation(false, nil)
}

func TestPartHasItsOwnDeadline(t *testing.T) {
	h := startHarness(t)
	partCounts, receivedCount := map[string]int{"a": 2, "b": 2}, 2
	h.editInput = func(input Input) {
		for name, observation := range input.Watches {
			observation.Announcement.Streams["s"]["r"] = peer.Range{
				Last: 10, Newest: 10, PartCount: partCounts[name], NewestPartCount: partCounts[name], RecordDuration: 6 * time.Second,
			}
		}
		input.Heads[testKey] = Head{NextMSN: 11, PartCount: receivedCount, TargetDuration: 6 * time.Second, PartTarget: 200 * time.Millisecond}
	}
	h.run(time.Second)
	partCounts["b"]++
	h.expectSwitchAfter(minDeadline, Switch{"a", "b", ReasonLag})
}
