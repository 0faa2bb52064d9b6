package admission

import (
	"sync/atomic"
	"time"
)

const (
	// A node is overloaded when minLateShare of its capable viewers, and at least minLateCount, have
	// been late for overloadDelay.
	minLateShare  = 0.2
	minLateCount  = 3
	overloadDelay = time.Second
)

// overloadDetector notices that a node has lost capacity that it had already given to viewers: its
// link has degraded, or another process has taken its CPU. Refusing joins cannot repair that.
type overloadDetector struct {
	isOverloaded atomic.Bool
	keptUpAt     time.Time
}

func (d *overloadDetector) update(now time.Time, deliveries *deliveryStatistics, isEnabled bool) {
	if !isEnabled || deliveries.lateCount < minLateCount || float64(deliveries.lateCount) < minLateShare*float64(deliveries.capableCount) {
		d.keptUpAt = now
	}
	d.isOverloaded.Store(now.Sub(d.keptUpAt) > overloadDelay)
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
	return t.latest.transferTime > s.duration && now.Sub(t.latest.finishedAt) < 2*s.duration
}

// ShouldMove reports whether the viewer should use another edge if one has room: it has been late
// while this node was overloaded. The answer then stays true, because most players follow a redirect
// but keep asking here.
func (s *Session) ShouldMove(now time.Time) bool {
	if s.controller.overload.isOverloaded.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.isCapable() && s.isLate(now) {
			s.isShed.Store(true)
		}
	}
	return s.isShed.Load()
}
