package loadtable_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadtable"
	"github.com/segrelay/segrelay/internal/loadtable/loadtabletest"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/topology"
)

type testNode struct {
	loadtabletest.Node
	table *loadtable.Table
	id    loadtable.EdgeID
	zone  string
	load  loadtable.Load
	// clockOffset is added to the time of the edge's records.
	clockOffset time.Duration
}

type testTree struct {
	loadtabletest.Tree
	nodes, edges []*testNode
	byName       map[string]*testNode
}

func newTestTree(sizes config.TierSizes, zoneCount int) *testTree {
	tree := &testTree{Tree: loadtabletest.Tree{Now: time.Unix(1_800_000_000, 0), LinkDelay: 20 * time.Millisecond}, byName: map[string]*testNode{}}
	cluster := &config.Cluster{Nodes: config.NewLocalNodes(sizes, 1)}
	for index := range cluster.Nodes {
		entry := &cluster.Nodes[index]
		entry.Zone = fmt.Sprint("zone-", index%zoneCount)
		node := &testNode{id: loadtable.EdgeID(xxhash.Sum64String(entry.Name)), zone: entry.Zone}
		node.Name, node.Height = entry.Name, 3-slices.Index(config.ListTiers(), entry.Tier)
		if tree.nodes, tree.byName[node.Name] = append(tree.nodes, node), node; node.Height == 0 {
			node.load = loadtable.Load{Viewers: 1000 + index, JoinRoom: 9000 - index%1000, SessionRoom: 12_000, ArrivalRate: 900, Utilization: 20, IsHealthy: true}
			tree.edges = append(tree.edges, node)
		}
	}
	for name, ranking := range topology.RankParents(cluster) {
		for _, parent := range ranking[:min(len(ranking), 8)] {
			tree.byName[name].Ranking = append(tree.byName[name].Ranking, &tree.byName[parent].Node)
		}
	}
	for _, node := range tree.nodes {
		tree.startNode(node)
	}
	tree.Run(2 * time.Second)
	return tree
}

func (t *testTree) startNode(node *testNode) {
	if node.table = (&loadtable.Table{}); node.Height == 0 {
		node.ExchangeOwnLoad = func(now time.Time) {
			node.table.SetLocalEdge(node.id, loadtable.Registration{Zone: node.zone, URL: "https://" + node.Name + ".example.com"}, node.load, now.Add(node.clockOffset))
			node.table.Update(now)
		}
	}
	t.Start(&node.Node, node.table)
}

func (n *testNode) isHealthy() bool { return n.IsRunning() && n.load.IsHealthy }

// checkHealth returns an error if an observer that runs misjudges the health of any edge.
func (t *testTree) checkHealth(observers []*testNode) error {
	for _, observer := range observers {
		if !observer.IsRunning() {
			continue
		}
		view := observer.table.GetView(t.Now)
		for _, edge := range t.edges {
			if load, _ := view.GetLoad(edge.id); load.IsHealthy != edge.isHealthy() {
				return fmt.Errorf("%s: expected %s with IsHealthy %t", observer.Name, edge.Name, edge.isHealthy())
			}
		}
	}
	return nil
}

func (t *testTree) sumLoads() map[string]loadtable.Totals {
	sums := map[string]loadtable.Totals{}
	for _, edge := range t.edges {
		sum := sums[edge.zone]
		if edge.isHealthy() {
			sum.AddLoad(edge.load)
		}
		sums[edge.zone] = sum
	}
	return sums
}

// checkViews is checkHealth that also requires exact totals, and an exact sample of the observer's zone.
func (t *testTree) checkViews(observers []*testNode) error {
	sums := t.sumLoads()
	for _, observer := range observers {
		if !observer.IsRunning() {
			continue
		}
		view, exactCount := observer.table.GetView(t.Now), 0
		for zone, expected := range sums {
			if actual := view.GetTotals(zone); actual != expected {
				return fmt.Errorf("%s: expected the totals %+v for %s, got %+v", observer.Name, expected, zone, actual)
			}
		}
		for _, edge := range t.edges {
			if load, isExact := view.GetLoad(edge.id); isExact && edge.isHealthy() {
				if exactCount++; load != edge.load {
					return fmt.Errorf("%s: expected the load %+v for %s, got %+v", observer.Name, edge.load, edge.Name, load)
				}
			}
		}
		if expected := min(sums[observer.zone].HealthyCount, 16); exactCount < expected {
			return fmt.Errorf("%s: expected at least %d exact loads, got %d", observer.Name, expected, exactCount)
		}
	}
	return t.checkHealth(observers)
}

