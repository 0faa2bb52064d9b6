package routing

import "time"

// lostForwardRetention exceeds the time between two steering requests of a player.
const lostForwardRetention = 5 * time.Second

// LostForward is a session that was forwarded to an edge that is now reported down. The session's alternate
// serves its content steering, and learns of the target only from the edge that forwarded it.
type LostForward struct {
	Key    uint64
	Target EdgeID
}

// TakeLostForwards ends the forwards to edges that are not healthy, and returns them by their healthy alternates.
func (r *Router) TakeLostForwards() map[Edge][]LostForward {
	r.mu.Lock()
	defer r.mu.Unlock()
	forwards := map[Edge][]LostForward{}
	for key, stored := range r.placements.Range {
		placed := stored.(*placement)
		target, alternate := r.byID[placed.target], r.byID[placed.alternate]
		isTargetDown := target != nil && !target.load.IsHealthy
		canCallAlternate := alternate != nil && alternate != r.self && alternate.load.IsHealthy
		if isTargetDown && canCallAlternate {
			forwards[alternate.Edge], placed.target = append(forwards[alternate.Edge], LostForward{key.(uint64), target.id}), 0
		}
	}
	return forwards
}

// RecordLostForward applies an element of another edge's TakeLostForwards.
func (r *Router) RecordLostForward(forward LostForward, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	placed := r.touchPlacement(forward.Key, now)
	placed.lostTarget, placed.lostAt = forward.Target, now
}

// FindServingEdge returns the edge whose failure would stop the session with key, which plays through entry.
func (r *Router) FindServingEdge(key uint64, entry EdgeID, now time.Time) EdgeID {
	r.mu.Lock()
	defer r.mu.Unlock()
	if stored, exists := r.placements.Load(key); exists && now.Sub(stored.(*placement).lostAt) < lostForwardRetention {
		return stored.(*placement).lostTarget
	}
	return entry
}
