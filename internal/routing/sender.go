package routing

// ReturnToSender returns a session that this edge cannot serve to the healthy edge that redirected it here. Via then keeps
// that edge from choosing this one again.
func (r *Router) ReturnToSender(session Session) (Hop, bool) {
	if len(session.Via) == 0 || session.Via.IsFinal() {
		return Hop{}, false
	}
	s := r.current.Load()
	sender := s.findEdge(session.Via[len(session.Via)-1])
	return s.buildHop(sender, session.Via), sender != s.self && s.getLoad(sender).IsHealthy
}