func TestViewsBecomeExactAfterAnyFaults(t *testing.T) {
	for seed := range uint64(testutil.SelectByMode(12, 300)) {
		random := rand.New(rand.NewPCG(seed, 1))
		tree := newTestTree(config.TierSizes{Origins: 2, Shields: 3 * random.IntN(2), Regionals: 6 * random.IntN(2), Edges: 2 + random.IntN(120)}, 1+random.IntN(3))
		for range 60 {
			node := tree.nodes[random.IntN(1+random.IntN(len(tree.nodes)))] // The upper tiers come first.
			switch random.IntN(5) {
			case 0:
				tree.Crash(&node.Node)
			case 1:
				tree.Hang(&node.Node)
			case 2:
				tree.Resume(&node.Node)
			case 3:
				node.clockOffset = time.Duration(random.IntN(3)-1) * time.Second / 4
				tree.startNode(node)
			default:
				node.load.JoinRoom, node.load.IsHealthy = random.IntN(3), random.IntN(4) > 0
			}
			tree.Run(time.Duration(random.IntN(400)) * time.Millisecond)
		}
		for _, node := range tree.nodes {
			if node.Height > 0 {
				tree.Resume(&node.Node)
			}
		}
		if tree.Run(4 * time.Second); tree.checkViews(tree.edges) != nil {
			t.Errorf("seed %d: %v", seed, tree.checkViews(tree.edges))
		}
	}
}

var largeZones = config.TierSizes{Origins: 2, Shields: 4, Regionals: 12, Edges: 240}

func TestFailedRelaysMarkNoEdgeDownAndKeepTheTotalsClose(t *testing.T) {
	for name, fail := range map[string]func(*testTree, *loadtabletest.Node){"Hang": (*testTree).Hang, "Crash": (*testTree).Crash} {
		tree := newTestTree(largeZones, 2)
		for _, name := range []string{"origin-1", "shield-1", "regional-1"} {
			fail(tree, &tree.byName[name].Node)
		}
		for range 60 {
			tree.Run(50 * time.Millisecond)
			testutil.Must(t, tree.checkHealth(tree.edges[:30]))
			for zone, expected := range tree.sumLoads() {
				if actual := tree.edges[0].table.GetView(tree.Now).GetTotals(zone); max(actual.Viewers-expected.Viewers, expected.Viewers-actual.Viewers) > expected.Viewers/20 {
					t.Fatalf("%s: expected about %d viewers in %s, got %d", name, expected.Viewers, zone, actual.Viewers)
				}
			}
		}
		testutil.Must(t, tree.checkViews(tree.edges))
	}
}

func TestEveryEdgeLearnsOfACrashAtOnceAndOfAHangAfterTheTimeout(t *testing.T) {
	tree := newTestTree(largeZones, 2)
	tree.Crash(&tree.edges[0].Node)
	tree.Run(200 * time.Millisecond)
	testutil.Must(t, tree.checkHealth(tree.edges))
	tree.Hang(&tree.edges[1].Node)
	tree.Run(loadtable.SilenceTimeout + loadtable.ExchangeInterval)
	testutil.Must(t, tree.checkHealth(tree.edges))
}

// runPauses lets edges alternate between a pause of 1.5 s and 250 ms of work. It returns the number of pauses at whose end the last edge
// of the tree counted the first of them as down.
func (t *testTree) runPauses(edges []*testNode, pauseCount int) (downCount int) {
	for range pauseCount {
		for _, edge := range edges {
			t.Hang(&edge.Node)
		}
		t.Run(1500 * time.Millisecond)
		if load, _ := t.edges[len(t.edges)-1].table.GetView(t.Now).GetLoad(edges[0].id); !load.IsHealthy {
			downCount++
		}
		for _, edge := range edges {
			t.Resume(&edge.Node)
		}
		t.Run(loadtable.ExchangeInterval)
	}
	return downCount
}

func TestEdgesThatAreAllLateAreRemovedOnceButOneAloneEveryTime(t *testing.T) {
	tree := newTestTree(config.TierSizes{Origins: 2, Regionals: 4, Edges: 60}, 1)
	if actual := tree.runPauses(tree.edges[:1], 8); actual != 8 {
		t.Errorf("expected one edge to be down in each of 8 pauses, got %d", actual)
	}
	if actual := tree.runPauses(tree.edges[:50], 8); actual != 1 {
		t.Errorf("expected 50 edges to be down only in their first pause, got %d", actual)
	}
	tree.Run(10 * time.Second)
	if actual := tree.runPauses(tree.edges[:1], 1); actual != 1 {
		t.Error("expected the usual timeout after the overload")
	}
}

