package peer

import (
	"slices"
	"time"
)

const (
	// schedulingWindow is how long a late heartbeat counts.
	schedulingWindow = 5 * time.Second
	// schedulingStep is the resolution of the announced delay, so that noise does not change the announcement.
	schedulingStep = 10 * time.Millisecond
)

// schedulingMeter measures how late a node sends its heartbeats. The zero value is ready to use.
type schedulingMeter struct{ lateHeartbeats []lateHeartbeat }

type lateHeartbeat struct {
	sentAt time.Time
	delay  time.Duration
}

// observe records that a heartbeat was due at dueAt, and returns the second largest delay in the last
// schedulingWindow. One delay alone is a pause, which says nothing about the node's load.
func (m *schedulingMeter) observe(dueAt, now time.Time) time.Duration {
	m.lateHeartbeats = slices.DeleteFunc(m.lateHeartbeats, func(late lateHeartbeat) bool { return now.Sub(late.sentAt) > schedulingWindow })
	if delay := now.Sub(dueAt).Truncate(schedulingStep); delay > 0 {
		m.lateHeartbeats = append(m.lateHeartbeats, lateHeartbeat{now, delay})
	}
	var largest, second time.Duration
	for _, late := range m.lateHeartbeats {
		largest, second = max(largest, late.delay), max(second, min(largest, late.delay))
	}
	return second
}
