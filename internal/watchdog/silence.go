// Package watchdog kills an edge whose event loops have hung, so that the kernel closes its viewers'
// connections. The edge sends heartbeats to a child process, which outlives a SIGSTOP or a deadlock of
// the edge. See journal/design/players/silent-edge.md.
package watchdog

import "time"

const (
	// HeartbeatInterval is the interval at which a healthy edge sends heartbeats.
	HeartbeatInterval = 125 * time.Millisecond
	// Timeout is the silence after which an edge is killed. A hang begins up to HeartbeatInterval after the
	// last heartbeat, and the rest of one second is left for the kernel and for the viewer's line.
	Timeout = 625 * time.Millisecond
	// firstSampleDelay lets a heartbeat that is on time arrive before the edge is sampled.
	firstSampleDelay = HeartbeatInterval + 25*time.Millisecond
	sampleInterval   = 25 * time.Millisecond
)

// sample is the scheduling state of a process.
type sample struct {
	// isRunnable is set if a thread is on a CPU or waits for one.
	isRunnable bool
	cpuTime    time.Duration
}

// silence measures the time since the last heartbeat in which the edge could have sent one. Time in which
// the edge waits for a CPU does not count. Neither does time in which the watchdog itself does not run,
// because each sample adds at most its nominal interval.
type silence struct {
	duration time.Duration
	previous sample
}

// getSampleDelay returns the time from the last heartbeat or sample to the next sample.
func (s *silence) getSampleDelay() time.Duration {
	if s.duration == 0 {
		return firstSampleDelay
	}
	return sampleInterval
}

// addSample adds the interval that ends with current, and reports whether the edge has hung.
func (s *silence) addSample(current sample) (hasHung bool) {
	interval := s.getSampleDelay()
	if s.duration > 0 && current.isRunnable {
		interval = min(interval, current.cpuTime-s.previous.cpuTime)
	}
	s.duration, s.previous = s.duration+interval, current
	return s.duration >= Timeout
}
