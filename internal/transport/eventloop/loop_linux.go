package eventloop

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/exchange"
	"github.com/segrelay/segrelay/internal/transport/poller"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
	"github.com/segrelay/segrelay/internal/transport/shaper"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

// Each iteration of the loop moves the connections that have new work into the queue, and then runs the queue.
const (
	eventsPerIteration  = 256
	waitersPerIteration = 1024
	// These bound the periodic work of an iteration, so that its duration does not grow with the audience.
	samplesPerIteration, sweptPerIteration = 128, 512
	// pollInterval is how long the queue runs before the loop looks for more urgent work.
	pollInterval = 250 * time.Microsecond
	// yieldInterval bounds how long busy loops keep the node's other goroutines from running.
	yieldInterval = time.Millisecond
	// On a starved CPU one turn outlasts yieldInterval, and the other goroutines would get nearly all of the time. An overloaded
	// loop therefore runs minOverloadedTurnCount turns between two yields, as a healthy one does.
	minOverloadedTurnCount = 16
	// minBulkBytes is the output from which the time of a turn is mostly for its bytes.
	minBulkBytes = 32 << 10
	// responseCostBytes is the number of further bytes that cost as much as a response's own system call and bookkeeping.
	responseCostBytes = 24 << 10
	// attributionTime is the time of the turns by whose ratio the time between turns is divided.
	attributionTime = 10 * time.Millisecond
	// maxSetupTurnCount covers the two steps of a handshake and the first request.
	maxSetupTurnCount = 3
	// drainSweepInterval replaces the sweep interval during Shutdown.
	drainSweepInterval = 20 * time.Millisecond
)

// listenerID identifies the listener's events. A connection's ID is its index in connections.
const listenerID = -2

// eventLoop owns a set of connections. Only post, stopped and the atomic fields may
// be used from other goroutines.
type eventLoop struct {
	engine   *Engine
	options  *transport.Options
	poller   *poller.Poller
	acceptor *acceptor // Nil after stopAccepting.

	// connections has nil at each of freeIDs.
	connections []*connection
	freeIDs     []int32
	// idle lists the connections without a request in progress, the longest idle first.
	idle list.List
	// paced holds the connections that wait for the time of their next burst.
	paced scheduler.Queue
	// linkQueue holds those that wait for the edge's link. It is never charged, so its classes are served in strict order.
	linkQueue scheduler.Queue
	// deferred holds those with a request that is due and IsDeferrable.
	deferred scheduler.DeferredQueue
	// queue holds every connection that has work.
	queue   scheduler.Queue
	waiters *exchange.WaiterSet
	bodies  hotBodies
	// unacknowledged lists the connections that samplePaths reads at sampleAt.
	unacknowledged []sampledConnection
	sampleAt       time.Time
	// dueSamples is the part of an earlier unacknowledged that samplePaths has yet to read.
	dueSamples []sampledConnection
	// unsweptCount is the number of connections, from ID 0, that the present sweep has yet to visit.
	unsweptCount int

	// Buffers that the connection being served borrows.
	inputBuffer []byte
	output      exchange.Output

	now        time.Time
	yieldedAt  time.Time
	migratedAt time.Time
	sweepAt    time.Time
	// turnCount is the number of turns since the latest yield.
	turnCount int
	// sessionTime and sessionlessTime are the times of the present iteration's turns, and the recent ones include earlier iterations.
	sessionTime, sessionlessTime, recentTurnTime, recentSessionlessTime time.Duration
	// caughtUpAt is the latest time at which queue and deferred had no work for a session.
	caughtUpAt time.Time
	isDraining bool
	// firstAttempts lists the handshakes that closeOverdueHandshakes may close, the oldest first.
	firstAttempts []queuedHandshake
	// hasEndedMedia is true if the present turn has written the end of a segment or part.
	hasEndedMedia bool

	counters                                                transport.Counters
	busyNanoseconds, sessionlessNanoseconds, handshakeDelay atomic.Int64
	backlogAge                                              atomic.Int64
	hasLinkWaiters                                          atomic.Bool
	core                                                    atomic.Int32
	stopped                                                 chan struct{}

	mu    sync.Mutex
	tasks []func()
}

func newEventLoop(engine *Engine) (*eventLoop, error) {
	eventPoller, err := poller.New(eventsPerIteration)
	if err != nil {
		return nil, err
	}
	l := &eventLoop{
		engine:      engine,
		options:     engine.options,
		poller:      eventPoller,
		inputBuffer: make([]byte, tlsrecord.MaxPlaintextBytes),
		stopped:     make(chan struct{}),
		bodies: hotBodies{
			logger:      engine.options.Logger,
			loadedBytes: &engine.loadedBytes,
			bodies:      make(map[*transport.Response]*hotBody),
		},
	}
	l.waiters = exchange.NewWaiterSet(l.post, &l.counters.WaitingRequests)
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
	l.caughtUpAt = l.now
	wasInBurst := false
	for !l.isDraining || l.counters.Connections.Load() > 0 {
		busySince := l.now
		events := l.poller.Poll(0)
		if len(events) == 0 && l.queue.IsEmpty() && !l.waiters.HasDue(l.now) && len(l.dueSamples) == 0 && l.unsweptCount == 0 {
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
			if busySince = l.now; l.deferred.IsEmpty() {
				l.caughtUpAt = l.now
			}
		}
		l.collectWork(events)
		wasInBurst = !l.queue.IsEmpty()
		l.runQueue()
		l.now = time.Now()
		l.countBusyTime(l.now.Sub(busySince))
	}
}

