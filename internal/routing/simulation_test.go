package routing

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/topology"
)

const (
	simulatedJoinLimit = 1300
	simulationStep     = 10 * time.Millisecond
	// linkDelay is the time from one node's message to its merging by another.
	linkDelay, viewerRoundTrip = 30 * time.Millisecond, 50 * time.Millisecond
)

// simulatedNode runs a Table, and on an edge a Router, in the way that package node does.
type simulatedNode struct {
	Edge
	table                    *Table
	router                   *Router
	parents, children        []*simulatedNode
	reportPhase, digestPhase time.Duration
	// subscriptions and published stand for the topics of the node's watches.
	subscriptions []string
	published     map[string]Digest
	// inbox holds the messages that are in transit to the node, and outbox those that it has sent in the present step.
	inbox, outbox []simulatedMessage
	// earlyExchangeAt follows a change of health.
	earlyExchangeAt time.Time
	// isLate is true for an edge that reports no room, whatever its viewerCount.
	isDown, isLate         bool
	viewerCount, joinLimit int
	// joinRequestCount and receivedBytes count since the test last reset them.
	joinRequestCount, receivedBytes int
}

// simulatedMessage is a report if digests is nil.
type simulatedMessage struct {
	dueAt   time.Time
	report  []byte
	digests []Digest
}

// simulation is a tree on virtual time, in which each node watches its parent and its first fallback.
type simulation struct {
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
	cluster := &config.Cluster{Nodes: config.NewLocalNodes(config.TierSizes{
		Origins: 2, Shields: size.zoneCount, Regionals: size.zoneCount * max(size.edgesPerZone/15, 2), Edges: size.zoneCount * size.edgesPerZone,
	}, 1)}
	var edges []Edge
	for index := range cluster.Nodes {
		entry := &cluster.Nodes[index]
		entry.Zone = formatZone(index % size.zoneCount)
		node := &simulatedNode{Edge: Edge{Name: entry.Name, URL: entry.Name, Host: entry.Name, Zone: entry.Zone, HasZoneReserve: size.hasZoneReserve}}
		node.reportPhase, node.digestPhase = ComputePhases(3 - slices.Index(config.ListTiers(), entry.Tier))
		if s.nodes, s.byName[node.Name] = append(s.nodes, node), node; entry.Tier == config.TierEdge {
			node.joinLimit = simulatedJoinLimit
			edges, s.edges, s.zoneEdges[node.Zone] = append(edges, node.Edge), append(s.edges, node), append(s.zoneEdges[node.Zone], node)
		}
	}
	s.network = NewNetwork(edges)
	rankings := topology.RankParents(cluster)
	for _, node := range s.nodes {
		for _, name := range rankings[node.Name][:min(len(rankings[node.Name]), 2)] {
			node.parents, s.byName[name].children = append(node.parents, s.byName[name]), append(s.byName[name].children, node)
		}
		s.startNode(node)
	}
	s.run(2*time.Second, func() {})
	return s
}

// startNode gives node an empty state. Its parents send their present topics, as on every new watch.
func (s *simulation) startNode(node *simulatedNode) {
	node.table, node.published, node.isDown, node.viewerCount = &Table{}, map[string]Digest{}, false, 0
	if node.table.SetNetwork(s.network); node.joinLimit > 0 {
		node.router = newSeededRouter(uint64(hashEdgeName(node.Name)), node.getLoad)
		node.router.SetNetwork(s.network, node.Name)
	}
	for _, parent := range node.parents {
		for _, digest := range parent.published {
			node.inbox = append(node.inbox, simulatedMessage{dueAt: s.now.Add(3 * linkDelay), digests: []Digest{digest}})
		}
	}
}

func (n *simulatedNode) getLoad() Load {
	load := Load{Viewers: n.viewerCount, JoinRoom: n.joinLimit - n.viewerCount, SessionRoom: n.joinLimit*10/9 - n.viewerCount, IsHealthy: true}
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
		s.now = s.now.Add(simulationStep)
		var group sync.WaitGroup
		for nodes := range slices.Chunk(s.nodes, max(len(s.nodes)/runtime.GOMAXPROCS(0), 500)) {
			group.Go(func() {
				for _, node := range nodes {
					node.exchangeMessages(s.now)
				}
			})
		}
		group.Wait()
		for _, node := range s.nodes {
			for _, message := range node.outbox {
				receivers := node.parents
				if message.digests != nil {
					receivers = node.children
				}
				for _, receiver := range receivers {
					receiver.inbox = append(receiver.inbox, message)
				}
			}
			node.outbox = nil
		}
		for _, event := range s.events[s.now] {
			event()
		}
		delete(s.events, s.now)
		onStep()
	}
}

