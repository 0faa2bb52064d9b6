package failover

import (
	"maps"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
)

const behindTimeout = 2500 * time.Millisecond // with records of 1 s

// addLiveStream adds the stream "live", which has a new segment every second. The node receives each
// at once, unless its parent is *laggingParent.
func (h *harness) addLiveStream(laggingParent *string) {
	var nextMSN uint64
	h.editInput = func(input Input) {
		last := uint64(h.now.Unix())
		for _, observation := range input.Watches {
			observation.Announcement.Streams["live"] = map[string]peer.Range{"r": {Last: last, Newest: last}}
		}
		if h.decision.Parent != *laggingParent {
			nextMSN = last + 1
		}
		input.Heads[Key{"live", "r"}] = Head{NextMSN: nextMSN, TargetDuration: time.Second}
	}
}

func (h *harness) announce(last uint64) {
	for _, parent := range h.parents {
		parent.last = last
	}
}

func (h *harness) expectIsolation(isNodeIsolated bool, streams map[string]bool) {
	h.Helper()
	if h.decision.Isolated != isNodeIsolated || !maps.Equal(h.decision.IsolatedStreams, streams) || h.decision.Disconnected {
		h.Fatalf("decision %+v, expected Isolated %v and IsolatedStreams %v", h.decision, isNodeIsolated, streams)
	}
}

func TestUnfetchableStreamLeavesTheOthersTheirParentAndTimeout(t *testing.T) {
	h := startHarness(t)
	laggingParent := ""
	h.addLiveStream(&laggingParent)
	h.announce(11)
	h.run(10 * time.Second)
	h.expectIsolation(false, map[string]bool{testKey.Stream: true})
	if len(h.switches) != 3 {
		t.Fatalf("switches %v, expected 3", h.switches)
	}

	h.switches, laggingParent = nil, h.decision.Parent
	h.run(time.Second + minDeadline + UpdateInterval)
	if len(h.switches) != 1 || h.switches[0].Reason != ReasonLag {
		t.Fatalf("switches %v, expected one for lag within the base timeout", h.switches)
	}

	h.nextMSN = 12
	h.run(UpdateInterval)
	h.expectIsolation(false, nil)
}

func TestSlowLinkIsolatesTheNodeButNotAStreamThatKeepsUp(t *testing.T) {
	h := startHarness(t)
	h.addLiveStream(new(""))
	addLiveStream := h.editInput
	h.editInput = func(input Input) {
		addLiveStream(input)
		input.Heads[testKey] = Head{NextMSN: 11, IsReceiving: true}
	}
	h.announce(11)
	h.run(behindTimeout + 2*UpdateInterval)
	h.expectIsolation(true, map[string]bool{testKey.Stream: true})
}

func TestIsolationCountsFromTheStartOfABodyThatDelaysItsAnnouncement(t *testing.T) {
	for _, isAnnounced := range []bool{true, false} {
		h := startHarness(t)
		h.editInput = func(input Input) { input.Heads[testKey] = Head{NextMSN: 11, IsReceiving: h.decision.Parent == "a"} }
		h.run(1500 * time.Millisecond)
		if isAnnounced {
			h.parents["b"].last = 11
		}
		if h.run(behindTimeout - time.Second); h.decision.Isolated != isAnnounced {
			t.Errorf("Isolated is %v, expected %v", h.decision.Isolated, isAnnounced)
		}
	}
}

func TestRunningReconnectDefersIsolationForABoundedTime(t *testing.T) {
	h := startHarness(t)
	for _, parent := range h.parents {
		parent.isBroken = true
	}
	h.editInput = func(input Input) { input.Watches["b"] = Observation{Broken: true, Reconnecting: true} }
	h.run(reconnectTimeout + UpdateInterval)
	h.expectIsolation(false, nil)
	if h.run(UpdateInterval); !h.decision.Disconnected {
		t.Fatalf("decision %+v, expected Disconnected", h.decision)
	}
}

func TestSilenceOfAllParentsPrecedesIsolation(t *testing.T) {
	h := startHarness(t)
	expectSilenceAfter := func(duration time.Duration, expected bool) {
		t.Helper()
		if h.run(duration); h.decision.AllParentsSilent != expected || h.decision.Disconnected {
			t.Fatalf("decision %+v, expected AllParentsSilent %t and not Disconnected", h.decision, expected)
		}
	}
	for _, parent := range h.parents {
		parent.isSilent = true
	}
	h.parents["c"].isBroken, h.parents["d"].isBroken = true, true
	expectSilenceAfter(SilenceTimeout-UpdateInterval, false)
	expectSilenceAfter(UpdateInterval, true)
	h.parents["a"].isSilent = false
	expectSilenceAfter(UpdateInterval, false)
}

