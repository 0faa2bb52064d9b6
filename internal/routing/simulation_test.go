package routing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/topology"
)

const (
	simulatedZoneCount = 10
	simulatedJoinLimit = 1300
	simulationStep     = 10 * time.Millisecond
	callTimeout        = 600 * time.Millisecond
	// linkDelay is the time from one node's message to its merging by another.
	linkDelay, viewerRoundTrip = 30 * time.Millisecond, 50 * time.Millisecond
)

// simulatedNode runs a Table, and on an edge a Router, in the way that package node does.
type simulatedNode struct {
	Edge
	table                    Table
	router                   *Router
	parents, children        []*simulatedNode
	reportPhase, digestPhase time.Duration
	isDown                   bool
	// isStarved is true for an edge that reports room, but admits nobody and answers no call in time.
	isStarved     bool
	isExchangeDue bool
	viewerCount   int
	// joinRequestCount and receivedBytes cover the present second.
	joinRequestCount, receivedBytes int
}

// simulation is a tree on virtual time, in which each node watches its parent and its first fallback.
type simulation struct {
	now              time.Time
	events           map[time.Time][]func()
	nodes, edges     []*simulatedNode
	byName           map[string]*simulatedNode
	zoneEdges        map[string][]*simulatedNode
	holdRequestCount int
}

func formatZone(index int) string { return fmt.Sprintf("continent-%d/city-%d", index%3, index) }

func newSimulation(sizes config.TierSizes) *simulation {
	s := &simulation{now: testStart, events: map[time.Time][]func(){}, byName: map[string]*simulatedNode{}, zoneEdges: map[string][]*simulatedNode{}}
	cluster := &config.Cluster{Nodes: config.NewLocalNodes(sizes, 1)}
	var edges []Edge
	for index := range cluster.Nodes {
		entry := &cluster.Nodes[index]
		entry.Zone = formatZone(index % simulatedZoneCount)
		node := &simulatedNode{Edge: Edge{Name: entry.Name, URL: entry.Name, Host: entry.Name, Zone: entry.Zone}}
		node.reportPhase, node.digestPhase = ComputePhases(3 - slices.Index(config.ListTiers(), entry.Tier))
		if s.nodes, s.byName[node.Name] = append(s.nodes, node), node; entry.Tier == config.TierEdge {
			edges, s.edges, s.zoneEdges[node.Zone] = append(edges, node.Edge), append(s.edges, node), append(s.zoneEdges[node.Zone], node)
		}
	}
	rankings := topology.RankParents(cluster)
	for _, node := range s.nodes {
		node.table.SetEdges(edges)
		for _, name := range rankings[node.Name][:min(len(rankings[node.Name]), 2)] {
			node.parents, s.byName[name].children = append(node.parents, s.byName[name]), append(s.byName[name].children, node)
		}
	}
	for index, node := range s.edges {
		node.router = NewRouter(uint64(index))
		node.router.SetEdges(node.Edge, append(edges[:index:index], edges[index+1:]...))
	}
	s.run(6*time.Second, func() {})
	return s
}

func (s *simulation) schedule(delay time.Duration, event func()) {
	dueAt := s.now.Add(max(delay.Truncate(simulationStep), simulationStep))
	s.events[dueAt] = append(s.events[dueAt], event)
}

// run advances the time by duration, and calls onStep after each step.
func (s *simulation) run(duration time.Duration, onStep func()) {
	for range duration / simulationStep {
		s.now = s.now.Add(simulationStep)
		phase := s.now.Sub(testStart) % ExchangeInterval
		for _, node := range s.nodes {
			if node.reportPhase == phase {
				s.sendReport(node)
			}
			if node.digestPhase == phase {
				s.sendDigest(node)
			}
		}
		for _, event := range s.events[s.now] {
			event()
		}
		delete(s.events, s.now)
		onStep()
	}
}

func (n *simulatedNode) refreshLoad() Load {
	return n.router.SetOwnLoad(Load{JoinRoom: simulatedJoinLimit - n.viewerCount, SessionRoom: simulatedJoinLimit*simulatedZoneCount/(simulatedZoneCount-1) - n.viewerCount, IsHealthy: true})
}

func (s *simulation) sendReport(node *simulatedNode) {
	if node.isDown {
		return
	}
	if node.router != nil {
		node.table.SetOwnLoad(ComputeEdgeID(node.Name), node.refreshLoad(), s.now)
		node.router.Update(&node.table, s.now)
	} else {
		node.table.ExpireSilentEdges(s.now)
	}
	s.sendMessage(node.parents, node.table.BuildReport(s.now), (*Table).MergeReport)
}

func (s *simulation) sendDigest(node *simulatedNode) {
	if !node.isDown && node.router == nil {
		s.sendMessage(node.children, node.table.BuildDigest(), (*Table).MergeDigest)
	}
}

