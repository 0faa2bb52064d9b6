package routing

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"
)

var testStart = time.Unix(1_800_000_000, 0)

// testNetwork is a set of routers that read one table.
type testNetwork struct {
	now     time.Time
	table   Table
	edges   []Edge
	loads   map[string]Load
	routers map[string]*Router
	contact Contact
}

func newSeededRouter(seed uint64, getLoad func() Load) *Router {
	router := NewRouter(getLoad)
	router.SetSeed(seed)
	return router
}

// newTestNetwork returns edges named 0, 1 and so on in the given zones, each with the given load.
func newTestNetwork(load Load, zones ...string) *testNetwork {
	n := &testNetwork{now: testStart, loads: map[string]Load{}, routers: map[string]*Router{}, contact: Contact{HasLiveMedia: true}}
	for index, zone := range zones {
		name := fmt.Sprint(index)
		n.edges = append(n.edges, Edge{Name: name, URL: name, Host: name, Zone: zone})
		n.routers[name] = newSeededRouter(uint64(index), func() Load { return n.loads[name] })
	}
	n.applyEdges()
	for _, edge := range n.edges {
		n.setLoad(load, edge.Name)
	}
	return n
}

func (n *testNetwork) applyEdges() {
	n.table.SetNetwork(NewNetwork(n.edges))
	for name, router := range n.routers {
		router.SetNetwork(NewNetwork(n.edges), name)
	}
}

func newHealthyLoad(joinRoom, sessionRoom int) Load {
	return Load{Viewers: 100 - joinRoom, JoinRoom: joinRoom, SessionRoom: sessionRoom, IsHealthy: true}
}

func (n *testNetwork) setLoad(load Load, names ...string) {
	for _, name := range names {
		n.loads[name] = load
		n.table.SetOwnLoad(name, n.routers[name].GetOwnLoad(), n.now)
	}
	n.advanceTime(0)
}

func (n *testNetwork) advanceTime(duration time.Duration) {
	n.now = n.now.Add(duration)
	for _, router := range n.routers {
		router.Update(&n.table, n.contact, n.now)
	}
}

// routeJoin returns the edge that the one called name chooses for a viewer from zone, or the zero Edge.
func (n *testNetwork) routeJoin(name, zone string) Edge {
	return n.routers[name].RouteJoin(Join{ViewerZone: zone, NeedsRedirect: true, WaitTime: maxJoinWaitTime}).Hop.Edge
}

func hashEdgeName(name string) EdgeID { return EdgeID(xxhash.Sum64String(name)) }

func hashZoneName(name string) ZoneID { return ZoneID(xxhash.Sum64String(name)) }

func newTestSession(key int, primary, backup, zone string) Session {
	return Session{Key: uint64(key), Primary: hashEdgeName(primary), Backup: hashEdgeName(backup), HomeZone: hashZoneName(zone)}
}

func requireEdge(t *testing.T, actual Edge, expectedNames ...string) {
	t.Helper()
	if !slices.Contains(expectedNames, actual.Name) {
		t.Fatalf("expected one of the edges %q, got %q", expectedNames, actual.Name)
	}
}

func TestJoinUsesTheNearestZoneWithRoom(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(5, 10), "us/east", "eu/paris", "eu/rome", "eu/paris")
	for _, expectedNames := range [][]string{{"1", "3"}, {"2"}, {"0"}, {""}} {
		for range 5 {
			requireEdge(t, n.routeJoin("0", "eu/paris"), expectedNames...)
		}
		if expectedNames[0] != "" {
			n.setLoad(newHealthyLoad(0, 5), expectedNames...)
		}
	}
}

func TestEdgeAdmitsAJoinUnlessAnotherIsClearlyBetter(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(50, 60), "a", "a", "a", "b")
	for _, test := range []struct {
		ownRoom         int
		join            Join
		expectedIsLocal bool
	}{
		{49, Join{ViewerZone: "a"}, true},
		{40, Join{ViewerZone: "a"}, false},
		{90, Join{ViewerZone: "b"}, false},
		{90, Join{ViewerZone: "a", IsRefusedHere: true}, false},
		{40, Join{ViewerZone: "a", Via: Via{hashEdgeName("1")}}, true},
		{40, Join{ViewerZone: "a", Via: Via{hashEdgeName("3")}}, false},
		{50, Join{ViewerZone: "b", Via: Via{hashEdgeName("3")}}, true},
	} {
		n.setLoad(newHealthyLoad(test.ownRoom, 60), "0")
		if route := n.routers["0"].RouteJoin(test.join); route.IsLocal != test.expectedIsLocal || route.IsLocal == (route.Hop.Via != nil) {
			t.Errorf("expected %+v, got %+v", test, route)
		}
	}
}

