package routing

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

var surgeSeed = flag.Uint64("seed", 1, "the seed of the simulated joins")

// selectSurgeSize returns 10,000 edges in long mode.
func selectSurgeSize() simulationSize {
	return testutil.SelectByMode(simulationSize{zoneCount: 10, edgesPerZone: 12}, simulationSize{zoneCount: 20, edgesPerZone: 500})
}

// joinSurge offers joins to a simulation and classifies their outcomes by the true state at that moment.
type joinSurge struct {
	*simulation
	random                                    *rand.Rand
	room                                      int
	zoneRooms                                 map[string]int
	offeredCount, admittedCount, refusedCount int
	// maxRoomAtRefusal is the most room that no other join in progress could take, at any refusal.
	maxRoomAtRefusal int
	// maxZoneRoomShare is the most room that a zone had, as a share of its limit, when one of its viewers was admitted elsewhere.
	maxZoneRoomShare    float64
	redirectCounts      [maxHopCount + 1]int
	maxJoinRequestCount int
	maxJoinTime         time.Duration
}

// newJoinSurge starts with the present viewers of network, and first lets the reports show them.
func newJoinSurge(network *simulation) *joinSurge {
	s := &joinSurge{simulation: network, random: rand.New(rand.NewPCG(*surgeSeed, 2)), zoneRooms: map[string]int{}}
	for _, edge := range s.edges {
		s.room, s.zoneRooms[edge.Zone] = s.room+edge.getLoad().JoinRoom, s.zoneRooms[edge.Zone]+edge.getLoad().JoinRoom
	}
	s.run(time.Second, func() {})
	return s
}

func (s *joinSurge) requestJoin(node *simulatedNode, join Join, startedAt time.Time) {
	if join.WaitTime == 0 {
		node.joinRequestCount++
	}
	switch route := node.router.RouteJoin(join); {
	case route.IsLocal:
		if node.Zone != join.ViewerZone {
			s.maxZoneRoomShare = max(s.maxZoneRoomShare, float64(s.zoneRooms[join.ViewerZone])/float64(len(s.zoneEdges[join.ViewerZone])*simulatedJoinLimit))
		}
		node.viewerCount, s.room, s.admittedCount, s.maxJoinTime = node.viewerCount+1, s.room-1, s.admittedCount+1, max(s.maxJoinTime, s.now.Sub(startedAt))
		s.zoneRooms[node.Zone]--
		s.redirectCounts[len(join.Via)]++
	case route.Hop.Via != nil:
		target, next := s.byName[route.Hop.Edge.Name], Join{ViewerZone: join.ViewerZone, Via: route.Hop.Via}
		s.schedule(viewerRoundTrip, func() { s.requestJoin(target, next, startedAt) })
	case route.RetryDelay > 0:
		waiting := join
		waiting.WaitTime += route.RetryDelay
		s.schedule(route.RetryDelay, func() { s.requestJoin(node, waiting, startedAt) })
	default:
		s.refusedCount++
		s.maxRoomAtRefusal = max(s.maxRoomAtRefusal, s.room-(s.offeredCount-s.admittedCount-s.refusedCount))
	}
}

// offerJoins offers totalCount joins at 20 a second per edge, 70% of them for one zone. Each asks a random one of entries.
func (s *joinSurge) offerJoins(totalCount int, entries []*simulatedNode, onStep func()) {
	joinsPerStep, zoneNames := len(s.edges)*20/int(time.Second/simulationStep), []string{}
	for index := range len(s.zoneEdges) {
		zoneNames = append(zoneNames, formatZone(index))
	}
	s.run(time.Duration(totalCount/joinsPerStep)*simulationStep+4*time.Second, func() {
		onStep()
		for range min(joinsPerStep, totalCount-s.offeredCount) {
			zoneIndex := 0
			if s.offeredCount++; s.random.Float64() > 0.7 {
				zoneIndex = 1 + s.random.IntN(len(zoneNames)-1)
			}
			s.requestJoin(entries[s.random.IntN(len(entries))], Join{ViewerZone: zoneNames[zoneIndex]}, s.now)
		}
		if s.now.Sub(testStart)%time.Second == 0 {
			for _, node := range s.edges {
				if len(entries) == len(s.edges) || !slices.Contains(entries, node) {
					s.maxJoinRequestCount = max(s.maxJoinRequestCount, node.joinRequestCount)
				}
				node.joinRequestCount = 0
			}
		}
	})
}

