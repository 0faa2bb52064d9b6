package session

import "time"

const (
	// P6 exempts stalls for 2 s after a pause of the node. The last byte leaves restartRoundTripCount round trips before
	// restartTimeout, which leaves the time to detect its loss and to repeat it.
	restartTimeout        = 1850 * time.Millisecond
	restartRoundTripCount = 3
	// A buffer below retransmissionTime counts as stalled, because the next lost packet would empty it.
	retransmissionTime = 300 * time.Millisecond
)

// PlanCompletion returns the earliest time for the last byte of the newest segment of a variant, or zero.
// Its first byte was sent at startedAt.
//
// A player that a pause of the node has stalled restarts with that byte, and uses no media until then. A full node
// needs most of a segment's duration to send one to every viewer, and refills buffers slowly afterwards. It
// therefore finishes that round first, so that each player receives two segments as it restarts.
func (s *Session) PlanCompletion(startedAt, now time.Time) time.Time {
	restartBy := s.table.findResumeTime(now).Add(restartTimeout)
	if !now.Before(restartBy) {
		return time.Time{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	restartBy = restartBy.Add(-restartRoundTripCount * s.transfers.roundTripTime)
	// A node that is half full sends both rounds within one segment's duration.
	share := min(2*s.table.controller.GetStatus().Utilization-1, 1)
	completeAt := startedAt.Add(min(time.Duration(share*float64(s.buffer.playingTime)), restartBy.Sub(startedAt)))
	if !completeAt.After(now) || s.buffer.segmentCount <= 1 || s.buffer.playsAt.Sub(now) > retransmissionTime || completeAt.Before(s.buffer.playsAt) {
		return time.Time{}
	}
	s.buffer.playsAt, s.transfers.unconfirmedMedia = completeAt, nil
	return completeAt
}
