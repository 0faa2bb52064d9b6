package listener

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minQueueDelay is the wait in the accept queue from which a connection belongs to the backlog.
	minQueueDelay = 10 * time.Millisecond
	// minPauseDelay is the wait that shows a pause of the process, and so a new backlog. A busy machine stays below it.
	minPauseDelay = 500 * time.Millisecond
	// minIdleDuration is the shortest wait for a client's next bytes that counts as idle time. It is shorter than a part.
	minIdleDuration = 50 * time.Millisecond
	// backlogResponseTimeout bounds the wait for one connection of the backlog, and backlogTimeout that for all.
	backlogResponseTimeout = 50 * time.Millisecond
	backlogTimeout         = 5 * time.Second
)

// backlogListener serves one goroutine, as http.Server.Serve needs.
type backlogListener struct {
	net.Listener
	// deadline is when the present backlog is no longer ordered, and acceptedAt the time of the last connection.
	deadline, acceptedAt time.Time
	// previous is the last accepted connection if it belongs to the backlog, or nil.
	previous *queuedConn
}

// OrderBacklog returns a listener that hands out the connections which are queued in inner, now or after a pause of the process,
// one at a time, each after the previous one's response. Their requests then take effect in the order in which the clients sent them.
func OrderBacklog(inner net.Listener) net.Listener {
	return &backlogListener{Listener: inner, deadline: time.Now().Add(backlogTimeout)}
}

func (l *backlogListener) Accept() (net.Conn, error) {
	if l.previous != nil {
		select {
		case <-l.previous.answered:
		case <-time.After(backlogResponseTimeout):
		}
		l.previous = nil
	}
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	delay, now := measureSilence(socket), time.Now()
	if min(delay, now.Sub(l.acceptedAt)) >= minPauseDelay {
		l.deadline = now.Add(backlogTimeout)
	}
	l.acceptedAt = now
	if delay < minQueueDelay || now.After(l.deadline) {
		return socket, nil
	}
	answered := make(chan struct{})
	l.previous = &queuedConn{Conn: socket, deadline: l.deadline, delay: delay, answered: answered, markAnswered: sync.OnceFunc(func() { close(answered) })}
	return l.previous, nil
}

// queuedConn is a connection of the backlog. markAnswered closes answered.
type queuedConn struct {
	net.Conn
	deadline     time.Time
	delay        time.Duration
	answered     chan struct{}
	markAnswered func()
	// hasRequest is true from the first GetQueueDelay, and hasIdled once the client has been idle after that.
	hasRequest atomic.Bool
	hasIdled   atomic.Bool
}

func (c *queuedConn) Read(buffer []byte) (int, error) {
	startedAt := time.Now()
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 && c.hasRequest.Load() && time.Since(startedAt) >= minIdleDuration {
		c.hasIdled.Store(true)
	}
	return byteCount, err
}

func (c *queuedConn) Write(data []byte) (int, error) {
	c.markAnswered()
	return c.Conn.Write(data)
}

func (c *queuedConn) Close() error {
	c.markAnswered()
	return c.Conn.Close()
}

// GetQueueDelay returns how long the connection of the request with ctx waited in the backlog of OrderBacklog. It returns 0
// for other connections, after backlogTimeout, and for the later requests of a connection once its client has been idle: those
// were not queued.
func GetQueueDelay(ctx context.Context) time.Duration {
	if c := unwrapConn(GetConnection(ctx)); c != nil {
		if queued, isQueued := c.Conn.(*queuedConn); isQueued && time.Now().Before(queued.deadline) && !queued.hasIdled.Load() {
			queued.hasRequest.Store(true)
			return queued.delay
		}
	}
	return 0
}
