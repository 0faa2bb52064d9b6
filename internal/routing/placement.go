package routing

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPlacementCount bounds the placements. Beyond it, sessions are still forwarded, but not always to the same edge.
	maxPlacementCount = 200_000
	// placementRetention is how long a placement outlasts the session's last request.
	placementRetention = 30 * time.Second
	// lostForwardRetention exceeds the time between two steering requests of a player.
	lostForwardRetention = 5 * time.Second
)

// placement is what an edge remembers about a session that it forwards, or that plays outside its home zone.
// Most players request the original URL again after a redirect, and must reach the same edge each time.
type placement struct {
	mu sync.Mutex
	// target is zero while the session plays here.
	target, alternate EdgeID
	// wasForwarded is true once target has been set.
	wasForwarded bool
	// lostTarget is the Target of a LostForward that arrived at lostAt.
	lostTarget          EdgeID
	lostAt, requestedAt time.Time
	zoneReturn          returnState
}

// placementMap maps a Session.Key to its *placement.
type placementMap struct {
	byKey sync.Map
	count atomic.Int32
}

// lockPlacement returns the placement of key, which it creates if necessary. The caller unlocks it.
func (m *placementMap) lockPlacement(key uint64, now time.Time) *placement {
	stored, exists := m.byKey.Load(key)
	if !exists {
		if stored = (&placement{requestedAt: now}); m.count.Load() < maxPlacementCount {
			if stored, exists = m.byKey.LoadOrStore(key, stored); !exists {
				m.count.Add(1)
			}
		}
	}
	placed := stored.(*placement)
	placed.mu.Lock()
	placed.requestedAt = now
	return placed
}

// visitAll calls visit with each placement locked.
func (m *placementMap) visitAll(visit func(key uint64, placed *placement)) {
	for key, stored := range m.byKey.Range {
		placed := stored.(*placement)
		placed.mu.Lock()
		visit(key.(uint64), placed)
		placed.mu.Unlock()
	}
}

func (m *placementMap) removeExpired(now time.Time) {
	m.visitAll(func(key uint64, placed *placement) {
		if now.Sub(placed.requestedAt) > placementRetention {
			m.byKey.Delete(key)
			m.count.Add(-1)
		}
	})
}

// HasPlacement reports whether FindForward may succeed for key. It does not allocate.
func (r *Router) HasPlacement(key uint64) bool {
	_, exists := r.placements.byKey.Load(key)
	return exists
}

// FindForwardTarget returns the edge to which this one has forwarded the session with key, or 0.
// wasForwarded stays true after the session has left that edge.
func (r *Router) FindForwardTarget(key uint64) (target EdgeID, wasForwarded bool) {
	stored, exists := r.placements.byKey.Load(key)
	if !exists {
		return 0, false
	}
	placed := stored.(*placement)
	placed.mu.Lock()
	defer placed.mu.Unlock()
	return placed.target, placed.wasForwarded
}

// LostForward is a session that was forwarded to an edge that is now reported down. The session's alternate
// serves its content steering, and learns of the target only from the edge that forwarded it.
type LostForward struct {
	Key    uint64
	Target EdgeID
}

// TakeLostForwards ends the forwards to edges that are not healthy, and returns them by their healthy alternates.
func (r *Router) TakeLostForwards() map[Edge][]LostForward {
	s, forwards := r.current.Load(), map[Edge][]LostForward{}
	r.placements.visitAll(func(key uint64, placed *placement) {
		target, alternate := s.findEdge(placed.target), s.findEdge(placed.alternate)
		if target != s.self && !s.getLoad(target).IsHealthy && s.getLoad(alternate).IsHealthy {
			forwards[*alternate], placed.target = append(forwards[*alternate], LostForward{key, target.ID}), 0
		}
	})
	return forwards
}

// RecordLostForward applies an element of another edge's TakeLostForwards.
func (r *Router) RecordLostForward(forward LostForward, now time.Time) {
	placed := r.placements.lockPlacement(forward.Key, now)
	defer placed.mu.Unlock()
	placed.lostTarget, placed.lostAt = forward.Target, now
}

// RecordSteering notes that the player of the session with key follows content steering, and plays through entry.
// It returns the edge whose failure would stop the session.
func (r *Router) RecordSteering(key uint64, entry EdgeID, now time.Time) EdgeID {
	if len(r.current.Load().zones) == 1 && !r.HasPlacement(key) {
		return entry // No session returns within one zone.
	}
	placed := r.placements.lockPlacement(key, now)
	defer placed.mu.Unlock()
	if placed.zoneReturn.isSteered = true; now.Sub(placed.lostAt) < lostForwardRetention {
		return placed.lostTarget
	}
	return entry
}
