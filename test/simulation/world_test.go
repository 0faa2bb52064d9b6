package simulation

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// connectionTimeout is the time after which a connection that carries nothing is closed by its pings.
	connectionTimeout      = 4 * time.Second
	retransmissionInterval = 200 * time.Millisecond
)

var startTime = time.Unix(1_800_000_000, 0)

// world is the event queue and the network. All randomness comes from its one generator.
type world struct {
	random     *rand.Rand
	elapsed    time.Duration
	events     eventQueue
	eventCount uint64
	links      map[[2]*host]*link
	// trace is nil unless the run is a replay.
	trace func(format string, arguments ...any)
}

// link is one direction between two hosts.
type link struct {
	delay time.Duration
	// cutCount and extraDelay sum over the faults in force.
	cutCount   int
	extraDelay time.Duration
	// uploadDurations holds the transfer time of one segment of each rendition.
	uploadDurations map[string]time.Duration
}

// host is a machine. It outlives its processes.
type host struct {
	name        string
	clockOffset time.Duration
	process     *process
	// start starts a new process.
	start func()
	disk  *disk
	// disturbedAt is the last time at which a fault on this host or one of its links began or ended.
	disturbedAt time.Duration
	faultCount  int
	// repairDuration is the transfer time of each segment that this origin copies.
	repairDuration time.Duration
	// sendDuration is the transfer time of each segment that this origin sends.
	sendDuration time.Duration
}

// process runs events until it dies, and defers them while it is paused.
type process struct {
	*world
	host      *host
	startedAt time.Duration
	isDead    bool
	isPaused  bool
	deferred  []func()
	// resets fail the calls that the process is serving.
	resets []*func()
	// requestCount counts the calls that it has made.
	requestCount int
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(added any) { *q = append(*q, added.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, event{w.elapsed + delay, w.eventCount, run})
}

func (w *world) runNextEvent() {
	next := heap.Pop(&w.events).(event)
	w.elapsed = next.at
	next.run()
}

func (w *world) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)+1))
}

func (w *world) log(format string, arguments ...any) {
	if w.trace != nil {
		w.trace("%7.3f %s", w.elapsed.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) getLink(from, to *host) *link {
	key := [2]*host{from, to}
	if w.links[key] == nil {
		w.links[key] = &link{delay: w.drawDuration(200*time.Microsecond, 20*time.Millisecond)}
	}
	return w.links[key]
}

// transmit runs deliver when a message arrives. Like TCP, a cut link delivers it late if it heals in time.
func (w *world) transmit(from, to *host, deliver func()) {
	path, sentAt := w.getLink(from, to), w.elapsed
	var attempt func()
	attempt = func() {
		if path.cutCount == 0 {
			deliver()
		} else if w.elapsed-sentAt < connectionTimeout {
			w.schedule(retransmissionInterval, attempt)
		}
	}
	w.schedule(path.delay+path.extraDelay+w.drawDuration(0, 2*time.Millisecond), attempt)
}

func (w *world) newProcess(owner *host) *process {
	owner.process = &process{world: w, host: owner, startedAt: w.elapsed}
	return owner.process
}

func (p *process) now() time.Time { return startTime.Add(p.elapsed + p.host.clockOffset) }

func (p *process) run(action func()) {
	switch {
	case p.isDead:
	case p.isPaused:
		p.deferred = append(p.deferred, action)
	default:
		action()
	}
}

func (p *process) runAfter(delay time.Duration, action func()) {
	p.schedule(delay, func() { p.run(action) })
}

func (p *process) runEvery(interval time.Duration, action func()) {
	p.runAfter(interval, func() {
		action()
		p.runEvery(interval, action)
	})
}

// resume runs the deferred events in a random order, as the goroutines of a real process would.
func (p *process) resume() {
	deferred := p.deferred
	p.isPaused, p.deferred = false, nil
	p.random.Shuffle(len(deferred), func(i, j int) { deferred[i], deferred[j] = deferred[j], deferred[i] })
	for _, action := range deferred {
		p.run(action)
	}
}

func (p *process) kill() {
	p.isDead = true
	for _, reset := range slices.Clone(p.resets) {
		(*reset)()
	}
}

// sendRequest is one request. serve runs on the server's present process, and calls reply at most once. finish
// runs exactly once on a live client, with nil after a refused connection, a reset, a timeout or a nil reply.
func sendRequest[Result any](client *process, server *host, timeout time.Duration, serve func(reply func(*Result)), finish func(*Result)) {
	client.requestCount++
	isFinished := false
	complete := func(result *Result) {
		client.run(func() {
			if !isFinished {
				isFinished = true
				finish(result)
			}
		})
	}
	client.schedule(timeout, func() { complete(nil) })
	client.transmit(client.host, server, func() {
		serving := server.process
		var reset func()
		reply := func(result *Result) {
			serving.resets = slices.DeleteFunc(serving.resets, func(other *func()) bool { return other == &reset })
			client.transmit(server, client.host, func() { complete(result) })
		}
		reset = func() { reply(nil) }
		if serving.isDead {
			reset()
			return
		}
		serving.resets = append(serving.resets, &reset)
		serving.run(func() { serve(reply) })
	})
}

// waiters holds the conditions on which a process's handlers are blocked.
type waiters []*waiter

type waiter struct {
	isDone func() bool
	resume func()
}

// waitUntil runs resume once, when a call of wake finds isDone true or timeout has passed.
func (list *waiters) waitUntil(owner *process, timeout time.Duration, isDone func() bool, resume func()) {
	if isDone() {
		resume()
		return
	}
	added := &waiter{isDone, resume}
	*list = append(*list, added)
	owner.runAfter(timeout, func() {
		if index := slices.Index(*list, added); index >= 0 {
			*list = slices.Delete(*list, index, index+1)
			resume()
		}
	})
}

func (list *waiters) wake(owner *process) {
	*list = slices.DeleteFunc(*list, func(blocked *waiter) bool {
		if !blocked.isDone() {
			return false
		}
		owner.runAfter(0, blocked.resume)
		return true
	})
}
