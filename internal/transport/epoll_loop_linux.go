package transport

import (
	"container/list"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/transport/poller"
)

// A turn of the loop serves socket events, then waiters, the backlogs and new TLS handshakes. These bounds set the
// share of each; journal/event-loop.md has the measurements.
const (
	eventsPerTurn = 64
	// waitersPerTurn is large: playlists are cheap, and sending them first overlaps the viewers'
	// round trips with the segments of the others.
	waitersPerTurn = 1024
	// queueTimePerTurn bounds the time for each backlog, and that for new handshakes. Floods end up
	// there, so they get a small share of a busy loop.
	queueTimePerTurn = 200 * time.Microsecond
	// yieldInterval bounds how long busy loops keep the node's other goroutines from running.
	yieldInterval = time.Millisecond
	// drainSweepInterval replaces the sweep interval during Shutdown.
	drainSweepInterval = 20 * time.Millisecond
)

// listenerID identifies the listener's events. A connection's ID is its index in connections.
const listenerID = -2

// eventLoop owns a set of connections. Only post, stopped and the atomic fields may
// be used from other goroutines.
type eventLoop struct {
	engine   *epollEngine
	options  *Options
	poller   *poller.Poller
	acceptor *acceptor // Nil except on the first loop.

	// connections has nil at each of freeIDs.
	connections []*connection
	freeIDs     []int32
	// idle lists the connections without a request in progress, the longest idle first.
	idle list.List
	// The backlogs list the connections that have work left but will get no event for it, and those
	// whose requests have a low priority. Viewers have their own, so that they never wait behind a flood.
	viewerBacklog, sessionlessBacklog list.List
	// handshakes lists the connections whose ClientHello has not been read, the oldest first. Their
	// later steps are cheap and use sessionlessBacklog, so that a handshake that has begun ends soon.
	handshakes list.List
	waiters    waiterSet
	bodies     hotBodies
	// unacknowledged lists the connections that samplePaths reads at sampleAt.
	unacknowledged []*connection
	sampleAt       time.Time

	// Buffers that the connection being served borrows.
	inputBuffer  []byte
	recordBuffer []byte
	outputBuffer []byte

	now        time.Time
	yieldedAt  time.Time
	migratedAt time.Time
	date       []byte
	dateSecond int64
	sweepAt    time.Time
	isDraining bool

	// sessionless is the connection that was served last, unless it has a session. The time until
	// the next one is served counts as its own.
	sessionless *connection

	counters                                                counters
	busyNanoseconds, sessionlessNanoseconds, handshakeDelay atomic.Int64
	core                                                    atomic.Int32
	stopped                                                 chan struct{}

	mu    sync.Mutex
	tasks []func()
}

func newEventLoop(engine *epollEngine) (*eventLoop, error) {
	eventPoller, err := poller.New(eventsPerTurn)
	if err != nil {
		return nil, err
	}
	l := &eventLoop{
		engine:      engine,
		options:     engine.options,
		poller:      eventPoller,
		inputBuffer: make([]byte, recordBytes),
		stopped:     make(chan struct{}),
		bodies: hotBodies{
			logger:      engine.options.Logger,
			loadedBytes: &engine.loadedBytes,
			bodies:      make(map[*Response]*hotBody),
		},
	}
	l.waiters = waiterSet{post: l.post, count: &l.counters.waitingRequests, groups: make(map[<-chan struct{}]*waiterGroup)}
	l.core.Store(noCore)
	return l, nil
}

// post runs task on the loop, unless the loop stops first.
func (l *eventLoop) post(task func()) {
	l.mu.Lock()
	l.tasks = append(l.tasks, task)
	isFirst := len(l.tasks) == 1
	l.mu.Unlock()
	if isFirst {
		l.poller.Wake()
	}
}

func (l *eventLoop) runTasks() {
	l.mu.Lock()
	tasks := l.tasks
	l.tasks = nil
	l.mu.Unlock()
	for _, task := range tasks {
		task()
	}
}

