package failover

import "time"

// burstSpeed is how many times faster than it plays a node must receive a burst, so that it returns to the live edge.
const burstSpeed = 1.25

// scheduleBurst sets state.awaitedAt for head, before the rest of state is updated. After an outage above the origins, a publisher's
// backlog reaches the parents of all nodes at once. No viewer needs it at once, so each record is awaited only when the previous
// one has had its time. That does not apply to a node that has missed announcements, because other nodes are then ahead of it.
func (p *Policy) scheduleBurst(head Head, state *progress) {
	previous := state.head
	if state.dueAge < 0 {
		state.caughtUpAt = state.dueAt
	}
	if state.caughtUpAt <= max(p.lackedOriginAt, p.resumeUntil) || previous.NextMSN == 0 {
		state.awaitedAt = 0
		return
	}
	received := time.Duration(head.NextMSN-previous.NextMSN)*state.recordDuration + time.Duration(head.PartCount-previous.PartCount)*head.PartTarget
	if received != 0 && state.availableAge >= 0 {
		updatedAt := state.dueAt + max(state.dueAge, 0)
		state.awaitedAt = min(updatedAt-state.getDelay(updatedAt)+time.Duration(float64(received)/burstSpeed), p.clock)
	}
}

// getDelay returns how long the available next record or part has been delayed at clock, the time of the last update of s.
func (s *progress) getDelay(clock time.Duration) time.Duration {
	return min(max(s.heldAge, s.availableAge), clock-s.awaitedAt)
}