func TestRepeatedFailuresOfManyEdgesShareABudgetAndEndExact(t *testing.T) {
	tree := newTestTree(config.TierSizes{Origins: 2, Shields: 4, Regionals: 12, Edges: 600}, 2)
	observer, flapping := tree.edges[0], tree.edges[1:]
	runCycle := func(upDuration time.Duration) {
		for _, edge := range flapping {
			tree.Crash(&edge.Node)
		}
		tree.Run(2 * time.Second)
		for _, edge := range flapping {
			tree.Resume(&edge.Node)
		}
		tree.Run(upDuration)
	}
	runCycle(time.Second)
	runCycle(time.Second)
	observer.ReceivedBytes = 0
	runCycle(time.Second)
	runCycle(time.Second)
	if t.Logf("result: %d bytes a second", observer.ReceivedBytes/6); observer.ReceivedBytes > 6*4000 { // Each cycle's changes take 35 kB.
		t.Errorf("expected at most 4 kB/s, got %d bytes in 6 s", observer.ReceivedBytes)
	}
	testutil.Must(t, tree.checkHealth(tree.edges[:20]))
	for _, edge := range flapping {
		tree.Crash(&edge.Node)
	}
	tree.Run(32 * time.Second) // Each of three tiers may hold a failure for 10 s.
	testutil.Must(t, tree.checkHealth([]*testNode{observer}))
}

func TestEdgeThatRestartsWithAnEarlierClockBecomesHealthy(t *testing.T) {
	tree := newTestTree(config.TierSizes{Origins: 2, Regionals: 2, Edges: 4}, 1)
	tree.edges[0].clockOffset = -time.Hour
	tree.startNode(tree.edges[0])
	tree.Run(2 * time.Second)
	testutil.Must(t, tree.checkHealth(tree.edges))
}

func TestPausedParentMarksNoEdgeDown(t *testing.T) {
	table, edge, now := &loadtable.Table{IsOrigin: true}, &loadtable.Table{}, time.Unix(1_800_000_000, 0)
	parent := edge.AddParent("origin-1", false)
	edge.SetParents([]string{"origin-1"})
	edge.SetLocalEdge(1, loadtable.Registration{}, loadtable.Load{IsHealthy: true}, now)
	edge.Update(now)
	_, err := table.AddChild("edge-1", true).ReceiveReport(parent.BuildReport(now), now)
	testutil.Must(t, err)
	table.Update(now)
	if load, _ := table.GetView(now.Add(2 * loadtable.SilenceTimeout)).GetLoad(1); !load.IsHealthy {
		t.Error("expected the edge to stay healthy until the parent has read its sockets")
	}
}

func TestShieldKeepsOtherZonesAndUpdatesItsOwnWithoutOrigins(t *testing.T) {
	tree := newTestTree(largeZones, 2)
	observer, sibling, foreign := tree.edges[0], tree.edges[2], tree.edges[1]
	tree.Crash(&tree.nodes[0].Node)
	tree.Crash(&tree.nodes[1].Node)
	tree.Hang(&sibling.Node)
	lostAt := tree.Now
	tree.Run(5 * time.Second)
	testutil.Must(t, tree.checkHealth([]*testNode{observer}))
	view := observer.table.GetView(tree.Now)
	if view.GetTotals(foreign.zone) != tree.sumLoads()[foreign.zone] || view.GetUpdateTime(foreign.zone).Sub(lostAt) > time.Second {
		t.Errorf("expected the last totals of the other zone, got %+v from %v", view.GetTotals(foreign.zone), view.GetUpdateTime(foreign.zone))
	}
}

func TestRestartedOriginDoesNotReplaceTheMembersWithItsFirstFew(t *testing.T) {
	tree := newTestTree(config.TierSizes{Origins: 1, Shields: 4, Edges: 8}, 2)
	origin, late := tree.nodes[0], tree.nodes[1:3]
	tree.Crash(&origin.Node)
	tree.Run(time.Second)
	late[0].Ranking, late[1].Ranking = nil, nil
	tree.startNode(origin)
	for step := range 40 {
		if step == 10 {
			late[0].Ranking, late[1].Ranking = []*loadtabletest.Node{&origin.Node}, []*loadtabletest.Node{&origin.Node}
		}
		tree.Run(50 * time.Millisecond)
		testutil.Must(t, tree.checkHealth(tree.edges))
	}
}

