package transport

import (
	"sync/atomic"
	"time"
)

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
	// UnacknowledgedBytes is what the sockets hold: the bytes written that no peer has acknowledged.
	UnacknowledgedBytes int64
	// HandshakeDelay is how long the oldest queued TLS handshake has waited. The portable engine reports 0.
	HandshakeDelay time.Duration

	// The remaining counters are totals since Listen.

	// Responses counts the responses that were started.
	Responses int64
	// BytesSent counts the response bytes that the kernel accepted.
	BytesSent int64
	// BytesAcknowledged and BytesRetransmitted are TCP's counts. Each connection that has unacknowledged
	// bytes is sampled every PathSampleInterval. The portable engine reports BytesSent and 0.
	BytesAcknowledged, BytesRetransmitted int64
	// SlowConsumers counts the responses that were aborted by their write deadline.
	SlowConsumers int64
	// EvictedConnections counts the connections that were closed because of MaxConnections.
	EvictedConnections int64

	// BusyTime is the time for which the workers had work. Its increase, divided by WorkerCount
	// and the elapsed time, is the utilization. The portable engine reports the process's CPU
	// time and GOMAXPROCS.
	BusyTime time.Duration
	// SessionlessTime is the part of BusyTime for connections that have had no Result.HasSession. It
	// decreases when one of them gets its first. The portable engine reports 0.
	SessionlessTime time.Duration
	WorkerCount     int
}

// counters holds the live values of Stats.
type counters struct {
	connections         atomic.Int64
	waitingRequests     atomic.Int64
	responsesInFlight   atomic.Int64
	unsentBytes         atomic.Int64
	responses           atomic.Int64
	bytesSent           atomic.Int64
	bytesAcknowledged   atomic.Int64
	bytesRetransmitted  atomic.Int64
	unacknowledgedBytes atomic.Int64
	slowConsumers       atomic.Int64
	evictedConnections  atomic.Int64
}

// addTo adds the counters to stats.
func (c *counters) addTo(stats *Stats) {
	stats.Connections += c.connections.Load()
	stats.WaitingRequests += c.waitingRequests.Load()
	stats.ResponsesInFlight += c.responsesInFlight.Load()
	stats.UnsentBytes += c.unsentBytes.Load()
	stats.Responses += c.responses.Load()
	stats.BytesSent += c.bytesSent.Load()
	stats.BytesAcknowledged += c.bytesAcknowledged.Load()
	stats.BytesRetransmitted += c.bytesRetransmitted.Load()
	stats.UnacknowledgedBytes += c.unacknowledgedBytes.Load()
	stats.SlowConsumers += c.slowConsumers.Load()
	stats.EvictedConnections += c.evictedConnections.Load()
}