// countBusyTime takes an iteration that lasted busyTime. Its time between turns, which includes the node's other
// goroutines, is divided like that of the turns, so that the cost of sessions does not depend on other clients.
func (l *eventLoop) countBusyTime(busyTime time.Duration) {
	l.busyNanoseconds.Add(int64(busyTime))
	l.counters.CountIteration(busyTime)
	turnTime := l.sessionTime + l.sessionlessTime
	l.recentTurnTime, l.recentSessionlessTime = l.recentTurnTime+turnTime, l.recentSessionlessTime+l.sessionlessTime
	if l.recentSessionlessTime > 0 {
		sharedTime := float64(max(busyTime-turnTime, 0)) * float64(l.recentSessionlessTime) / float64(l.recentTurnTime)
		l.sessionlessNanoseconds.Add(int64(l.sessionlessTime) + int64(sharedTime))
	}
	if l.recentTurnTime >= attributionTime {
		l.recentTurnTime, l.recentSessionlessTime = 0, 0
	}
	l.sessionTime, l.sessionlessTime = 0, 0
}

// park waits for an event or for the next deadline.
func (l *eventLoop) park() {
	deadline := l.waiters.FindNextDeadline()
	considerDeadline := func(candidate time.Time) {
		if deadline.IsZero() || candidate.Before(deadline) {
			deadline = candidate
		}
	}
	if l.counters.Connections.Load() > 0 || len(l.bodies.bodies) > 0 {
		considerDeadline(l.sweepAt)
	}
	if !l.paced.IsEmpty() || !l.linkQueue.IsEmpty() || !l.deferred.IsEmpty() {
		considerDeadline(l.now.Add(shaper.PacingResolution))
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

// yieldIfDue lets the node's other goroutines run. It is called between any two turns.
func (l *eventLoop) yieldIfDue() {
	if l.turnCount++; l.now.Sub(l.yieldedAt) < yieldInterval || l.turnCount < minOverloadedTurnCount && l.isOverloaded() {
		return
	}
	// While a loop is parked or not started, its processor is free for the other goroutines.
	if l.engine.runningLoopCount.Load() >= int64(l.engine.maxLoopCount) {
		l.poller.Yield()
		l.now = time.Now()
	}
	l.yieldedAt, l.turnCount = l.now, 0
	l.separateFromOtherLoops()
}

// collectWork queues the connections that events, due waiters and timeouts concern.
func (l *eventLoop) collectWork(events []unix.EpollEvent) {
	hasTasks := false
	for _, event := range events {
		switch event.Fd {
		case poller.WakeID:
			hasTasks = true
		case listenerID:
			l.acceptor.isReadable = true
		default:
			l.connections[event.Fd].handleEvents(event.Events)
		}
	}
	// Tasks run after the events, because they close connections and reuse their IDs.
	if hasTasks {
		l.runTasks()
	}
	if l.acceptor != nil {
		l.acceptor.schedule()
	}
	for range waitersPerIteration {
		due := l.waiters.PopDue(l.now)
		if due == nil {
			break
		}
		c := due.Connection.(*connection)
		if c.prefetchState(false); due.IsDeferrable {
			l.deferred.Defer(&c.deferredTask, c.path.MinRoundTripTime, l.now)
		} else {
			c.requestTurn()
		}
	}
	for l.paced.MeasureDelay(scheduler.ClassPlaying, l.now) > 0 {
		c := l.paced.Pop().Runner.(*connection)
		c.prefetchState(false)
		c.schedule()
	}
	l.releaseLinkWaiters()
	l.releaseDeferredTurns()
	l.closeOverdueHandshakes()
	l.samplePaths()
	l.sweepConnections()
}

// runQueue runs the most urgent turns for pollInterval.
func (l *eventLoop) runQueue() {
	l.now = time.Now()
	for end := l.now.Add(pollInterval); !l.queue.IsEmpty() && l.now.Before(end); l.yieldIfDue() {
		task, startedAt := l.queue.Pop(), l.now
		priority, sentBefore := task.Priority(), l.counters.BytesSent.Load()
		l.hasEndedMedia = false
		// The class does not tell, because the handshake of a join from a viewer's address has that viewer's class.
		c, isConnection := task.Runner.(*connection)
		hasSession := isConnection && c.hasSession
		task.RunTask()
		l.now = time.Now()
		if hasSession {
			l.sessionTime += l.now.Sub(startedAt)
			l.deferred.ChargeTurn(l.now.Sub(startedAt))
		} else {
			l.chargeSessionlessTurn(c, l.now.Sub(startedAt))
		}
		if byteCount := l.counters.BytesSent.Load() - sentBefore; byteCount >= minBulkBytes {
			if l.hasEndedMedia {
				byteCount += responseCostBytes
			}
			l.counters.BulkBytes.Add(byteCount)
			l.counters.BulkNanoseconds.Add(int64(l.now.Sub(startedAt)))
		}
		l.queue.Charge(priority, startedAt, l.now.Sub(startedAt))
		l.releaseDeferredTurns()
	}
	if l.deferred.IsEmpty() && (l.queue.IsEmpty() || !l.queue.GetFirstClass().HasSession()) {
		l.caughtUpAt = l.now
	}
	l.backlogAge.Store(int64(l.now.Sub(l.caughtUpAt)))
	l.handshakeDelay.Store(int64(max(l.queue.MeasureDelay(scheduler.ClassHandshake, l.now), l.queue.MeasureDelay(scheduler.ClassJoining, l.now))))
}

// chargeSessionlessTurn takes a turn of c, which is nil for the listener, that lasted elapsed.
func (l *eventLoop) chargeSessionlessTurn(c *connection, elapsed time.Duration) {
	l.sessionlessTime += elapsed
	if c != nil && c.setupTurnCount < maxSetupTurnCount {
		if c.setupTurnCount++; c.setupTurnCount == 1 {
			l.counters.NewConnections.Add(1)
		}
		l.counters.NewConnectionNanoseconds.Add(int64(elapsed))
	}
}

// sweepConnections enforces the timeouts of the next connections. A periodic scan costs less than a timer for each response.
func (l *eventLoop) sweepConnections() {
	if l.unsweptCount == 0 && !l.now.Before(l.sweepAt) {
		l.startSweep()
	}
	end := l.unsweptCount
	l.unsweptCount = max(end-sweptPerIteration, 0)
	for _, c := range l.connections[l.unsweptCount:end] {
		if c != nil {
			c.enforceDeadlines()
		}
	}
}

func (l *eventLoop) startSweep() {
	l.unsweptCount = len(l.connections)
	l.bodies.expireBodies(l.now)
	interval := min(2*time.Second, l.options.HeaderTimeout, l.options.IdleTimeout, l.options.WriteTimeout) / 4
	if l.isDraining {
		interval = min(interval, drainSweepInterval)
	}
	l.sweepAt = time.Now().Add(tick.Until(interval)) // Shares a wake-up with the node's other timers.
}

// addConnection takes over the socket fd, which assignConnection has already counted.
func (l *eventLoop) addConnection(fd int, isOverLimit bool) {
	defer func(startedAt time.Time) { l.sessionlessTime += time.Since(startedAt) }(time.Now())
	if len(l.freeIDs) == 0 {
		l.freeIDs = append(l.freeIDs, int32(len(l.connections)))
		l.connections = append(l.connections, nil)
	}
	id := l.freeIDs[len(l.freeIDs)-1]
	l.freeIDs = l.freeIDs[:len(l.freeIDs)-1]
	c := newConnection(l, fd, id)
	l.connections[id] = c
	c.untrack = l.engine.trackConnection(fd)
	c.peerAddress = readPeerAddress(fd)
	if l.engine.returning.takeAddress(c.peerAddress) {
		c.class = scheduler.ClassPlaying
	} else if l.options.TLS != nil && l.engine.refused.takeAddress(c.peerAddress) {
		c.class = scheduler.ClassRefused
	}
	c.isUnknown = !c.class.HasSession()
	c.isFirstAttempt = c.class == scheduler.ClassJoining && !l.engine.closed.takeAddress(c.peerAddress)
	c.samplePath()
	if err := l.poller.Add(fd, id); err != nil {
		l.options.Logger.Warn("adding a viewer's socket to epoll failed", "error", err)
		c.close()
	} else if isOverLimit {
		l.counters.EvictedConnections.Add(1)
		l.selectEvictedConnection(c).close()
	}
}

// selectEvictedConnection returns the longest idle connection that has no transfer in progress, or else added.
func (l *eventLoop) selectEvictedConnection(added *connection) *connection {
	const maxCandidateCount = 256 // Each costs a system call.
	for range min(l.idle.Len(), maxCandidateCount) {
		c := l.idle.Front().Value.(*connection)
		if hasTransfer := c.hasSession && c.hasInput || len(c.pendingOutput) > 0 || c.hasUndeliveredBytes(); !hasTransfer {
			return c
		}
		l.idle.MoveToBack(c.idleElement)
	}
	return added
}

// removeConnection forgets c, whose socket is closed.
func (l *eventLoop) removeConnection(c *connection) {
	c.untrack()
	l.connections[c.id] = nil
	l.freeIDs = append(l.freeIDs, c.id)
	l.counters.Connections.Add(-1)
	l.engine.connectionCount.Add(-1)
}

// startDraining lets each connection end after its requests in progress.
func (l *eventLoop) startDraining() {
	l.isDraining = true
	l.sweepAt = l.now
	for _, c := range l.connections {
		if c != nil {
			c.requestTurn()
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