func (l *eventLoop) run() {
	defer close(l.stopped)
	defer l.poller.Close()
	defer l.bodies.close()
	l.engine.runningLoopCount.Add(1)
	defer l.engine.runningLoopCount.Add(-1)

	l.now = time.Now()
	hasWork, wasInBurst := false, false
	for !l.isDraining || l.counters.connections.Load() > 0 {
		busySince := l.now
		events := l.poller.Poll(0)
		if len(events) == 0 && !hasWork {
			// In a burst the next event is microseconds away. Waiting for it here costs less than
			// parking, which wakes a second thread to look for work.
			if wasInBurst {
				events = l.poller.Poll(1)
			}
			if len(events) == 0 {
				l.park()
				events = l.poller.Poll(0)
			}
			l.now = time.Now()
			busySince = l.now
		}
		responseCount := l.counters.responses.Load()
		hasWork = l.runTurn(events)
		wasInBurst = l.counters.responses.Load() != responseCount
		l.readClock()
		l.busyNanoseconds.Add(int64(l.now.Sub(busySince)))
	}
}

// park waits for an event or for the next deadline.
func (l *eventLoop) park() {
	deadline := l.waiters.findNextDeadline()
	considerDeadline := func(candidate time.Time) {
		if deadline.IsZero() || candidate.Before(deadline) {
			deadline = candidate
		}
	}
	if l.counters.connections.Load() > 0 || len(l.bodies.bodies) > 0 {
		considerDeadline(l.sweepAt)
	}
	if len(l.unacknowledged) > 0 {
		considerDeadline(l.sampleAt)
	}
	if l.acceptor != nil && l.acceptor.isReadable {
		considerDeadline(l.acceptor.retryAt)
	}
	var timeout time.Duration
	if !deadline.IsZero() {
		timeout = max(time.Until(deadline), 1)
	}
	l.core.Store(noCore)
	l.engine.runningLoopCount.Add(-1)
	l.poller.Park(timeout)
	l.engine.runningLoopCount.Add(1)
	l.yieldedAt = time.Now()
}

// readClock sets now, and charges the time since the last call to l.sessionless.
func (l *eventLoop) readClock() {
	now := time.Now()
	if l.sessionless != nil {
		elapsed := now.Sub(l.now)
		l.sessionless.sessionlessTime += elapsed
		l.sessionlessNanoseconds.Add(int64(elapsed))
	}
	l.now = now
}

// updateClock sets now, after yielding if that is due. It is called between any two connections.
func (l *eventLoop) updateClock() {
	if l.readClock(); l.now.Sub(l.yieldedAt) < yieldInterval {
		return
	}
	// While a loop is parked or not started, its processor is free for the other goroutines.
	if l.engine.runningLoopCount.Load() >= int64(l.engine.maxLoopCount) {
		l.poller.Yield()
		l.readClock()
	}
	l.yieldedAt = l.now
	l.separateFromOtherLoops()
}

// runTurn does a bounded amount of work and reports whether more is ready.
func (l *eventLoop) runTurn(events []unix.EpollEvent) bool {
	hasTasks := false
	for _, event := range events {
		switch event.Fd {
		case poller.WakeID:
			hasTasks = true
		case listenerID:
			l.acceptor.isReadable = true
		default:
			l.updateClock()
			l.connections[event.Fd].handleEvents(event.Events)
		}
	}
	// Tasks run after the events, because they close connections and reuse their IDs.
	l.updateClock()
	if hasTasks {
		l.runTasks()
	}
	hasWork := l.acceptor != nil && l.acceptor.acceptConnections()
	hasWork = l.resumeWaiters() || hasWork
	l.serveQueue(&l.viewerBacklog, (*list.List).Front)
	l.serveQueue(&l.sessionlessBacklog, (*list.List).Front)
	l.serveQueue(&l.handshakes, l.selectHandshake)
	l.handshakeDelay.Store(int64(l.measureHandshakeDelay()))
	l.samplePaths()
	if !l.now.Before(l.sweepAt) {
		l.sweepConnections()
	}
	return hasWork || l.viewerBacklog.Len() > 0 || l.sessionlessBacklog.Len() > 0 || l.handshakes.Len() > 0
}

// resumeWaiters calls the handler for due requests and reports whether more may be due.
func (l *eventLoop) resumeWaiters() bool {
	for range waitersPerTurn {
		exchange := l.waiters.popDue(l.now)
		if exchange == nil {
			return false
		}
		exchange.request.WaitCount++
		if err := l.callHandler(exchange); err != nil {
			exchange.connection.close()
		} else if exchange.response != nil {
			exchange.connection.serve()
		}
		l.updateClock()
	}
	return true
}

