package failover

// checkBackfillDeadlines marks the nodes that would do better than a parent whose backfill is overdue. It applies while no stream
// advances, as after the end or in an outage, because no due record then shows that the parent is slow.
func (p *Policy) checkBackfillDeadlines() {
	if p.hasTimelyStream() {
		return
	}
	for key, state := range p.progress {
		// A parent that has sent nothing yet may be fetching the record itself, as the others would have to.
		if state.head.IsBackfillArriving && state.source != nil {
			p.checkBackfillDeadline(key, state)
		}
	}
}

func (p *Policy) checkBackfillDeadline(key Key, state *progress) {
	deadline := p.computeDeadline(state, state.stream.backoff)
	if state.dueAge >= 0 || min(state.head.BackfillAge, p.clock-p.switchedAt) < deadline {
		return
	}
	state.stream.lag.isOverdue = true
	for _, watched := range p.watched {
		if _, isOffered := watched.getRange(key, state.head); isOffered && watched != p.current {
			watched.isBetter = true
		}
	}
}
