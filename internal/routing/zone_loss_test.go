package routing

import (
	"fmt"
	"testing"
	"time"
)

// zoneLoss moves the sessions of a failed zone through a simulation.
type zoneLoss struct {
	*simulation
	refusedCount   int
	redirectCounts [maxHopCount + 1]int
	maxMoveTime    time.Duration
}

func (s *zoneLoss) requestPlaylist(node *simulatedNode, session Session, waitTime time.Duration, startedAt time.Time) {
	if !node.treeNode.IsRunning() {
		s.refusedCount++
	} else if node.getLoad().SessionRoom > 0 {
		node.viewerCount++
		s.redirectCounts[len(session.Via)]++
		s.maxMoveTime = max(s.maxMoveTime, s.now.Sub(startedAt))
	} else if delay := session.Via.GetForwardDelay(); waitTime < delay {
		s.schedule(delay, func() { s.requestPlaylist(node, session, delay, startedAt) })
	} else if hop, exists := node.router.Forward(session, false, s.now); exists {
		moved := session
		moved.Via = hop.Via
		s.schedule(viewerRoundTrip, func() { s.requestPlaylist(s.byName[hop.Edge.Name], moved, 0, startedAt) })
	} else {
		s.refusedCount++
	}
}

// The edges are at 99% of their join limits, and their reserves hold exactly one full zone. Without
// spreading, the backups are in the nearest zones, which must forward three quarters of the sessions.
func TestSimulatedZoneLossFitsInTheReserve(t *testing.T) {
	for _, spreadsBackups := range []bool{true, false} {
		t.Run(fmt.Sprint("SpreadsBackups=", spreadsBackups), func(t *testing.T) {
			t.Parallel()
			size := selectSimulationSize()
			size.hasZoneReserve = spreadsBackups
			s := &zoneLoss{simulation: newSimulation(size)}
			for _, edge := range s.edges {
				edge.viewerCount = simulatedJoinLimit * 99 / 100
			}
			s.run(3*time.Second, func() {})
			s.failZone(formatZone(2))
			var key uint64
			for _, edge := range s.zoneEdges[formatZone(2)] {
				for index := range edge.viewerCount {
					key++
					backup, _ := edge.router.ChooseBackup(edge.router.GetSelf().ZoneID)
					session := Session{Key: key, Primary: edge.router.GetSelf().ID, Backup: backup.ID}
					s.schedule(viewerRoundTrip+time.Duration(index%25)*simulationStep, func() { s.requestPlaylist(s.byName[backup.Name], session, 0, s.now) })
				}
			}
			s.run(3*time.Second, func() {})
			t.Logf("result: %d sessions, by redirects %v; %d refused; the slowest move took %v", key, s.redirectCounts, s.refusedCount, s.maxMoveTime)
			if s.refusedCount > 0 || s.maxMoveTime > 1500*time.Millisecond {
				t.Error("expected every session to move within 1.5 s")
			}
		})
	}
}