// serveQueue serves the connections of queue that selectNext returns, for queueTimePerTurn.
func (l *eventLoop) serveQueue(queue *list.List, selectNext func(*list.List) *list.Element) {
	for end := l.now.Add(queueTimePerTurn); queue.Len() > 0 && l.now.Before(end); l.updateClock() {
		c := selectNext(queue).Value.(*connection)
		c.cancelTurn()
		c.serve()
	}
}

// callHandler either starts the response of exchange or makes it wait.
func (l *eventLoop) callHandler(exchange *exchange) (err error) {
	defer func() {
		// As in net/http, a panic in the handler costs one connection, not the process.
		if value := recover(); value != nil {
			l.options.Logger.Error("viewer handler panicked", "panic", value, "stack", string(debug.Stack()))
			err = http.ErrAbortHandler
		}
	}()
	exchange.request.PeerAddress, exchange.request.RoundTripTime = exchange.connection.peerAddress, exchange.connection.path.MinRoundTripTime
	result := l.options.Handler.Handle(&exchange.request, l.now)
	if c := exchange.connection; result.HasSession && !c.hasSession {
		c.hasSession = true
		l.sessionlessNanoseconds.Add(-int64(c.sessionlessTime))
	}
	exchange.connection.startTiming()
	if result.Response == nil {
		l.waiters.add(exchange, result.Wait, result.Deadline)
	} else {
		exchange.startResponse(result)
	}
	return nil
}

// sweepConnections enforces timeouts. A periodic scan costs less than a timer for each response.
func (l *eventLoop) sweepConnections() {
	for _, c := range l.connections {
		if c != nil {
			c.enforceDeadlines()
		}
	}
	l.bodies.expireBodies(l.now)
	interval := min(2*time.Second, l.options.HeaderTimeout, l.options.IdleTimeout, l.options.WriteTimeout) / 4
	if l.isDraining {
		interval = min(interval, drainSweepInterval)
	}
	l.sweepAt = time.Now().Add(tick.Until(interval)) // Shares a wake-up with the node's other timers.
}

// addConnection takes over the socket fd, which assignConnection has already counted.
func (l *eventLoop) addConnection(fd int, isOverLimit bool) {
	if len(l.freeIDs) == 0 {
		l.freeIDs = append(l.freeIDs, int32(len(l.connections)))
		l.connections = append(l.connections, nil)
	}
	id := l.freeIDs[len(l.freeIDs)-1]
	l.freeIDs = l.freeIDs[:len(l.freeIDs)-1]
	c := newConnection(l, fd, id)
	l.connections[id] = c
	c.startTiming()
	c.peerAddress = readPeerAddress(fd)
	c.samplePath()
	if err := l.poller.Add(fd, id); err != nil {
		l.options.Logger.Warn("adding a viewer's socket to epoll failed", "error", err)
		c.close()
	} else if isOverLimit {
		l.counters.evictedConnections.Add(1)
		l.idle.Front().Value.(*connection).close() // It is c if no other connection is idle.
	}
}

// removeConnection forgets c, whose socket is closed.
func (l *eventLoop) removeConnection(c *connection) {
	l.connections[c.id] = nil
	l.freeIDs = append(l.freeIDs, c.id)
	l.counters.connections.Add(-1)
	l.engine.connectionCount.Add(-1)
}

// startDraining closes the listener and lets each connection end after its requests in progress.
func (l *eventLoop) startDraining() {
	if l.acceptor != nil {
		l.poller.Remove(l.acceptor.fd)
		unix.Close(l.acceptor.fd)
		l.acceptor = nil
	}
	l.isDraining = true
	l.sweepAt = l.now
	for _, c := range l.connections {
		if c != nil {
			c.cancelTurn()
			c.scheduleTurn()
		}
	}
}

func (l *eventLoop) closeConnections() {
	for _, c := range l.connections {
		if c != nil {
			c.close()
		}
	}
}

// formatDate returns the value of the Date header field.
func (l *eventLoop) formatDate() []byte {
	if second := l.now.Unix(); second != l.dateSecond {
		l.date = l.now.UTC().AppendFormat(l.date[:0], http.TimeFormat)
		l.dateSecond = second
	}
	return l.date
}