func (s *simulation) sendMessage(receivers []*simulatedNode, message []byte, merge func(*Table, []byte, time.Time) bool) {
	s.schedule(linkDelay, func() {
		for _, receiver := range receivers {
			if receiver.receivedBytes += len(message); !receiver.isDown && merge(&receiver.table, message, s.now) && !receiver.isExchangeDue {
				receiver.isExchangeDue = true
				s.schedule(linkDelay, func() {
					receiver.isExchangeDue = false
					s.sendReport(receiver)
					s.sendDigest(receiver)
				})
			}
		}
	})
}

// followHop calls arrive when a viewer that node redirects reaches the target of hop, or retry if that refuses to hold a slot.
func (s *simulation) followHop(node *simulatedNode, hop Hop, kind SlotKind, arrive func(target *simulatedNode), retry func()) {
	target := s.byName[hop.Edge.Name]
	if !hop.Via.IsFinal() {
		s.schedule(viewerRoundTrip, func() { arrive(target) })
		return
	}
	s.schedule(linkDelay, func() {
		target.joinRequestCount++
		s.holdRequestCount++
		refusalDelay := linkDelay
		if target.refreshLoad(); target.isStarved {
			refusalDelay = callTimeout
		} else if target.isDown || target.router.HoldSlot(kind, uint64(s.holdRequestCount), s.now) {
			s.schedule(linkDelay+viewerRoundTrip, func() { arrive(target) })
			return
		}
		s.schedule(refusalDelay, func() {
			node.router.RecordRefusedHold(hop, kind, target.isStarved, s.now)
			retry()
		})
	})
}

// joinSurge offers joins to a simulation and classifies their outcomes by the true state at that moment.
type joinSurge struct {
	*simulation
	zoneViewerCounts                          map[string]int
	offeredCount, admittedCount, refusedCount int
	refusedWithRoomCount, leftWithRoomCount   int
	totalWaitTime                             time.Duration
	redirectCounts                            [maxHopCount + 1]int
	maxJoinRequestCount, maxEdgeReceivedBytes int
}

func (s *joinSurge) routeJoin(node *simulatedNode, zone string, via Via, waitTime time.Duration) {
	node.refreshLoad()
	if route := node.router.ChooseForJoin(zone, via, waitTime); route.Hop != nil {
		receivedAt := s.now.Add(-waitTime)
		s.followHop(node, *route.Hop, JoinSlot, func(target *simulatedNode) { s.requestJoin(target, zone, route.Hop.Via) },
			func() { s.routeJoin(node, zone, via, s.now.Sub(receivedAt)) })
	} else if route.RetryDelay > 0 {
		s.totalWaitTime += route.RetryDelay
		s.schedule(route.RetryDelay, func() { s.routeJoin(node, zone, via, waitTime+route.RetryDelay) })
	} else if s.refusedCount++; s.offeredCount-s.refusedCount < len(s.edges)*simulatedJoinLimit {
		// Room for which other joins are still waiting does not count.
		s.refusedWithRoomCount++
	}
}

func (s *joinSurge) requestJoin(node *simulatedNode, zone string, via Via) {
	node.joinRequestCount++
	if node.refreshLoad(); node.isStarved || node.viewerCount >= simulatedJoinLimit || node.router.IsRoomTaken(JoinSlot, via) {
		s.routeJoin(node, zone, via, 0)
		return
	}
	if node.Zone != zone && s.zoneViewerCounts[zone] < len(s.zoneEdges[zone])*simulatedJoinLimit {
		s.leftWithRoomCount++
	}
	node.viewerCount++
	node.router.ReleaseHold(via)
	s.zoneViewerCounts[node.Zone]++
	s.admittedCount++
	s.redirectCounts[len(via)]++
}

// runJoinSurge offers 20,000 joins a second per 900 edges, 70% of them for one zone, until offeredPercent
// of what the network holds have arrived. Each asks a random edge among the first entryCount.
func runJoinSurge(network *simulation, entryCount, offeredPercent int) *joinSurge {
	s, random := &joinSurge{simulation: network, zoneViewerCounts: map[string]int{}}, rand.New(rand.NewPCG(1, 2))
	joinsPerStep := 20_000 * len(s.edges) / 900 / int(time.Second/simulationStep)
	totalCount := len(s.edges) * simulatedJoinLimit * offeredPercent / 100
	s.run(time.Duration(totalCount/joinsPerStep)*simulationStep+15*time.Second, func() {
		for range min(joinsPerStep, totalCount-s.offeredCount) {
			zoneIndex := 0
			if random.Float64() > 0.7 {
				zoneIndex = 1 + random.IntN(simulatedZoneCount-1)
			}
			s.offeredCount++
			s.routeJoin(s.edges[random.IntN(entryCount)], formatZone(zoneIndex), nil, 0)
		}
		if s.now.Sub(testStart)%time.Second == 0 {
			s.recordPeaks()
		}
	})
	return s
}

func (s *joinSurge) recordPeaks() {
	for _, node := range s.edges {
		s.maxJoinRequestCount, s.maxEdgeReceivedBytes = max(s.maxJoinRequestCount, node.joinRequestCount), max(s.maxEdgeReceivedBytes, node.receivedBytes)
		node.joinRequestCount, node.receivedBytes = 0, 0
	}
}