func TestBurstUnderASharedNameIsSpreadEvenly(t *testing.T) {
	n, counts := newTestNetwork(newHealthyLoad(100, 100), "a", "a", "a"), map[string]int{}
	for range 150 {
		counts[n.routeJoin("0", "a").Name]++
	}
	if counts["0"] > 55 || counts["1"] > 55 || counts["2"] > 55 {
		t.Errorf("expected about 50 redirects to each edge, got %v", counts)
	}
}

func TestJoinWaitsForReportsOfRedirectsThatMayHaveFilledAnEdge(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(10, 20), "a", "a")
	n.setLoad(newHealthyLoad(0, 10), "0")
	for range 10 {
		requireEdge(t, n.routeJoin("0", "a"), "1")
	}
	// The first update cannot show those viewers. The second shows that they have not followed their redirects.
	for _, expectsWait := range []bool{true, false} {
		n.advanceTime(ExchangeInterval)
		if route := n.routers["0"].RouteJoin(Join{ViewerZone: "a"}); route.RetryDelay > 0 != expectsWait {
			t.Errorf("expectsWait is %t, got %+v", expectsWait, route)
		}
	}
}

func TestCollidingNamesGetDistinctIDs(t *testing.T) {
	edges := []Edge{{Name: "first", Zone: "zone-246"}, {Name: "second", Zone: "zone-428"}}
	for names := map[EdgeID]string{}; len(edges) == 2; {
		name := fmt.Sprint("edge-", len(names))
		if other, exists := names[hashEdgeName(name)]; exists {
			edges = append(edges, Edge{Name: name}, Edge{Name: other})
		}
		names[hashEdgeName(name)] = name
	}
	network := NewNetwork(edges)
	slices.Reverse(edges)
	reversed, zoneIDs := NewNetwork(edges), map[ZoneID]bool{}
	for name, edge := range network.edgesByName {
		if zoneIDs[edge.ZoneID] = true; edge.ID != reversed.edgesByName[name].ID || edge.ZoneID != reversed.edgesByName[name].ZoneID {
			t.Errorf("%s: expected IDs that do not depend on the order of the edges", name)
		}
	}
	if len(network.edgesByID) != 4 || len(zoneIDs) != 3 || network.edgesByName["first"].ID != hashEdgeName("first") {
		t.Errorf("expected 4 edge IDs and 3 zone IDs, and the hash for a name without a collision; got %d and %d", len(network.edgesByID), len(zoneIDs))
	}
}

func TestJoinsLeaveRoomForViewersDisplacedToAnotherZone(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(-15, 5), "a", "b", "b")
	n.setLoad(newHealthyLoad(30, 50), "0")
	if n.routeJoin("0", "a").Name != "" || !n.routers["0"].IsRestoringReserve() {
		t.Error("expected the restarted zone to refuse joins")
	}
}

func TestRestartedEdgeAssumesTheLimitOfTheOthers(t *testing.T) {
	n := newTestNetwork(Load{Viewers: 1500, JoinRoom: -500, IsHealthy: true}, "a", "a", "a")
	if n.setLoad(Load{JoinRoom: 100_000, SessionRoom: 100_000, IsHealthy: true}, "0"); !n.routers["0"].IsRestoringReserve() {
		t.Error("expected the edge without a measurement to refuse joins")
	}
}

func TestEdgeThatWasCutOffWaitsForNewReports(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(0, 10), "a", "b")
	n.advanceTime(time.Second)
	n.setLoad(Load{}, "0")
	if n.setLoad(newHealthyLoad(10, 20), "0"); !n.routers["0"].IsLoadingReports(n.now) {
		t.Error("expected joins to wait, because the edge's viewers may be in the other zone")
	}
	parent := n.table.Reports.AddParent("parent", false)
	n.table.Reports.SetParents([]string{"parent"})
	if _, err := parent.ReceiveDigest([]byte{0, 1, 0}, n.now.Add(time.Millisecond)); err != nil { // The digest has no changes.
		t.Fatal(err)
	}
	if n.setLoad(newHealthyLoad(-10, 0), "1"); n.routers["0"].IsLoadingReports(n.now) {
		t.Error("expected the new report to end the wait")
	}
}

func newSlowLoad(joinRoom, sessionRoom int) Load {
	load := newHealthyLoad(joinRoom, sessionRoom)
	load.IsSlow = true
	return load
}

