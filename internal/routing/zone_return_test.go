package routing

import (
	"testing"
	"time"
)

// requireReturn reloads at edge 2 every second until that starts a return, which must take at most timeout.
func (n *testNetwork) requireReturn(t *testing.T, session Session, reload Reload, timeout time.Duration) {
	t.Helper()
	for deadline := n.now.Add(timeout); !n.now.After(deadline); n.advanceTime(time.Second) {
		if _, exists := n.routers["2"].ReturnHome(session, reload, func(Edge) bool { return true }, n.now); exists {
			return
		}
	}
	t.Fatalf("expected a return within %v", timeout)
}

func (n *testNetwork) requireForward(t *testing.T, session Session, reload Reload, expected bool) {
	t.Helper()
	if _, exists := n.routers["2"].FindForward(session, reload, n.now); exists != expected {
		t.Fatalf("FindForward(%+v) returned %t, expected %t", reload, exists, expected)
	}
}

func TestTimeoutsInEncoderOutagesDoNotDelayTheNextReturn(t *testing.T) {
	n, session := newTestNetwork(newHealthyLoad(5, 10), "a", "a", "b"), newTestSession(1, "0", "2", "a")
	for range 5 {
		video := Reload{PlaylistHash: 1, SegmentDuration: time.Second}
		n.requireReturn(t, session, video, returnDelay)
		n.advanceTime(2 * time.Second)
		video.IsOverdue = true
		n.requireForward(t, session, video, false)
	}
}

func TestLateRequestForALongerPlaylistDoesNotDisableReturns(t *testing.T) {
	n, session := newTestNetwork(newHealthyLoad(5, 10), "a", "a", "b"), newTestSession(1, "0", "2", "a")
	video, subtitles := Reload{PlaylistHash: 1, SegmentDuration: time.Second}, Reload{PlaylistHash: 2, SegmentDuration: 2 * time.Second}
	n.requireReturn(t, session, video, returnDelay)
	n.requireForward(t, session, subtitles, true)
	n.advanceTime(4 * time.Second)
	n.requireForward(t, session, subtitles, false)
	n.requireReturn(t, session, video, 2*returnDelay)
}

func TestSessionsReturnOnlyAfterAnEdgeWasUpAsLongAsItWasDown(t *testing.T) {
	for outageDuration, expectedDelay := range map[time.Duration]time.Duration{7 * time.Second: 8 * time.Second, time.Hour: maxRecoveryDelay} {
		n, session := newTestNetwork(newHealthyLoad(5, 10), "a", "a", "b"), newTestSession(1, "0", "2", "a")
		n.setLoad(Load{}, "0")
		for range outageDuration/time.Second - 1 { // The player needs 2 s to notice the outage.
			requireEdge(t, n.reloadAway(session, 1, true), "")
		}
		n.setLoad(newHealthyLoad(5, 10), "0")
		for range expectedDelay/time.Second - 1 {
			requireEdge(t, n.reloadAway(session, 1, true), "")
		}
		requireEdge(t, n.reloadAway(session, 1, true), "0")
	}
}

func TestOnlyReturnsWithoutPlaybackDoubleTheDelay(t *testing.T) {
	n, session := newTestNetwork(newHealthyLoad(5, 10), "a", "a", "b"), newTestSession(1, "0", "2", "a")
	video := Reload{PlaylistHash: 1, SegmentDuration: time.Second, LastMSN: 100, AwaitedMSN: 101}
	for _, playedCount := range []uint64{10, 10, 10, 0} {
		n.requireReturn(t, session, video, returnDelay)
		n.advanceTime(10 * time.Second)
		video.LastMSN, video.AwaitedMSN = video.LastMSN+10, video.AwaitedMSN+playedCount
		n.requireForward(t, session, video, false)
	}
	for range 2 * returnDelay / time.Second {
		requireEdge(t, n.reloadAway(session, 1, true), "")
	}
	requireEdge(t, n.reloadAway(session, 1, true), "0")
}

func TestReturnsAndTheirChecksReachOneEdgeAtALimitedRate(t *testing.T) {
	n := newTestNetwork(newMeasuredLoad(0), "a", "a", "b", "a", "a")
	var checkCount, returnCount int
	for second := range 5 { // The first returns are due in second 3, and the check that they start succeeds in second 4.
		n.advanceTime(time.Second - ExchangeInterval)
		n.advanceTime(ExchangeInterval)
		for key := range 1000 {
			isReachable := func(Edge) bool { checkCount++; return second == 4 }
			if _, exists := n.routers["2"].ReturnHome(newTestSession(key, "0", "2", "a"), Reload{SegmentDuration: time.Second}, isReachable, n.now); exists {
				returnCount++
			}
		}
	}
	if returnCount != 2*12 || checkCount != 3*12 {
		t.Errorf("expected %d returns in each of two windows, got %d returns and %d checks", 12, returnCount, checkCount)
	}
}

func TestReturnIsRepeatedIfItsTargetWasFailing(t *testing.T) {
	n, session := newTestNetwork(newHealthyLoad(5, 10), "a", "a", "b"), newTestSession(1, "0", "2", "a")
	video := Reload{PlaylistHash: 1, SegmentDuration: time.Second}
	n.requireReturn(t, session, video, returnDelay)
	n.requireForward(t, session, video, false)
	n.setLoad(Load{}, "0")
	requireEdge(t, n.reloadAway(session, 1, true), "")
	n.setLoad(newHealthyLoad(5, 10), "0")
	n.requireReturn(t, session, video, maxRecoveryDelay)
}

func TestAllPlaylistsReturnToTheEdgeThatForwardedThem(t *testing.T) {
	n, session := newTestNetwork(newHealthyLoad(5, 10), "a", "c", "b"), newTestSession(1, "0", "1", "a")
	session.Via = Via{session.Backup, session.Primary}
	video, subtitles := Reload{PlaylistHash: 1, SegmentDuration: time.Second}, Reload{PlaylistHash: 2, SegmentDuration: time.Second}
	n.requireReturn(t, session, subtitles, returnDelay)
	n.requireForward(t, session, video, true)
	n.requireForward(t, session, video, false)
}
