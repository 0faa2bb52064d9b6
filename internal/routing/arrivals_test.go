package routing

import (
	"maps"
	"testing"
	"time"
)

// slowDown makes the named edges slow, and lets the time pass in which the others would report the same.
func (n *testNetwork) slowDown(names ...string) {
	n.repeatLoad(3*ExchangeInterval, newSlowLoad(-1, 0), names...)
}

// moveExcess offers sessionCount sessions of edge 0 at once, and returns their number by target.
func (n *testNetwork) moveExcess(sessionCount int, backup string) map[string]int {
	counts := map[string]int{}
	for key := range sessionCount {
		if hop, hasMoved := n.routers["0"].MoveExcess(newTestSession(key, "0", backup, "a"), true, n.now); hasMoved {
			counts[hop.Edge.Name]++
		}
	}
	return counts
}

func TestExcessMovesWithinEachTargetsArrivalRateAndRoom(t *testing.T) {
	describeLoad := func(arrivalRate, sessionRoom int) Load {
		return Load{Viewers: 100, JoinRoom: sessionRoom - 10, SessionRoom: sessionRoom, ArrivalRate: arrivalRate, IsHealthy: true}
	}
	for name, test := range map[string]struct {
		second   Load
		expected map[string]int
	}{
		"UnequalRates":  {describeLoad(40, 500), map[string]int{"1": 60, "2": 20}},
		"LittleRoom":    {describeLoad(400, 6), map[string]int{"1": 60, "2": 6}},
		"UnknownRate":   {describeLoad(0, 500), map[string]int{"1": 60, "2": defaultArrivalRate / 2}},
		"AnotherIsSlow": {newSlowLoad(20, 30), map[string]int{"1": 30}}, // It takes the other half.
	} {
		n := newTestNetwork(describeLoad(120, 500), "a", "a", "a")
		n.slowDown("0")
		n.setLoad(test.second, "2")
		if actual := n.moveExcess(1000, "2"); !maps.Equal(actual, test.expected) {
			t.Errorf("%s: expected the moves %v, got %v", name, test.expected, actual)
		}
		if n.advanceTime(ExchangeInterval); len(n.moveExcess(1000, "2")) > 0 {
			t.Errorf("%s: expected no further move within arrivalWindow", name)
		}
		if n.advanceTime(ExchangeInterval); !maps.Equal(n.moveExcess(1000, "2"), test.expected) {
			t.Errorf("%s: expected as many moves in the next arrivalWindow", name)
		}
	}
}

func TestSessionsStayWhenAllEdgesAreSlowUnlessTheyMustMove(t *testing.T) {
	n := newTestNetwork(newSlowLoad(20, 30), "a", "a", "a", "b")
	if counts := n.moveExcess(100, "3"); len(counts) > 0 {
		t.Errorf("expected no move of the excess, got %v", counts)
	}
	if _, hasMoved := n.routers["0"].Forward(newTestSession(1, "0", "3", "a"), true, n.now); !hasMoved {
		t.Error("expected a required move to take a slow edge")
	}
}

func TestSlowMachinesOfASmallNetworkMoveSessionsAtOnce(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(50, 60), "a", "a", "a", "a", "b", "b", "b", "b")
	n.slowDown("0", "1", "2")
	if counts := n.moveExcess(100, "1"); len(counts) != 5 {
		t.Errorf("expected moves to each of the five edges that are on time, got %v", counts)
	}
}

func TestRequiredMovesSpreadByArrivalRateAndNeverWait(t *testing.T) {
	n, counts := newTestNetwork(newMeasuredLoad(100), "a", "a", "b", "c"), map[string]int{}
	for key := range 30 {
		hop, _ := n.routers["0"].Forward(newTestSession(key, "0", "2", "a"), true, n.now)
		if counts[hop.Edge.Name]++; key == measuredArrivalRate-1 && (counts["1"] != 12 || counts["3"] != 12) {
			t.Errorf("expected 12 of the first 24 sessions on each of the edges 1 and 3, got %v", counts)
		}
	}
	if counts["1"]+counts["3"] != 30 {
		t.Errorf("expected all 30 sessions on edges other than their backup, got %v", counts)
	}
}

func TestJoinsAboveTheArrivalRateOfAZoneGoToTheNextNearest(t *testing.T) {
	n := newTestNetwork(newMeasuredLoad(0), "us/east", "eu/paris", "eu/rome")
	for _, expectedName := range []string{"1", "2", "0"} {
		for range measuredArrivalRate / 2 {
			requireEdge(t, n.routeJoin("0", "eu/paris"), expectedName)
		}
	}
	requireEdge(t, n.routeJoin("0", "eu/paris"), "0", "1", "2") // This edge is on time, so the others probably are.

	n.loads["0"] = Load{JoinRoom: 100, IsHealthy: true, IsSlow: true}
	join := Join{ViewerZone: "eu/paris", NeedsRedirect: true}
	if route := n.routers["0"].RouteJoin(join); route.RetryDelay <= 0 || route.RetryDelay >= time.Second {
		t.Errorf("expected a slow edge to hold the join for under 1 s, got %+v", route)
	}
	requireEdge(t, n.routeJoin("0", "eu/paris"), "")
}

