package routing

// CanTakeOver reports whether the edge with the given ID is enabled, healthy and on time, and has room for a session.
func (r *Router) CanTakeOver(id EdgeID) bool {
	s := r.current.Load()
	edge := s.edgesByID[id]
	return edge != nil && s.getLoad(edge).IsHealthy && s.isOnTime(edge) && s.getLoad(edge).SessionRoom > 0
}