// delayAnnouncements lets bytes, but no further watch message, arrive from the named parents.
func (h *harness) delayAnnouncements(names ...string) {
	sentAt := h.now
	h.editInput = func(input Input) {
		for _, name := range names {
			if observation, isWatched := input.Watches[name]; isWatched {
				observation.AnnouncementAge = h.now.Sub(sentAt)
				input.Watches[name] = observation
			}
		}
	}
}

func TestNodeIsIsolatedWhileAllAnnouncementsAreStale(t *testing.T) {
	h := startHarness(t)
	h.delayAnnouncements("a", "b", "c", "d")
	h.run(2 * time.Second)
	h.expectIsolation(false, nil)
	h.run(UpdateInterval)
	h.expectIsolation(true, map[string]bool{testKey.Stream: true})
	h.editInput = nil
	h.run(UpdateInterval)
	h.expectIsolation(false, nil)
}

func TestOneCurrentWatchPreventsIsolation(t *testing.T) {
	h := startHarness(t)
	h.delayAnnouncements("a", "c", "d")
	h.run(time.Minute)
	h.expectIsolation(false, nil)
}

func TestStaleAnnouncementsOfOverloadedParentsCauseNoIsolation(t *testing.T) {
	h := startHarness(t)
	for _, parent := range h.parents {
		parent.schedulingDelay = 600 * time.Millisecond
	}
	h.delayAnnouncements("a", "b", "c", "d")
	h.run(5 * time.Second)
	h.expectIsolation(false, nil)
	h.expectSwitches()
}

func TestLagIncludesTheQueueingDelayOfTheAnnouncement(t *testing.T) {
	const queueingDelay = 1500 * time.Millisecond
	h := startHarness(t)
	h.delayAnnouncements("a", "b", "c", "d")
	h.run(peer.HeartbeatInterval + queueingDelay)
	h.editInput = nil
	h.announce(11)
	h.run(behindTimeout - queueingDelay)
	h.expectIsolation(false, nil)
	h.run(UpdateInterval)
	h.expectIsolation(true, map[string]bool{testKey.Stream: true})
}

const laggingTimeout = 1500 * time.Millisecond // with records of 1 s

func (h *harness) expectLagging(expected bool) {
	h.Helper()
	if actual := h.decision.LaggingStreams[testKey.Stream] == LagForAll; actual != expected {
		h.Fatalf("LaggingStreams[%q] is %v, expected %v", testKey.Stream, actual, expected)
	}
}

func TestStreamIsLaggingBeforeItsViewersStall(t *testing.T) {
	for name, injectFault := range map[string]func(*harness){
		"late record":         func(h *harness) { h.announce(11) },
		"stale announcements": func(h *harness) { h.delayAnnouncements("a", "b", "c", "d") },
		"late record of overloaded parents": func(h *harness) {
			for _, parent := range h.parents {
				parent.last, parent.schedulingDelay = 11, 600*time.Millisecond
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			injectFault(h)
			h.run(laggingTimeout)
			h.expectLagging(false)
			h.run(2 * UpdateInterval)
			h.expectLagging(true)
			h.expectIsolation(false, nil)
			h.nextMSN, h.editInput = 12, nil
			h.run(UpdateInterval)
			h.expectLagging(false)
		})
	}
}

func TestLagOfAPartIncludesTheQueueingDelayOfItsAnnouncement(t *testing.T) {
	const queueingDelay = 800 * time.Millisecond
	h := startHarness(t)
	h.delayAnnouncements("a", "b", "c", "d")
	h.run(peer.HeartbeatInterval + queueingDelay)
	h.editInput = func(input Input) {
		for _, observation := range input.Watches {
			observation.Announcement.Streams[testKey.Stream][testKey.Rendition] = peer.Range{Last: 10, Newest: 10, PartCount: 1, NewestPartCount: 1}
		}
	}
	h.run(laggingTimeout - queueingDelay)
	h.expectLagging(false)
	h.run(UpdateInterval)
	h.expectLagging(true)
}

func TestStreamLagsForViewersOfPartsOnlyIfAnotherParentDoesNoBetter(t *testing.T) {
	for _, isOwnLinkSlow := range []bool{false, true} {
		h := startHarness(t)
		h.run(time.Second)
		h.editInput = func(input Input) {
			input.Heads[testKey] = Head{NextMSN: h.nextMSN, PartTarget: 200 * time.Millisecond, PartHoldBack: 600 * time.Millisecond}
		}
		h.announce(11)
		worstLag := LagNone
		for elapsed := time.Duration(0); elapsed < time.Second; elapsed += UpdateInterval {
			if !isOwnLinkSlow && elapsed >= 500*time.Millisecond {
				h.nextMSN = 12
			}
			h.run(UpdateInterval)
			worstLag = max(worstLag, h.decision.LaggingStreams[testKey.Stream])
		}
		if expected := map[bool]Lag{true: LagForParts}[isOwnLinkSlow]; worstLag != expected {
			t.Errorf("isOwnLinkSlow %t: expected lag %v, got %v", isOwnLinkSlow, expected, worstLag)
		}
	}
}
