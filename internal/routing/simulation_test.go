package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadtable/loadtabletest"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/topology"
)

const (
	simulatedJoinLimit, simulatedArrivalRate = 1300, 400
	simulationStep                           = loadtabletest.StepDuration
	// linkDelay is the time from one node's message to its merging by another.
	linkDelay, viewerRoundTrip = 30 * time.Millisecond, 50 * time.Millisecond
)

// simulatedNode runs a Table, and on an edge a Router, in the way that package node does.
type simulatedNode struct {
	Edge
	treeNode loadtabletest.Node
	router   *Router
	parents  []*simulatedNode
	// isLate is true for an edge that reports no room, whatever its viewerCount.
	isLate                 bool
	viewerCount, joinLimit int
	// joinRequestCount counts since the test last reset it.
	joinRequestCount int
}

// simulation is a tree on virtual time, in which each node watches its parent and its first fallback.
type simulation struct {
	tree         loadtabletest.Tree
	now          time.Time
	network      *Network
	events       map[time.Time][]func()
	nodes, edges []*simulatedNode
	byName       map[string]*simulatedNode
	zoneEdges    map[string][]*simulatedNode
}

// simulationSize describes a network. Every zone has one shield, and two or more regionals for about 15 edges each.
type simulationSize struct {
	zoneCount, edgesPerZone int
	hasZoneReserve          bool
}

// selectSimulationSize returns the size of the reference network in long mode.
func selectSimulationSize() simulationSize {
	return simulationSize{zoneCount: 10, edgesPerZone: testutil.SelectByMode(6, 90)}
}

func formatZone(index int) string { return fmt.Sprintf("continent-%d/city-%d", index%3, index) }

func newSimulation(size simulationSize) *simulation {
	s := &simulation{now: testStart, events: map[time.Time][]func(){}, byName: map[string]*simulatedNode{}, zoneEdges: map[string][]*simulatedNode{}}
	s.tree.Now, s.tree.LinkDelay = s.now, linkDelay
	cluster := &config.Cluster{Nodes: config.NewLocalNodes(config.TierSizes{
		Origins: 2, Shields: size.zoneCount, Regionals: size.zoneCount * max(size.edgesPerZone/15, 2), Edges: size.zoneCount * size.edgesPerZone,
	}, 1)}
	var edges []Edge
	for index := range cluster.Nodes {
		entry := &cluster.Nodes[index]
		entry.Zone = formatZone(index % size.zoneCount)
		node := &simulatedNode{Edge: Edge{Name: entry.Name, URL: entry.Name, Host: entry.Name, Zone: entry.Zone, HasZoneReserve: size.hasZoneReserve}}
		node.treeNode = loadtabletest.Node{Name: entry.Name, Height: 3 - slices.Index(config.ListTiers(), entry.Tier)}
		if s.nodes, s.byName[node.Name] = append(s.nodes, node), node; entry.Tier == config.TierEdge {
			node.joinLimit = simulatedJoinLimit
			edges, s.edges, s.zoneEdges[node.Zone] = append(edges, node.Edge), append(s.edges, node), append(s.zoneEdges[node.Zone], node)
		}
	}
	s.network = NewNetwork(edges)
	rankings := topology.RankParents(cluster)
	for _, node := range s.nodes {
		for _, name := range rankings[node.Name][:min(len(rankings[node.Name]), 2)] {
			node.parents, node.treeNode.Ranking = append(node.parents, s.byName[name]), append(node.treeNode.Ranking, &s.byName[name].treeNode)
		}
		s.startNode(node)
	}
	s.run(2*time.Second, func() {})
	return s
}

// startNode gives node an empty state.
func (s *simulation) startNode(node *simulatedNode) {
	table := &Table{}
	if node.viewerCount = 0; node.joinLimit > 0 {
		table.SetNetwork(s.network)
		node.router = newSeededRouter(uint64(hashEdgeName(node.Name)), node.getLoad)
		node.router.SetNetwork(s.network, node.Name)
		node.treeNode.ExchangeOwnLoad = func(now time.Time) {
			table.SetOwnLoad(node.Name, node.router.GetOwnLoad(), now)
			node.router.Update(table, Contact{HasLiveMedia: true}, now)
		}
	}
	s.tree.Start(&node.treeNode, &table.Reports)
}

