package routing

import (
	"testing"
	"time"
)

// measuredArrivalRate allows 12 arrivals in an arrivalWindow.
const measuredArrivalRate = 24

// newMeasuredLoad returns the load of an edge whose measured capacity is 1,000 viewers.
func newMeasuredLoad(viewerCount int) Load {
	return Load{Viewers: viewerCount, JoinRoom: 730 - viewerCount, SessionRoom: 900 - viewerCount, ArrivalRate: measuredArrivalRate, Utilization: viewerCount / 10, IsHealthy: true}
}

func TestBusyZonePassesJoinsOnlyToAnEmptierSibling(t *testing.T) {
	for _, test := range []struct {
		parisCount, romeCount int
		expectedName          string
	}{{360, 0, "1"}, {370, 0, "2"}, {600, 520, "1"}, {600, 480, "2"}, {720, 720, "1"}, {720, 730, "1"}, {730, 730, "0"}} {
		n := newTestNetwork(newMeasuredLoad(0), "us/east", "eu/paris", "eu/rome")
		n.setLoad(newMeasuredLoad(test.parisCount), "1")
		n.setLoad(newMeasuredLoad(test.romeCount), "2")
		for _, entry := range n.edges {
			if actual := n.routeJoin(entry.Name, "eu/paris").Name; actual != test.expectedName {
				t.Errorf("%+v: edge %s chose edge %q", test, entry.Name, actual)
			}
		}
	}
}

func TestSessionReturnsOnlyToSpareRoom(t *testing.T) {
	for _, test := range []struct {
		listedCount, otherCount, awayCount int
		expectedName                       string
	}{{100, 100, 500, "0"}, {450, 450, 700, "0"}, {500, 500, 600, ""}, {750, 0, 600, ""}} {
		n, session := newTestNetwork(newMeasuredLoad(test.awayCount), "a", "a", "b"), newTestSession(1, "0", "2", "a")
		n.setLoad(newMeasuredLoad(test.listedCount), "0")
		n.setLoad(newMeasuredLoad(test.otherCount), "1")
		var actual Edge
		for deadline := n.now.Add(10 * time.Second); actual.Name == "" && n.now.Before(deadline); {
			actual = n.reloadAway(session, 1, true)
		}
		if isSteered := n.routers["0"].ShouldSteerHere(session.HomeZone, session.Backup); actual.Name != test.expectedName || isSteered != (test.expectedName != "") {
			t.Errorf("%+v: got a return to edge %q, and ShouldSteerHere %t", test, actual.Name, isSteered)
		}
	}
}

func TestLateEdgeOfASmallZoneSpreadsItsSessionsOverOtherZones(t *testing.T) {
	n, counts := newTestNetwork(newMeasuredLoad(100), "a", "a", "b", "c", "c", "c", "c"), map[string]int{}
	n.slowDown("0")
	for key := range 60 {
		hop, _ := n.routers["0"].MoveExcess(newTestSession(key, "0", "2", "a"), true, n.now)
		counts[hop.Edge.Zone]++
	}
	if counts["a"] != 12 || counts["c"] != 60-12 {
		t.Errorf("expected %d of 60 sessions in zone a and the others in zone c, got %v", 12, counts)
	}
}

func TestViewerWhomABusyZonePassesOnBelongsToItsSibling(t *testing.T) {
	n := newTestNetwork(newMeasuredLoad(500), "us/east", "eu/paris", "eu/rome")
	requireHome := func(name, expected string) {
		t.Helper()
		if actual, _ := n.routers[name].FindHomeZone("eu/paris"); actual != hashZoneName(expected) {
			t.Errorf("edge %s: expected the home zone %s", name, expected)
		}
	}
	requireHome("0", "eu/paris")
	requireHome("2", "eu/rome")
	n.setLoad(Load{}, "1")
	requireHome("2", "eu/paris")
}