func (s *joinSurge) logResult(t *testing.T) {
	t.Logf("result: %d admitted, by redirects %v, within %v; %d refused, with room for at most %d; %d slots left; a zone was left with at most %.1f%% room; at most %d joins a second at an edge",
		s.admittedCount, s.redirectCounts, s.maxJoinTime, s.refusedCount, s.maxRoomAtRefusal, s.room, 100*s.maxZoneRoomShare, s.maxJoinRequestCount)
}

// The network starts 60% full, and one in eleven of its edges are late.
func TestSimulatedSurgeFillsEachZoneBeforeTheNext(t *testing.T) {
	for name, surge := range map[string]struct{ entryCount, excessPermille int }{
		"AlmostFull": {10_000, -1}, "AlmostFullThroughFourEdges": {4, -1}, "ExactFit": {10_000, 0}, "Overfull": {10_000, 50},
	} {
		t.Run(name, func(t *testing.T) {
			if !testutil.IsLongMode() { // A network of the full size takes 3.5 GB.
				t.Parallel()
			}
			network := newSimulation(selectSurgeSize())
			for index, edge := range network.edges {
				edge.viewerCount, edge.isLate = simulatedJoinLimit*6/10, index%11 == 10
			}
			s := newJoinSurge(network)
			permille := len(s.edges) * simulatedJoinLimit / 1000
			s.offerJoins(s.room+surge.excessPermille*permille, s.edges[:min(surge.entryCount, len(s.edges))], func() {})
			s.logResult(t)
			// Without a held slot, several joins that have used up their redirects may have chosen the same last one.
			if surge.excessPermille < 0 && s.refusedCount > 0 || s.maxRoomAtRefusal >= permille || s.offeredCount != s.admittedCount+s.refusedCount {
				t.Error("expected an answer to every join, and no refusal until the network is 99.9% full")
			}
			if surge.excessPermille == 0 && s.refusedCount > 0 {
				testutil.ExpectIntermittentFailure(t, "K27", fmt.Errorf("expected no refusal in a network with room, got %d", s.refusedCount),
					testutil.BoundAtMost("the refusals", s.refusedCount, permille))
			}
			// 1,000 a second on the reference network is 6.4 times an even share of the busiest zone's joins.
			maxJoinRate := int(6.4 * 0.7 * 20 * float64(len(s.zoneEdges)))
			if s.maxZoneRoomShare > 0.01 || s.maxJoinRequestCount > maxJoinRate {
				t.Errorf("expected no viewer to leave a zone with 1%% room, and at most %d joins a second at an edge", maxJoinRate)
			}
		})
	}
}

// One edge gets 20,000 requests a second from clients that never follow a redirect.
func TestSimulatedRequestFloodChangesNoAdmission(t *testing.T) {
	network := newSimulation(selectSimulationSize())
	for _, edge := range network.edges {
		edge.viewerCount = simulatedJoinLimit
	}
	for index := range 400 {
		network.edges[1+index%(len(network.edges)-1)].viewerCount--
	}
	s, flooded := newJoinSurge(network), network.edges[0]
	sendFlood := func() {
		for index := range 400 { // Each request that has to wait is routed a second time.
			flooded.router.RouteJoin(Join{ViewerZone: formatZone(index / 2 % 10), WaitTime: time.Duration(index%2) * reportDelay})
		}
	}
	s.run(2*time.Second, sendFlood)
	s.offerJoins(200, []*simulatedNode{flooded, s.edges[1]}, sendFlood)
	if s.logResult(t); s.admittedCount != 200 {
		t.Error("expected all 200 joins to be admitted to the 400 free slots")
	}
}

func TestSimulatedUnequalEdgesFillEqually(t *testing.T) {
	for _, entryCount := range []int{1, 10_000} {
		network := newSimulation(selectSimulationSize())
		for index, edge := range network.edges {
			edge.joinLimit *= 1 + index/10%2
		}
		s := newJoinSurge(network)
		s.offerJoins(s.room/14, s.edges[:min(entryCount, len(s.edges))], func() {})
		var fills []float64
		for _, edge := range s.zoneEdges[formatZone(0)] {
			fills = append(fills, float64(edge.viewerCount)/float64(edge.joinLimit))
		}
		if t.Logf("result: the edges of the busiest zone are %.3f to %.3f full", slices.Min(fills), slices.Max(fills)); slices.Max(fills) > 1.2*slices.Min(fills) {
			t.Error("expected a difference of at most 20%")
		}
	}
}