func TestEdgesOfOneSlowMachineMoveSessionsAtOnce(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(50, 60), "a", "a", "a", "a", "b", "b", "b", "b", "c", "c", "c", "c")
	n.repeatLoad(time.Second, newSlowLoad(-1, 0), "0", "1", "2")
	if _, hasMoved := n.routers["0"].MoveExcess(newTestSession(1, "0", "1", "a"), true, n.now); !hasMoved {
		t.Error("expected a move, because most of the network is on time")
	}
}

func TestLateEdgePrefersJoinRoomOnAnotherMachineToTheReserve(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(20, 30), "a", "a", "a", "b", "c")
	n.edges[1].Host = n.edges[0].Host
	n.applyEdges()
	n.setLoad(newHealthyLoad(0, 30), "2", "4")
	n.slowDown("0")
	for key, expectedName := range []string{"3", "1"} {
		hop, _ := n.routers["0"].MoveExcess(newTestSession(key, "0", "4", "a"), true, n.now)
		requireEdge(t, hop.Edge, expectedName)
		n.setLoad(newHealthyLoad(0, 30), expectedName)
	}
}

func TestSlowEdgeGetsJoinsOnlyIfNoOtherHasRoom(t *testing.T) {
	n := newTestNetwork(Load{Viewers: 500, JoinRoom: 500, SessionRoom: 600, IsHealthy: true}, "a", "a", "a")
	n.setLoad(Load{JoinRoom: 1000, SessionRoom: 1100, IsHealthy: true, IsSlow: true}, "0")
	for range 100 {
		if n.routers["0"].RouteJoin(Join{ViewerZone: "a"}).IsLocal || n.routers["1"].RouteJoin(Join{ViewerZone: "a"}).Hop.Edge.Name == "0" {
			t.Fatal("expected the slow edge to get no join")
		}
	}
	n.setLoad(newHealthyLoad(0, 10), "1", "2")
	n.repeatLoad(arrivalWindow, newHealthyLoad(0, 10), "1", "2") // The 100 joins have used up the zone's arrival rate.
	requireEdge(t, n.routers["1"].RouteJoin(Join{ViewerZone: "a"}).Hop.Edge, "0")
}

func TestBackupIsOutsideTheFailureDomain(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(5, 10), "eu/paris", "eu/paris", "eu/paris", "eu/rome", "us/east")
	n.edges[1].Host = n.edges[0].Host
	n.applyEdges()
	for index, expectedName := range []string{"3", "4", "3", "2", "1", "3"} {
		backup, _ := n.routers["0"].ChooseBackup(hashZoneName("eu/paris"))
		if requireEdge(t, backup, expectedName); index == 2 { // Until now, the edge's own zone may have been the one that failed.
			n.advanceTime(deficitTimeout)
		}
		n.setLoad(Load{}, expectedName)
	}
}

func TestForwardIsStableUntilItsTargetFails(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(0, 1), "a", "a", "b", "b", "c")
	router, session := n.routers["2"], newTestSession(1, "0", "2", "a")
	// The zone that the player has left comes last, and in it the edge that is the player's next attempt.
	for _, expectedName := range []string{"3", "4", "1", "0"} {
		hop, _ := router.Forward(session, false, n.now)
		requireEdge(t, hop.Edge, expectedName)
		n.setLoad(newHealthyLoad(-1, 0), expectedName)
		hop, _ = router.FindForward(session, Reload{}, n.now)
		requireEdge(t, hop.Edge, expectedName)
		n.setLoad(Load{}, expectedName)
		hop, _ = router.FindForward(session, Reload{}, n.now)
		requireEdge(t, hop.Edge, "")
	}
	if n.advanceTime(placementRetention + time.Second); router.HasPlacement(session.Key) {
		t.Error("expected the placement to expire")
	}
}