func selectSimulationSizes() config.TierSizes {
	return testutil.SelectByMode(config.TierSizes{Origins: 2, Shields: 4, Regionals: 20, Edges: 60}, config.TierSizes{Origins: 2, Shields: 12, Regionals: 60, Edges: 900})
}

func TestSimulatedSurgeFillsEachZoneBeforeTheNext(t *testing.T) {
	sizes := selectSimulationSizes()
	for name, surge := range map[string]struct{ entryCount, offeredPercent int }{
		"EveryEdgeIsAsked": {sizes.Edges, 105}, "FourEdgesAreAsked": {4, 105}, "ExactFit": {sizes.Edges, 100}, "ExactFitThroughFourEdges": {4, 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			idle := &joinSurge{simulation: newSimulation(sizes)}
			idle.recordPeaks()
			idle.maxEdgeReceivedBytes = 0
			idle.run(time.Second, func() {})
			idle.recordPeaks()

			s := runJoinSurge(idle.simulation, surge.entryCount, surge.offeredPercent)
			t.Logf("result: %d admitted, by redirects %v, mean wait %v; %d refused; at most %d joins and %d bytes a second at an edge",
				s.admittedCount, s.redirectCounts[1:], s.totalWaitTime/time.Duration(s.admittedCount+s.refusedCount), s.refusedCount, s.maxJoinRequestCount, s.maxEdgeReceivedBytes)
			t.Logf("result: %d requests to hold a slot", s.holdRequestCount)
			if s.refusedWithRoomCount != 0 || s.leftWithRoomCount != 0 || s.admittedCount != len(s.edges)*simulatedJoinLimit {
				t.Errorf("expected a full network; %d joins were refused and %d left their zone while there was room", s.refusedWithRoomCount, s.leftWithRoomCount)
			}
			const maxBytes = 2 * int(time.Second/ExchangeInterval) * maxDigestRecords * recordSize
			if s.maxJoinRequestCount > 1000 || s.maxEdgeReceivedBytes > maxBytes || idle.maxEdgeReceivedBytes > maxBytes/10 {
				t.Errorf("expected at most 1000 joins and %d bytes a second at an edge, and a tenth of that when idle, got %d", maxBytes, idle.maxEdgeReceivedBytes)
			}
		})
	}
}

func TestSimulatedSurgePassesEdgesThatCannotUseTheirRoom(t *testing.T) {
	t.Parallel()
	network := newSimulation(selectSimulationSizes())
	for _, edge := range network.zoneEdges[formatZone(0)][:4] {
		edge.isStarved, edge.viewerCount = true, simulatedJoinLimit-10
	}
	network.run(3*time.Second, func() {})
	s := runJoinSurge(network, len(network.edges), 40)
	t.Logf("result: %d admitted, %d refused; at most %d joins a second at an edge", s.admittedCount, s.refusedCount, s.maxJoinRequestCount)
	if s.admittedCount != s.offeredCount || s.maxJoinRequestCount > 1000 {
		t.Error("expected no refusal, and at most 1000 joins a second at an edge")
	}
}

func (s *simulation) failZone(zone string) {
	for _, node := range s.nodes {
		node.isDown = node.Zone == zone
	}
}

// countWrongViews returns the number of pairs of a running edge and another edge whose health it misjudges.
func (s *simulation) countWrongViews() (count int) {
	for _, observer := range s.edges {
		for _, edge := range observer.router.edges {
			if !observer.isDown && edge.load.IsHealthy == s.byName[edge.Name].isDown {
				count++
			}
		}
	}
	return count
}

func TestSimulatedSilentZoneIsKnownEverywhereBeforeAPlayerTimesOut(t *testing.T) {
	t.Parallel()
	s := newSimulation(selectSimulationSizes())
	s.failZone(formatZone(2))
	failedAt := s.now
	for s.countWrongViews() > 0 && s.now.Sub(failedAt) < 10*time.Second {
		s.run(viewerRoundTrip, func() {})
	}
	t.Logf("result: every edge knew after %v", s.now.Sub(failedAt))
	if elapsed := s.now.Sub(failedAt); elapsed == 0 || elapsed > 1500*time.Millisecond {
		t.Errorf("expected every edge to learn of the failure within 1.5 s, got %v", elapsed)
	}
}

// A node that loses its only path to an edge declares it down, until the tier above corrects that.
func TestSimulatedParentFailuresLeaveNoEdgeMarkedDown(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"origin-1", "shield-1", "regional-1"}, {"origin-1", "origin-2"}} {
		s := newSimulation(selectSimulationSizes())
		for _, name := range names {
			s.byName[name].isDown = true
		}
		var wrongTime time.Duration
		for range 16 {
			if s.run(ExchangeInterval, func() {}); s.countWrongViews() > 0 {
				wrongTime += ExchangeInterval
			}
		}
		if wrongTime > silenceTimeout || s.countWrongViews() > 0 {
			t.Errorf("%v down: expected wrong views for at most %v, got %v", names, silenceTimeout, wrongTime)
		}
	}
}
