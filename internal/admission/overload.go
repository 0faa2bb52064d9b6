package admission

import (
	"sync/atomic"
	"time"
)

const (
	// A node is overloaded when minLateShare of its capable viewers, and at least minLateCount, have
	// been late for overloadDelay.
	minLateShare         = 0.2
	minLateCount         = 3
	overloadDelay        = time.Second
	maxOverloadRetention = 30 * time.Second
)

// overloadDetector notices that a node has lost capacity that it had already given to viewers: its
// link has degraded, or another process has taken its CPU. Refusing joins cannot repair that.
type overloadDetector struct {
	isOverloaded              atomic.Bool
	keptUpAt, overloadedUntil time.Time
}

func (d *overloadDetector) update(now time.Time, deliveries *deliveryStatistics, isEnabled bool) {
	// Viewers who stop reading are late too, but they leave the others as fast as before.
	areOthersFast := deliveries.queueing.sampleCount >= minLateCount && deliveries.queueing.findQuantile(0.75) < minQueueingShare
	if !isEnabled || areOthersFast || deliveries.lateCount < minLateCount || float64(deliveries.lateCount) < minLateShare*float64(deliveries.capableCount) {
		d.keptUpAt = now
	}
	if lateTime := now.Sub(d.keptUpAt); lateTime > overloadDelay {
		// The viewers who are the evidence move away, so the state must outlast them.
		if until := now.Add(min(4*lateTime, maxOverloadRetention)); until.After(d.overloadedUntil) {
			d.overloadedUntil = until
		}
	}
	d.isOverloaded.Store(isEnabled && now.Before(d.overloadedUntil))
}

// isCapable reports whether the viewer's link has carried twice its present rate.
func (s *Session) isCapable() bool {
	return s.transfer.isSteady && s.transfer.bestThroughput > 2*float64(s.rate)
}

// isLate reports whether the present or the latest transfer is slower than playback. A transfer
// that has been stuck for long is a viewer who stopped reading.
func (s *Session) isLate(now time.Time) bool {
	t := &s.transfer
	if elapsed := now.Sub(t.startedAt); t.responseCount > 0 && elapsed > s.duration {
		return elapsed < 6*s.duration
	}
	transferTime := max(t.latest.transferTime, t.finishedAt.Sub(t.startedAt))
	return transferTime > s.duration && now.Sub(t.finishedAt) < 3*s.duration
}

// ShouldMove reports whether the viewer should use another edge if one has room: it has been late
// while this node was overloaded. The answer then stays true, because most players follow a redirect
// but keep asking here.
func (s *Session) ShouldMove(now time.Time) bool {
	if s.controller.overload.isOverloaded.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.isActive && s.isLate(now) {
			s.isShed.Store(true)
		}
	}
	return s.isShed.Load()
}

// IsActive reports whether the session counts as a viewer of this node.
func (s *Session) IsActive() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isActive
}

// Release ends the reservation of a session that was redirected to another edge.
func (s *Session) Release(now time.Time) {
	s.isShed.Store(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lastActiveAt = now; s.isActive {
		s.deactivate()
	}
}