// Every edge sheds the session while the reports still show room, and the player starts each reload at a listed edge.
func TestEdgesThatAllShedOneSessionNeverFormALoop(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := newTestNetwork(newHealthyLoad(5, 10), rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b"}), 2, 6).Draw(t, "zones")...)
		isPlaying := map[string]bool{"0": true, "1": rapid.Bool().Draw(t, "playsOnBoth")}
		for _, name := range rapid.SliceOfN(rapid.SampledFrom([]string{"0", "1"}), 1, 10).Draw(t, "reloads") {
			session, path := newTestSession(1, "0", "1", "a"), []string{name}
			maxRedirectCount := maxHopCount
			for {
				hop, exists := n.routers[name].FindForward(session, Reload{}, n.now)
				if !exists {
					hop, exists = n.routers[name].Forward(session, isPlaying[name], n.now)
				}
				if !exists {
					break
				}
				if isPlaying[name] { // Each edge gives the session up once, which starts a new Via.
					isPlaying[name], maxRedirectCount = false, len(path)-1+maxHopCount
				}
				if name, session.Via, path = hop.Edge.Name, ParseVia(hop.Via.String()), append(path, hop.Edge.Name); len(path)-1 > maxRedirectCount {
					t.Fatalf("expected at most %d redirects, got the path %v", maxRedirectCount, path)
				}
			}
		}
	})
}

// reloadAway makes one reload of session at edge 2, a second after the previous one, and returns the redirect's target.
func (n *testNetwork) reloadAway(session Session, playlistHash uint64, isReachable bool) Edge {
	n.advanceTime(time.Second)
	reload := Reload{PlaylistHash: playlistHash, SegmentDuration: time.Second}
	hop, exists := n.routers["2"].FindForward(session, reload, n.now)
	if !exists {
		hop, _ = n.routers["2"].ReturnHome(session, reload, func(Edge) bool { return isReachable }, n.now)
	}
	return hop.Edge
}

func TestSessionReturnsWhenItsZoneHasRoomAndStaysIfItComesBack(t *testing.T) {
	const video, audio = 1, 2
	n, session := newTestNetwork(newHealthyLoad(0, 10), "a", "a", "b"), newTestSession(1, "0", "2", "a")
	for range 10 {
		requireEdge(t, n.reloadAway(session, video, true), "")
	}
	n.setLoad(newHealthyLoad(5, 15), "1")
	requireEdge(t, n.reloadAway(session, video, true), "")
	n.setLoad(newHealthyLoad(5, 15), "0")
	requireEdge(t, n.reloadAway(session, video, false), "")
	requireEdge(t, n.reloadAway(session, video, true), "0")
	requireEdge(t, n.reloadAway(session, audio, true), "0")
	for index := range uint64(1000) {
		requireEdge(t, n.reloadAway(session, audio-index%2, true), "")
	}
}

func TestViewerFromAnotherZoneGetsItsBackupThere(t *testing.T) {
	n := newTestNetwork(newHealthyLoad(0, 10), "eu/paris", "eu/rome", "us/east")
	for _, expectedName := range []string{"2", "1"} {
		backup, _ := n.routers["0"].ChooseBackup(hashZoneName("us/east"))
		requireEdge(t, backup, expectedName)
		n.setLoad(Load{}, expectedName)
	}
}

func TestSteeredSessionReturnsOnlyBySteering(t *testing.T) {
	n, session := newTestNetwork(newHealthyLoad(5, 10), "a", "a", "b"), newTestSession(1, "0", "2", "a")
	n.routers["2"].RecordSteering(session.Key, session.Primary, n.now)
	for range 60 {
		requireEdge(t, n.reloadAway(session, 1, true), "")
	}
	if !n.routers["0"].ShouldSteerHere(session.HomeZone, session.Backup) || n.routers["2"].ShouldSteerHere(session.HomeZone, session.Primary) {
		t.Error("expected only the edge in the home zone to steer the player to itself")
	}
}

func TestReserveCoversTheLargestEdgeOrZone(t *testing.T) {
	for _, test := range []struct {
		zones      []string
		coversZone bool
		expected   float64
	}{
		{[]string{"a"}, true, 0},
		{[]string{"a", "a", "a", "a"}, true, 1.0 / 3},
		{[]string{"a", "a", "a", "a", "b"}, false, 1.0 / 3},
		{[]string{"a", "b", "b", "c", "c"}, false, 0.25},
		{[]string{"a", "b", "b", "b"}, true, 3},
	} {
		edges := newTestNetwork(Load{}, test.zones...).edges
		if actual := ComputeReserveRatio(edges[0], edges[1:], test.coversZone, func(Edge) float64 { return 7 }); math.Abs(actual-test.expected) > 1e-9 {
			t.Errorf("expected %+v, got %g", test, actual)
		}
	}
}

func FuzzParseVia(f *testing.F) {
	f.Add(Via{1, math.MaxUint32}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if via := ParseVia(text); len(via) > maxHopCount || !slices.Equal(ParseVia(via.String()), via) {
			t.Errorf("%q: expected a bounded list that survives a round trip, got %v", text, via)
		}
	})
}