func TestEntryEdgeTakesItsShareOfAZonesArrivalRate(t *testing.T) {
	for _, entryCount := range []int{1, 3} {
		n, viewerCount, nearCount := newTestNetwork(newMeasuredLoad(0), "us/east", "eu/paris", "us/west"), 0, 0
		for period := range 24 {
			for range 6 { // Alone, this is the arrival rate of eu/paris.
				if n.routeJoin("0", "eu/paris").Name == "1" && period >= 12 {
					nearCount++
				}
			}
			viewerCount += 6 * entryCount
			n.repeatLoad(ExchangeInterval, Load{Viewers: viewerCount, JoinRoom: 5000, ArrivalRate: 1000, IsHealthy: true}, "2")
		}
		if expected := 72 / entryCount; nearCount > expected+6 || nearCount < expected-6 {
			t.Errorf("%d entry edges: expected about %d of 72 joins in eu/paris, got %d", entryCount, expected, nearCount)
		}
	}
}

func TestDrainSpreadsALargeAudienceOverItsReloads(t *testing.T) {
	const viewerCount = 8000
	for segmentDuration, expectedCounts := range map[time.Duration][]int{
		time.Second: {501, 2501, 4501, 6501, 8000}, 3 * time.Second: {501, 4501, 8000}, 6 * time.Second: {8000},
	} {
		n := newTestNetwork(Load{Viewers: viewerCount, ArrivalRate: 1000, IsHealthy: true}, "a", "a")
		for second, expectedCount := range expectedCounts {
			n.setLoad(Load{}, "0")
			actualCount := 0
			for key := range uint64(viewerCount) {
				if n.routers["0"].IsDrainMoveDue(key, segmentDuration, n.now) {
					actualCount++
				}
			}
			if n.advanceTime(time.Second); actualCount != expectedCount {
				t.Errorf("segments of %v, after %d s: expected %d due sessions, got %d", segmentDuration, second, expectedCount, actualCount)
			}
		}
	}
}

func TestSmallEdgeIsTheBackupOfFewerSessions(t *testing.T) {
	n, counts := newTestNetwork(Load{Viewers: 600, JoinRoom: 200, SessionRoom: 600, IsHealthy: true}, "a", "b", "c", "d"), map[string]int{}
	n.setLoad(Load{Viewers: 200, JoinRoom: 50, SessionRoom: 100, IsHealthy: true}, "3")
	for range 2400 {
		backup, _ := n.routers["0"].ChooseBackup(hashZoneName("a"))
		counts[backup.Name]++
	}
	if counts["3"] < 250 || counts["3"] > 450 || counts["1"] < counts["2"]-1 || counts["2"] < counts["1"]-1 {
		t.Errorf("expected equal shares for the edges 1 and 2, and about 375 of 2,400 for the one of a quarter of their size, got %v", counts)
	}
}

func TestCommonSlowdownEndsSecondMovesAndThenAll(t *testing.T) {
	for slowCount, expected := range [][2]bool{{true, true}, {true, true}, {true, false}, {false, false}} {
		n := newTestNetwork(newHealthyLoad(50, 60), "a", "a", "a", "a", "a", "a")
		n.slowDown([]string{"0", "1", "2", "3"}[:slowCount+1]...)
		moved := newTestSession(2, "5", "4", "a")
		moved.Via = Via{moved.Primary}
		_, hasFirstMove := n.routers["0"].MoveExcess(newTestSession(1, "0", "4", "a"), true, n.now)
		_, hasSecondMove := n.routers["0"].MoveExcess(moved, true, n.now)
		if actual := [2]bool{hasFirstMove, hasSecondMove}; actual != expected {
			t.Errorf("%d of 5 other edges slow: expected a first and a second move to be %v, got %v", slowCount, expected, actual)
		}
	}
}

func TestMovesWaitForReportsAndSecondOnesOutlastACommonSlowdown(t *testing.T) {
	n, healthy, slow := newTestNetwork(newHealthyLoad(50, 60), "a", "a", "a", "a", "a", "a"), newHealthyLoad(50, 60), newSlowLoad(-1, 0)
	for index, step := range []struct {
		duration    time.Duration
		own, others Load
		// expected has the first move and the second.
		expected [2]bool
	}{
		{time.Second, healthy, healthy, [2]bool{}},
		{ExchangeInterval, slow, healthy, [2]bool{}}, // The others' reports are older than this edge's slowdown.
		{2 * ExchangeInterval, slow, healthy, [2]bool{true, true}},
		{time.Second, slow, slow, [2]bool{}},
		{20 * time.Second, slow, healthy, [2]bool{true, false}}, // The others have stepped their viewers down.
		{11 * time.Second, slow, healthy, [2]bool{true, true}},
	} {
		for range step.duration / ExchangeInterval {
			n.repeatLoad(ExchangeInterval, step.own, "0")
			n.setLoad(step.others, "1", "2", "3", "4", "5")
		}
		mayMove := func(primary string) bool {
			return n.routers["0"].MayMoveExcess(newTestSession(1, primary, "4", "a"), n.now)
		}
		if actual := [2]bool{mayMove("0"), mayMove("5")}; actual != step.expected {
			t.Errorf("step %d: expected a first and a second move to be %v, got %v", index, step.expected, actual)
		}
	}
}