// exchangeMessages merges the messages that are due, and sends the node's own. It changes no other node.
func (n *simulatedNode) exchangeMessages(now time.Time) {
	n.inbox = slices.DeleteFunc(n.inbox, func(message simulatedMessage) bool {
		if !n.isDown && !message.dueAt.After(now) && n.mergeMessage(message, now) && !n.earlyExchangeAt.After(now) {
			n.earlyExchangeAt = now.Add(linkDelay)
		}
		return !message.dueAt.After(now)
	})
	phase, isEarly := now.Sub(testStart)%ExchangeInterval, now.Equal(n.earlyExchangeAt)
	if !n.isDown && (phase == n.reportPhase || isEarly) {
		if n.router != nil {
			n.table.SetOwnLoad(n.Name, n.router.GetOwnLoad(), now)
			n.router.Update(n.table, Contact{HasLiveMedia: true}, now)
		} else {
			n.table.ExpireSilentEdges(now)
		}
		message := simulatedMessage{dueAt: now.Add(linkDelay)}
		message.report, n.subscriptions = n.table.BuildReport(now)
		n.outbox = append(n.outbox, message)
	}
	if !n.isDown && n.router == nil && (phase == n.digestPhase || isEarly) {
		changes := []Digest{}
		for _, digest := range n.table.BuildDigests(now) {
			previous := n.published[digest.Zone]
			if n.published[digest.Zone] = digest; digest.Records == nil {
				n.published[digest.Zone] = Digest{digest.Zone, digest.Summary, previous.Records}
			}
			if slices.Equal(digest.Summary, previous.Summary) {
				digest.Summary = nil
			}
			changes = append(changes, digest)
		}
		n.outbox = append(n.outbox, simulatedMessage{dueAt: now.Add(linkDelay), digests: changes})
	}
}

func (n *simulatedNode) mergeMessage(message simulatedMessage, now time.Time) (hasChangedHealth bool) {
	n.receivedBytes += len(message.report)
	for _, digest := range message.digests {
		n.receivedBytes += len(digest.Summary)
		if hasChangedHealth = n.table.MergeSummary(digest.Zone, digest.Summary, now) || hasChangedHealth; digest.Records != nil && slices.Contains(n.subscriptions, digest.Zone) {
			n.receivedBytes += len(digest.Records)
			hasChangedHealth = n.table.MergeDigest(digest.Records, now) || hasChangedHealth
		}
	}
	return n.table.MergeReport(message.report, now) || hasChangedHealth
}

func (s *simulation) failZone(zone string) {
	for _, node := range s.nodes {
		node.isDown = node.Zone == zone
	}
}

// countWrongViews returns the number of pairs of a running observer and another edge whose health it misjudges.
func (s *simulation) countWrongViews(observers ...*simulatedNode) (count int) {
	for _, observer := range observers {
		for _, edge := range s.edges {
			_, isHealthy, _ := observer.router.Find(s.network.edgesByName[edge.Name].ID)
			if !observer.isDown && edge != observer && isHealthy == edge.isDown {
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
			s.byName[name].isDown = true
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
			node.isDown = true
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

// The bytes that an edge and its regional receive for other zones are compared while every load changes.
func TestSimulatedTrafficDoesNotGrowWithOtherZonesEdges(t *testing.T) {
	var foreignBytes [][2]int
	for _, edgesPerZone := range []int{30, testutil.SelectByMode(60, 1000)} {
		s := newSimulation(simulationSize{zoneCount: 10, edgesPerZone: edgesPerZone})
		changeLoads := func() {
			for _, edge := range s.edges {
				edge.viewerCount++
			}
		}
		edge := s.edges[0]
		s.run(time.Second, changeLoads)
		regional, shield, origin := edge.parents[0], edge.parents[0].parents[0], s.nodes[0]
		edge.receivedBytes, regional.receivedBytes, shield.receivedBytes, origin.receivedBytes = 0, 0, 0, 0
		s.run(time.Second, changeLoads)
		const messageRate = int(time.Second / ExchangeInterval)
		ownZoneBytes := 2 * messageRate * edgesPerZone * recordSize
		foreignBytes = append(foreignBytes, [2]int{edge.receivedBytes - ownZoneBytes, regional.receivedBytes - ownZoneBytes - messageRate*len(regional.children)*recordSize})
		t.Logf("result: with %d edges, bytes a second at an edge %d, a regional %d, a shield %d and an origin %d; for other zones %v",
			len(s.edges), edge.receivedBytes, regional.receivedBytes, shield.receivedBytes, origin.receivedBytes, foreignBytes[len(foreignBytes)-1])
	}
	if foreignBytes[0] != foreignBytes[1] || foreignBytes[0][0] <= 0 {
		t.Errorf("expected equal bytes for other zones at both sizes, got %v", foreignBytes)
	}
}
