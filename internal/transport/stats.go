package transport

import (
	"sync/atomic"
	"time"
)

// LargeBodyBytes is the body size from which a response counts in Stats.SendDurations.
const LargeBodyBytes = 32 << 10

// SendDurationBucketCount is the length of Stats.SendDurations.
const SendDurationBucketCount = 12

// SendDurationBound returns the inclusive upper bound of Stats.SendDurations[index]: 7.8 ms,
// doubling to 250 ms at index 5, 1 s at index 7 and 8 s at index 10. The last bucket is unbounded.
func SendDurationBound(index int) time.Duration { return time.Second << index / 128 }

// Stats is a snapshot of a server's measurements. Subtract two snapshots for rates.
type Stats struct {
	// Connections is the number of open connections.
	Connections int64
	// WaitingRequests is the number of requests that wait for Result.Wait or Result.Deadline.
	WaitingRequests int64
	// ResponsesInFlight is the number of responses that the kernel has not accepted completely.
	ResponsesInFlight int64
	// UnsentBytes is what remains to be written of those responses.
	UnsentBytes int64

	// The remaining counters are totals since Listen.

	// Responses counts the responses that were started.
	Responses int64
	// BytesSent counts the response bytes that the kernel accepted.
	BytesSent int64
	// SendDurations is a histogram, not cumulative over buckets, of the responses with a body of
	// at least LargeBodyBytes: the time from the handler's answer until the kernel accepted the
	// last byte. At most Options.MaxUnsentBytes are then still untransmitted.
	SendDurations [SendDurationBucketCount]int64
	// SlowConsumers counts the responses that were aborted by their write deadline.
	SlowConsumers int64
	// EvictedConnections counts the connections that were closed because of MaxConnections.
	EvictedConnections int64

	// BusyTime is the time for which the workers had work. Its increase, divided by WorkerCount
	// and the elapsed time, is the utilization. The portable engine reports the process's CPU
	// time and GOMAXPROCS.
	BusyTime    time.Duration
	WorkerCount int
}

// counters holds the live values of Stats.
type counters struct {
	connections        atomic.Int64
	waitingRequests    atomic.Int64
	responsesInFlight  atomic.Int64
	unsentBytes        atomic.Int64
	responses          atomic.Int64
	bytesSent          atomic.Int64
	sendDurations      [SendDurationBucketCount]atomic.Int64
	slowConsumers      atomic.Int64
	evictedConnections atomic.Int64
}

// recordSendDuration counts a completed response with a body of bodyLength bytes.
func (c *counters) recordSendDuration(bodyLength int, duration time.Duration) {
	if bodyLength < LargeBodyBytes {
		return
	}
	index := 0
	for index < SendDurationBucketCount-1 && duration > SendDurationBound(index) {
		index++
	}
	c.sendDurations[index].Add(1)
}

// addTo adds the counters to stats.
func (c *counters) addTo(stats *Stats) {
	stats.Connections += c.connections.Load()
	stats.WaitingRequests += c.waitingRequests.Load()
	stats.ResponsesInFlight += c.responsesInFlight.Load()
	stats.UnsentBytes += c.unsentBytes.Load()
	stats.Responses += c.responses.Load()
	stats.BytesSent += c.bytesSent.Load()
	stats.SlowConsumers += c.slowConsumers.Load()
	stats.EvictedConnections += c.evictedConnections.Load()
	for index := range c.sendDurations {
		stats.SendDurations[index] += c.sendDurations[index].Load()
	}
}
