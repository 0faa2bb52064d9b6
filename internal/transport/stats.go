package transport

import (
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// IterationBounds holds the upper bounds of the buckets of Stats.IterationCounts. The last bucket has none.
var IterationBounds = [...]time.Duration{time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond,
	10 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond}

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
	// ZeroCopyBytes is the kernel memory of the bodies that are loaded for zero-copy sending.
	ZeroCopyBytes int64
	// HandshakeDelay is how long the oldest queued TLS handshake or join has waited.
	// The portable engine reports 0.
	HandshakeDelay time.Duration
	// BacklogAge is the longest time for which a worker has had work for sessions without a break.
	// HasLinkWaiters is true while bodies wait for the send rate. The portable engine reports neither.
	BacklogAge     time.Duration
	HasLinkWaiters bool

	// The remaining counters are totals since Listen.

	// Responses counts the responses that were started, and SessionResponses those with Result.HasSession.
	Responses, SessionResponses int64
	// BytesSent counts the response bytes that the kernel accepted.
	BytesSent int64
	// BytesAcknowledged and BytesRetransmitted are TCP's counts. Each connection that has unacknowledged
	// bytes is sampled every PathSampleInterval. The portable engine reports BytesSent and 0.
	BytesAcknowledged, BytesRetransmitted int64
	// PathSamples counts those samples. LocalQueueSamples of them found packets waiting in the machine's interface, and
	// RemoteQueueSamples in a later queue that the viewer's own line does not explain. The portable engine reports 0.
	PathSamples, LocalQueueSamples, RemoteQueueSamples int64
	// DelayedSamples of them found a longer round trip than the connection's shortest, for any reason.
	DelayedSamples int64
	// DistantBytes sums what each distant peer acknowledged between two of its samples, and DistantByteSquares the
	// squares of that, modulo 2^64. The portable engine reports 0.
	DistantBytes, DistantByteSquares int64
	// SlowConsumers counts the responses that were aborted by their write deadline.
	SlowConsumers int64
	// EvictedConnections counts the connections that were closed because of MaxConnections.
	EvictedConnections int64
	// ClosedHandshakes counts those that were closed because of MaxHandshakeDelay.
	ClosedHandshakes int64
	// NewConnections took NewConnectionTime of SessionlessTime, for their handshakes and first requests. The portable engine reports 0.
	NewConnections    int64
	NewConnectionTime time.Duration
	// CPUTime is that of the whole process.
	CPUTime time.Duration

	// BusyTime is the time for which the workers had work. Its increase, divided by WorkerCount
	// and the elapsed time, is the utilization. The portable engine reports the process's CPU
	// time and GOMAXPROCS.
	BusyTime time.Duration
	// IterationCounts counts the event loops' iterations by their duration, whose sum is BusyTime. A loop notices no
	// new request during an iteration. The portable engine reports 0.
	IterationCounts [len(IterationBounds) + 1]int64
	// SessionlessTime is the part of BusyTime for connections that have had no Result.HasSession.
	// The portable engine reports 0.
	SessionlessTime time.Duration
	// BulkTime is the part of BusyTime for the turns that wrote much at once. BulkBytes is their output, with the fixed cost of
	// a response counted as bytes, so that the ratio is the cost of a further byte. The portable engine reports 0.
	BulkTime  time.Duration
	BulkBytes int64
	// StartedWorkerCount of the WorkerCount workers have connections. A small audience does not need all.
	WorkerCount, StartedWorkerCount int
}

// Counters holds an engine's live values of Stats.
type Counters struct {
	Connections              atomic.Int64
	WaitingRequests          atomic.Int64
	ResponsesInFlight        atomic.Int64
	UnsentBytes              atomic.Int64
	Responses                atomic.Int64
	SessionResponses         atomic.Int64
	BulkNanoseconds          atomic.Int64
	BulkBytes                atomic.Int64
	PathSamples              atomic.Int64
	LocalQueueSamples        atomic.Int64
	RemoteQueueSamples       atomic.Int64
	DelayedSamples           atomic.Int64
	DistantBytes             atomic.Int64
	DistantByteSquares       atomic.Int64
	BytesSent                atomic.Int64
	BytesAcknowledged        atomic.Int64
	BytesRetransmitted       atomic.Int64
	UnacknowledgedBytes      atomic.Int64
	SlowConsumers            atomic.Int64
	EvictedConnections       atomic.Int64
	ClosedHandshakes         atomic.Int64
	NewConnections           atomic.Int64
	NewConnectionNanoseconds atomic.Int64
	iterationCounts          [len(IterationBounds) + 1]atomic.Int64
}

// CountIteration records an event loop's iteration that lasted duration.
func (c *Counters) CountIteration(duration time.Duration) {
	index, _ := slices.BinarySearch(IterationBounds[:], duration)
	c.iterationCounts[index].Add(1)
}

// AddTo adds the counters to stats.
func (c *Counters) AddTo(stats *Stats) {
	stats.Connections += c.Connections.Load()
	stats.WaitingRequests += c.WaitingRequests.Load()
	stats.ResponsesInFlight += c.ResponsesInFlight.Load()
	stats.UnsentBytes += c.UnsentBytes.Load()
	stats.Responses += c.Responses.Load()
	stats.SessionResponses += c.SessionResponses.Load()
	stats.BulkTime += time.Duration(c.BulkNanoseconds.Load())
	stats.BulkBytes += c.BulkBytes.Load()
	stats.PathSamples += c.PathSamples.Load()
	stats.LocalQueueSamples += c.LocalQueueSamples.Load()
	stats.RemoteQueueSamples += c.RemoteQueueSamples.Load()
	stats.DelayedSamples += c.DelayedSamples.Load()
	stats.DistantBytes += c.DistantBytes.Load()
	stats.DistantByteSquares += c.DistantByteSquares.Load()
	stats.BytesSent += c.BytesSent.Load()
	stats.BytesAcknowledged += c.BytesAcknowledged.Load()
	stats.BytesRetransmitted += c.BytesRetransmitted.Load()
	stats.UnacknowledgedBytes += c.UnacknowledgedBytes.Load()
	stats.SlowConsumers += c.SlowConsumers.Load()
	stats.EvictedConnections += c.EvictedConnections.Load()
	stats.ClosedHandshakes += c.ClosedHandshakes.Load()
	stats.NewConnections += c.NewConnections.Load()
	stats.NewConnectionTime += time.Duration(c.NewConnectionNanoseconds.Load())
	for index := range c.iterationCounts {
		stats.IterationCounts[index] += c.iterationCounts[index].Load()
	}
}

// ReadCPUTime returns Stats.CPUTime.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
