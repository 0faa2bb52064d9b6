package peer

import (
	"cmp"
	"math/bits"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/peer/datagram"
)

const (
	// fullRecordSize is the payload of a full TLS record. crypto/tls writes each record by itself, and
	// the last record of an HTTP/2 frame is almost never full.
	fullRecordSize = 16 << 10
	maxBatchSize   = 256 << 10
	// batchTimeout flushes a batch whose last record happened to be full.
	batchTimeout = time.Millisecond

	// BBR nearly stops sending for 200 ms when its round-trip sample is 10 s old. With a burst every
	// second, that moment falls in a burst. A restart after idleDuration without a write keeps the sample young.
	restartInterval = 4 * time.Second
	idleDuration    = 100 * time.Millisecond

	// HTTP/2 sends one frame of each response in turn. On a slow link, a frame and the kernel's unsent bytes are
	// limited to about turnDuration each, so that a large stream does not delay a small one or the watch.
	// From maxResponseFrameSize per turnDuration on, nothing is limited. See journal/design/tree/link-sharing.md.
	turnDuration = 10 * time.Millisecond
	minTurnSize  = 8 << 10
)

var batchPool = sync.Pool{New: func() any { return new(make([]byte, 0, maxBatchSize+2*fullRecordSize)) }}

// burstConn tunes a socket for one burst a second: it joins consecutive full TLS records into one system
// call, restarts BBR between bursts, and keeps the queue of a slow link short. See journal/design/tree/hop-delay.md.
type burstConn struct {
	*datagram.Conn
	mu                               sync.Mutex
	batch                            *[]byte // nil while nothing is pending
	timer                            *time.Timer
	wroteAt, restartedAt, measuredAt time.Time
	// turnSize is the size of a frame on a slow link, and 0 on any other.
	turnSize atomic.Int64
}

// computeTurnSize returns burstConn.turnSize for a link with bytesPerSecond, which is 0 if unknown.
func computeTurnSize(bytesPerSecond float64) int {
	size := int(min(bytesPerSecond*turnDuration.Seconds(), maxResponseFrameSize))
	if bytesPerSecond == 0 || size == maxResponseFrameSize {
		return 0
	}
	return 1 << (bits.Len(uint(max(size, minTurnSize))) - 1) // A power of two changes seldom.
}

func (c *burstConn) updateTurnSize() {
	if size := computeTurnSize(c.GetSendRate()); c.turnSize.Swap(int64(size)) != int64(size) {
		limitUnsentBytes(c.Conn, 2*size)
	}
}

func (c *burstConn) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if now.Sub(c.restartedAt) > restartInterval && now.Sub(c.wroteAt) > idleDuration && restartCongestionControl(c.Conn) {
		c.restartedAt = now
	}
	if c.wroteAt = now; len(record) >= minTurnSize && now.Sub(c.measuredAt) > turnDuration {
		c.measuredAt = now
		c.updateTurnSize()
	}
	isFull := len(record) >= fullRecordSize
	if c.batch == nil {
		if !isFull {
			return c.Conn.Write(record)
		}
		c.batch = batchPool.Get().(*[]byte)
		c.timer = time.AfterFunc(batchTimeout, c.flushOnTimeout)
	}
	if *c.batch = append(*c.batch, record...); isFull && len(*c.batch) < maxBatchSize {
		return len(record), nil
	}
	return len(record), c.flush()
}

func (c *burstConn) flushOnTimeout() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.batch != nil {
		_ = c.flush()
	}
}

// flush writes the pending batch. A failed write loses records, so it closes the connection.
func (c *burstConn) flush() error {
	c.timer.Stop()
	_, err := c.Conn.Write(*c.batch)
	*c.batch = (*c.batch)[:0]
	batchPool.Put(c.batch)
	c.batch = nil
	if err != nil {
		_ = c.Conn.Close()
	}
	return err
}

// turnWriter is a response that is cut into frames of its connection's turnSize.
type turnWriter struct {
	http.ResponseWriter
	socket *burstConn
}

func (w turnWriter) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var count int
		count, err = w.ResponseWriter.Write(data[total:min(total+cmp.Or(int(w.socket.turnSize.Load()), maxResponseFrameSize), len(data))])
		total += count
	}
	return total, err
}

// Unwrap serves http.ResponseController.
func (w turnWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