func (n *simulatedNode) getLoad() Load {
	load := Load{Viewers: n.viewerCount, JoinRoom: n.joinLimit - n.viewerCount, SessionRoom: n.joinLimit*10/9 - n.viewerCount, ArrivalRate: simulatedArrivalRate, IsHealthy: true}
	if n.isLate {
		load.JoinRoom, load.SessionRoom = min(load.JoinRoom, 0), 0
	}
	return load
}

func (s *simulation) schedule(delay time.Duration, event func()) {
	dueAt := s.now.Add(max(delay.Truncate(simulationStep), simulationStep))
	s.events[dueAt] = append(s.events[dueAt], event)
}

// run advances the time by duration, and calls onStep after each step.
func (s *simulation) run(duration time.Duration, onStep func()) {
	for range duration / simulationStep {
		s.tree.Run(simulationStep)
		s.now = s.tree.Now
		for _, event := range s.events[s.now] {
			event()
		}
		delete(s.events, s.now)
		onStep()
	}
}

func (s *simulation) failZone(zone string) {
	for _, node := range s.nodes {
		if node.Zone == zone {
			s.tree.Hang(&node.treeNode)
		}
	}
}

// countWrongViews returns the number of pairs of a running observer and another edge whose health it misjudges.
func (s *simulation) countWrongViews(observers ...*simulatedNode) (count int) {
	for _, observer := range observers {
		for _, edge := range s.edges {
			_, isHealthy, _ := observer.router.Find(s.network.edgesByName[edge.Name].ID)
			if observer.treeNode.IsRunning() && edge != observer && isHealthy != edge.treeNode.IsRunning() {
				count++
			}
		}
	}
	return count
}

// measureTimeToKnow returns the time until observers judge every edge's health correctly, at most 10 s.
func (s *simulation) measureTimeToKnow(observers ...*simulatedNode) time.Duration {
	startedAt := s.now
	for s.countWrongViews(observers...) > 0 && s.now.Sub(startedAt) < 10*time.Second {
		s.run(viewerRoundTrip, func() {})
	}
	return s.now.Sub(startedAt)
}

func TestSimulatedSilentZoneIsKnownEverywhereBeforeAPlayerTimesOut(t *testing.T) {
	t.Parallel()
	s := newSimulation(selectSimulationSize())
	s.failZone(formatZone(2))
	elapsed := s.measureTimeToKnow(s.edges...)
	if t.Logf("result: every edge knew after %v", elapsed); elapsed == 0 || elapsed > 1500*time.Millisecond {
		t.Errorf("expected every edge to learn of the failure within 1.5 s, got %v", elapsed)
	}
}

// A node that loses its only path to an edge declares it down, until the tier above corrects that.
func TestSimulatedParentFailuresLeaveNoEdgeMarkedDown(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"origin-1", "shield-1", "regional-1"}, {"origin-1", "origin-2"}} {
		s := newSimulation(selectSimulationSize())
		for _, name := range names {
			s.tree.Hang(&s.byName[name].treeNode)
		}
		var wrongTime time.Duration
		for range 16 {
			if s.run(ExchangeInterval, func() {}); s.countWrongViews(s.edges...) > 0 {
				wrongTime += ExchangeInterval
			}
		}
		if wrongTime > silenceTimeout || s.countWrongViews(s.edges...) > 0 {
			t.Errorf("%v down: expected wrong views for at most %v, got %v", names, silenceTimeout, wrongTime)
		}
	}
}

func TestSimulatedRestartedEdgeRoutesWithinTwoSeconds(t *testing.T) {
	s := newSimulation(selectSurgeSize())
	for _, restartsParents := range []bool{false, true} {
		edge := s.edges[0]
		restarted := []*simulatedNode{edge}
		if restartsParents {
			restarted = append(slices.Clone(edge.parents), edge)
		}
		for _, node := range restarted {
			s.tree.Hang(&node.treeNode)
		}
		s.run(3*time.Second, func() {})
		for _, node := range restarted {
			s.startNode(node)
		}
		elapsed := s.measureTimeToKnow(edge)
		route := edge.router.RouteJoin(Join{ViewerZone: s.edges[1].Zone})
		if t.Logf("result: with restartsParents %t, the edge knew all %d edges after %v", restartsParents, len(s.edges), elapsed); elapsed == 0 || elapsed > 2*time.Second || route.Hop.Edge.Zone != s.edges[1].Zone {
			t.Errorf("expected a route to %s within 2 s, got %+v", s.edges[1].Zone, route)
		}
	}
}