func TestDeficitOfAFailedEdgeLastsUntilItsViewersAreElsewhere(t *testing.T) {
	for _, sizes := range []config.TierSizes{{Origins: 2, Regionals: 2, Edges: 4}, largeZones} {
		tree := newTestTree(sizes, 2)
		failed := tree.edges[0]
		failed.load.JoinRoom = -500
		tree.Run(time.Second)
		tree.Crash(&failed.Node)
		for _, expectedDeficit := range []int{500, 0} {
			tree.Run(2 * time.Second)
			for _, observer := range tree.edges[1:3] {
				if actual, expected := observer.table.GetView(tree.Now).GetTotals(failed.zone).JoinRoom, tree.sumLoads()[failed.zone].JoinRoom-expectedDeficit; actual != expected {
					t.Errorf("%d edges, %s: expected the join room %d, got %d", sizes.Edges, observer.Name, expected, actual)
				}
			}
		}
	}
}

func TestLastOpenEdgesOfALargeZoneAreKnownEverywhere(t *testing.T) {
	tree := newTestTree(largeZones, 2)
	for index, edge := range tree.edges {
		edge.load.JoinRoom = max(1-index%37, 0)
	}
	tree.Run(time.Second)
	for _, observer := range tree.edges {
		view := observer.table.GetView(tree.Now)
		for _, edge := range tree.edges {
			if load, _ := view.GetLoad(edge.id); load.JoinRoom != edge.load.JoinRoom {
				t.Fatalf("%s: expected the join room %d for %s, got %d", observer.Name, edge.load.JoinRoom, edge.Name, load.JoinRoom)
			}
		}
	}
}

func TestNoEdgeIsSaidToHaveRoomThatItLacks(t *testing.T) {
	tree := newTestTree(config.TierSizes{Origins: 2, Shields: 4, Regionals: 16, Edges: 800}, 2)
	for _, fullPercent := range []int{10, 30, 45, 60, 95, 5} {
		for _, edge := range tree.edges {
			edge.load.JoinRoom = min(int(edge.id>>8)%100/fullPercent, 1)
		}
		tree.Run(1500 * time.Millisecond)
		for _, observer := range tree.edges[:20] {
			view, openCounts := observer.table.GetView(tree.Now), map[string]int{}
			for _, edge := range tree.edges {
				load, _ := view.GetLoad(edge.id)
				if openCounts[edge.zone] += load.JoinRoom; load.JoinRoom > edge.load.JoinRoom {
					t.Fatalf("%d%% full: %s finds room on %s", fullPercent, observer.Name, edge.Name)
				}
			}
			if min(openCounts["zone-0"], openCounts["zone-1"]) < 8 {
				t.Fatalf("%d%% full: expected %s to know 8 open edges of each zone, got %v", fullPercent, observer.Name, openCounts)
			}
		}
	}
}

func TestFailoverSendsNoMemberAgain(t *testing.T) {
	tree := newTestTree(config.TierSizes{Origins: 2, Shields: 4, Regionals: 20, Edges: 1000}, 2)
	edge := tree.edges[0]
	edge.ReceivedBytes = 0
	tree.Crash(edge.Ranking[0])
	if tree.Run(500 * time.Millisecond); edge.ReceivedBytes > 2000 { // The members take 50 kB.
		t.Errorf("expected at most 2000 bytes, got %d", edge.ReceivedBytes)
	}
	testutil.Must(t, tree.checkViews(tree.edges[:1]))
}

// Every load changes all the time. In the worse case, each edge also has room in only half of its reports.
func TestTrafficDoesNotGrowWithTheEdges(t *testing.T) {
	const seconds = 2
	for _, edgeCount := range []int{1000, testutil.SelectByMode(2000, 10_000)} {
		tree := newTestTree(config.TierSizes{Origins: 2, Shields: 20, Regionals: edgeCount / 50, Edges: edgeCount}, 10)
		random := rand.New(rand.NewPCG(1, 1))
		for _, isAlmostFull := range []bool{false, true} {
			for step := range (1 + seconds) * int(time.Second/loadtable.ExchangeInterval) {
				for _, node := range tree.nodes {
					if node.load.Viewers++; isAlmostFull {
						node.load.JoinRoom = random.IntN(2)
					}
					if step == int(time.Second/loadtable.ExchangeInterval) {
						node.SentBytes, node.ReceivedBytes = 0, 0
					}
				}
				tree.Run(loadtable.ExchangeInterval)
			}
			var sent, received [4]int
			for _, node := range tree.nodes {
				sent[node.Height], received[node.Height] = max(sent[node.Height], node.SentBytes/seconds), max(received[node.Height], node.ReceivedBytes/seconds)
			}
			t.Logf("result: %d edges, isAlmostFull %t: most bytes a second from the edges upwards: sent %v, received %v", edgeCount, isAlmostFull, sent, received)
			if received[0] > 2400 || sent[1] > 115_000 || received[3] > 20*4*(128+32)*25 {
				t.Error("expected at most 2.4 kB/s to an edge, 115 kB/s from a regional, and 160 records from each shield in each interval")
			}
		}
	}
}
