package shaper

import "time"

const (
	// TCP's rate has collapsed below 1/collapseDivisor of what it has delivered. BBR itself drains at a third.
	collapseDivisor = 6
	// minRestartInterval is well below the buffer of a viewer of parts, which must outlast a second collapse.
	minRestartInterval = 500 * time.Millisecond
	// refreshInterval, plus the duration of a segment, is within the 10 s after which BBR sends only four packets
	// per round trip for 200 ms, to empty the queue. The pause between two bodies has already emptied it.
	refreshInterval = 4 * time.Second
)

type restartState struct {
	// restartedAt is the time of the latest restart for a low rate, and startedAt of any start.
	restartedAt, startedAt time.Time
}

// PlanRestart reports whether to restart BBR at now, before a write of a body of bodyBytes.
func (s *Shaper) PlanRestart(now time.Time, bodyBytes int) bool {
	if s.restart.startedAt.IsZero() {
		s.restart.startedAt = now
	}
	// While the event loop paces, BBR's startup gain has no effect.
	isPacedByLoop := !s.nextAt.IsZero()
	isUncongested := s.socket.isIdle() && !s.socket.HasInterfaceQueue && !s.line.hasOverflowed()
	needsRefresh := isPacedByLoop && isUncongested && now.Sub(s.restart.startedAt) >= refreshInterval
	if s.hasLowRate(bodyBytes) && now.Sub(s.restart.restartedAt) >= minRestartInterval {
		s.restart.restartedAt = now
	} else if !needsRefresh {
		return false
	}
	s.restart.startedAt, s.line.peakRates = now, [2]int64{0, s.line.peakRates[0]}
	return true
}

// hasLowRate reports whether BBR's rate has collapsed, or never grew, and is too low for a body of bodyBytes.
// BBR would need several segments to recover, and a restart needs a few round trips.
func (s *Shaper) hasLowRate(bodyBytes int) bool {
	socket, peakRate := &s.socket, s.line.peakRates[0]
	sendTime := computeSendTime(bodyBytes, socket.PacingRate)
	hasCollapsed := sendTime > slowTransferTime && socket.PacingRate < peakRate/collapseDivisor
	// A queue that grows during BBR's startup, whose gain exceeds 2, ends it below the line's rate.
	endedStartupEarly := s.restart.restartedAt.IsZero() && socket.HasInterfaceQueue && socket.PacingRate < 2*peakRate && sendTime > time.Second
	return hasCollapsed || endedStartupEarly
}
