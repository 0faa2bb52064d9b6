package peer

import (
	"slices"
	"time"
)

const (
	// schedulingWindow is how long a late timer counts.
	schedulingWindow = 5 * time.Second
	// schedulingStep is the resolution of the announced delay, so that noise does not change the announcement.
	schedulingStep = 10 * time.Millisecond
)

// schedulingMeter measures how late a node's timers fire. The zero value is ready to use.
type schedulingMeter struct{ lateTimers []lateTimer }

type lateTimer struct {
	firedAt time.Time
	delay   time.Duration
}

// observe records that a timer was due at dueAt, and returns the largest delay in the last schedulingWindow.
func (m *schedulingMeter) observe(dueAt, now time.Time) time.Duration {
	m.lateTimers = slices.DeleteFunc(m.lateTimers, func(late lateTimer) bool { return now.Sub(late.firedAt) > schedulingWindow })
	if delay := now.Sub(dueAt).Truncate(schedulingStep); delay > 0 {
		m.lateTimers = append(m.lateTimers, lateTimer{now, delay})
	}
	var largest time.Duration
	for _, late := range m.lateTimers {
		largest = max(largest, late.delay)
	}
	return largest
}
