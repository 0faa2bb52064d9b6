package peer

import (
	"net"
	"sync"
	"time"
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
)

var batchPool = sync.Pool{New: func() any { return new(make([]byte, 0, maxBatchSize+2*fullRecordSize)) }}

// burstConn tunes a socket for one burst a second: it joins consecutive full TLS records into one system
// call, and restarts BBR between bursts. See journal/design/tree/hop-delay.md.
type burstConn struct {
	net.Conn
	mu                   sync.Mutex
	batch                *[]byte // nil while nothing is pending
	timer                *time.Timer
	wroteAt, restartedAt time.Time
}

func (c *burstConn) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if now.Sub(c.restartedAt) > restartInterval && now.Sub(c.wroteAt) > idleDuration && restartCongestionControl(c.Conn) {
		c.restartedAt = now
	}
	c.wroteAt = now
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
