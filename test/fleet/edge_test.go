package fleet

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/loadtable/loadtabletest"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
)

const (
	// requestTimeout is that of players with default settings.
	requestTimeout = 10 * time.Second
	sweepInterval  = 500 * time.Millisecond
	// maxNoise is the most that a hypervisor was seen to take. A machine keeps its noiseFactor for meanNoiseSeconds.
	maxNoise, meanNoiseSeconds = 0.75, 120
	// lineRate is the bytes a second of a viewer's line.
	lineRate = 50e6 / 8
)

// edge is one machine. Its event loops are modelled as one loop with the speed of all cores.
type edge struct {
	*fleet
	name      string
	coreCount float64
	// speed is the share of the CPU that a fault leaves.
	speed float64
	// noise is the share that scenario.noiseShare takes in the present second. noiseFactor is the ratio of its mean to that.
	noise, noiseFactor float64
	isDown             bool
	limits             admission.Limits
	random             *rand.Rand
	treeNode           loadtabletest.Node
	// now is the loop's clock. It is ahead of the fleet's by the work of the present step.
	now time.Time
	// generatorBacklog is the work of a load generator that has found no idle time yet.
	generatorBacklog time.Duration
	// connectionEpoch rises when all connections end.
	connectionEpoch int
	// inbox holds the viewers whose requests arrive in this step, and outbox those who have sent their next one.
	inbox, outbox []*viewer
	counters      counters
	process
}

// process is the state that a crash loses.
type process struct {
	self          routing.Edge
	controller    *admission.Controller
	sessions      *session.Table
	router        *routing.Router
	table         *routing.Table
	isDraining    bool
	firstAttempts []queuedHandshake
	retryAt       time.Time

	queue    scheduler.Queue
	deferred scheduler.DeferredQueue
	// open holds the viewers whose request is here. Of them, waiters wait for a deadline or for media.
	open, waiters []*viewer
	usage         admission.Usage
	// caughtUpAt is the latest time at which no work for a session was queued.
	caughtUpAt time.Time
}

func (e *edge) startProcess() {
	e.isDown, e.now = false, e.fleet.now
	e.process = process{controller: admission.NewController(e.limits), table: &routing.Table{}, caughtUpAt: e.now}
	e.usage.WorkerCount, e.usage.StartedWorkerCount = int(math.Ceil(e.coreCount)), int(math.Ceil(e.coreCount))
	e.sessions, e.router = session.NewTable(e.controller), routing.NewRouter(e.getLoad)
	e.router.SetSeed(e.random.Uint64())
	e.table.SetNetwork(e.network)
	e.router.SetNetwork(e.network, e.name)
	e.self = e.router.GetSelf()
	e.tree.Start(&e.treeNode, &e.table.Reports)
}

func (e *edge) endProcess() {
	e.isDown = true
	e.resetConnections()
	e.tree.Crash(&e.treeNode)
}

// runStep is excluded from the race detector, which would take most of the time. It changes no other edge.
//
//go:norace
func (e *edge) runStep() {
	stepStart := e.fleet.now
	if e.now.Before(stepStart) {
		e.now = stepStart
	}
	for _, v := range e.inbox {
		e.receiveRequest(v)
	}
	if e.inbox = e.inbox[:0]; e.isDown {
		return
	}
	if stepStart.Sub(startTime)%admission.TickInterval == 0 {
		e.tick()
	}
	if stepStart.Sub(startTime)%time.Second == 0 {
		e.drawNoise()
	}
	if stepStart.Sub(startTime)%sweepInterval == 0 {
		e.sweepRequests()
	}
	e.wakeWaiters()
	e.closeOverdueHandshakes()
	for stepEnd := stepStart.Add(stepDuration); e.now.Before(stepEnd); {
		for task := e.deferred.Release(&e.queue, e.isOverloaded(), e.now); task != nil; task = e.deferred.Release(&e.queue, e.isOverloaded(), e.now) {
			e.queueRequest(task.Runner.(*viewer))
		}
		switch {
		case !e.queue.IsEmpty():
			e.runTask(e.queue.Pop())
		case e.deferred.IsEmpty():
			e.idleFor(stepEnd.Sub(e.now))
		default:
			e.idleFor(time.Millisecond)
		}
		if e.deferred.IsEmpty() && (e.queue.IsEmpty() || !e.queue.GetFirstClass().HasSession()) {
			e.caughtUpAt = e.now
		}
	}
}

// drawNoise follows measured steal: a machine's mean lasts for minutes, and its seconds deviate by half of that mean.
func (e *edge) drawNoise() {
	if e.noiseFactor == 0 || e.random.IntN(meanNoiseSeconds) == 0 {
		e.noiseFactor = e.random.ExpFloat64()
	}
	e.noise = min(e.noiseShare*e.noiseFactor*(1+e.random.ExpFloat64())/2, maxNoise)
}

func (e *edge) idleFor(duration time.Duration) {
	e.now, e.generatorBacklog = e.now.Add(duration), max(e.generatorBacklog-duration, 0)
}

// computeElapsedTime returns how long a cohort's work of cost takes. A generator first uses idle time, which the edge cannot see.
func (e *edge) computeElapsedTime(cost time.Duration) time.Duration {
	elapsed := float64(cost) * float64(e.cohortSize) / (e.coreCount * e.speed * (1 - e.stealShare) * (1 - e.noise))
	if e.generatorBacklog > e.segmentDuration/2 {
		return time.Duration(elapsed * (1 + e.generatorCostRatio))
	}
	e.generatorBacklog += time.Duration(elapsed * e.generatorCostRatio)
	return time.Duration(elapsed)
}

func (e *edge) isOverloaded() bool {
	return e.now.Sub(e.caughtUpAt) > scheduler.MaxBurstDuration || e.controller.IsLate()
}

func (e *edge) receiveRequest(v *viewer) {
	if e.isDown {
		v.removeConnection(e)
		e.failRequest(v, false)
		return
	}
	v.openIndex, e.open = len(e.open), append(e.open, v)
	v.receivedAt, v.waitCount, v.isAdmitted = e.now, 0, false
	if v.findConnection(e) != nil {
		e.queueRequest(v)
		return
	}
	class := scheduler.ClassJoining
	if v.lastEdge == e { // The transport remembers the addresses of its sessions.
		class = scheduler.ClassPlaying
	}
	v.stage = stageHandshake
	e.queue.Push(&v.task, e.queue.PrioritizeHandshake(class, e.now, v.roundTripTime, requestTimeout/2))
	if v.handshakeQueuedAt = e.now; !class.HasSession() && v.closedBy != e {
		e.firstAttempts = append(e.firstAttempts, queuedHandshake{v, e.now})
	}
	v.closedBy = nil
}

func (e *edge) queueRequest(v *viewer) {
	priority := scheduler.Priority{Class: scheduler.ClassJoining, StartBy: e.now}
	if v.findConnection(e).hasSession {
		priority = e.queue.PrioritizeRequest(e.now)
	}
	v.stage = stageRequest
	e.queue.Push(&v.task, priority)
}

// runTask spends the CPU time of one stage of a request, and then applies its effect.
func (e *edge) runTask(task *scheduler.Task) {
	v, priority := task.Runner.(*viewer), task.Priority()
	cost := e.costs.request / 2 // A request is read in one stage and answered in the next.
	if v.stage == stageHandshake {
		cost = e.costs.handshake
	} else if v.stage == stageResponse {
		cost += time.Duration(float64(v.bodyBytes) * e.costs.nanosecondsPerByte)
	} else if v.waitCount > 0 {
		cost = 0
	}
	elapsed := e.computeElapsedTime(cost)
	hasSession := v.stage != stageHandshake && v.kind != requestJoin
	for remaining := elapsed; remaining > 0; remaining -= time.Millisecond { // The scheduler takes a long task for a pause.
		if e.queue.Charge(priority, e.now, min(remaining, time.Millisecond)); hasSession {
			e.deferred.ChargeTurn(min(remaining, time.Millisecond))
		}
	}
	startedAt := e.now
	e.now = e.now.Add(elapsed)
	e.recordWork(v, elapsed, hasSession)
	switch v.stage {
	case stageHandshake:
		e.counters.handshakeCount++
		e.queue.RecordArrival(v.kind != requestJoin)
		e.closeRequest(v)
		v.addConnection(e)
		e.sendRequest(v, e, v.kind, e.now.Add(v.roundTripTime/2))
	case stageRequest:
		e.handleRequest(v)
	case stageResponse:
		e.finishResponse(v, startedAt)
	}
}

// holdRequest handles the request of v again at deadline. With awaitsMedia, it does so at the next segment or part instead.
func (e *edge) holdRequest(v *viewer, deadline time.Time, awaitsMedia bool) {
	v.stage, v.deadline, v.awaitsMedia = stageWaiting, deadline, awaitsMedia
	v.waitCount++
	e.waiters = append(e.waiters, v)
}

func (e *edge) wakeWaiters() {
	hasListed := func(unitDuration time.Duration) bool {
		return (e.fleet.now.Sub(startTime)+time.Hour)%unitDuration < stepDuration
	}
	hasNewSegment, hasNewPart := hasListed(e.segmentDuration), e.partShare > 0 && hasListed(partDuration)
	if !hasNewSegment && e.fleet.now.Sub(startTime)%(2*stepDuration) != 0 {
		return
	}
	e.waiters = slices.DeleteFunc(e.waiters, func(v *viewer) bool {
		switch {
		case v.awaitsMedia && v.usesParts() && hasNewPart:
			e.queueRequest(v)
		case v.awaitsMedia && hasNewSegment:
			v.stage = stageDeferred
			e.deferred.Defer(&v.task, v.roundTripTime, e.now)
		case !v.awaitsMedia && !v.deadline.After(e.now):
			e.queueRequest(v)
		default:
			return false
		}
		return true
	})
}

// respond sends an answer without media, in the turn that has read the request.
func (e *edge) respond(v *viewer, answer answer) {
	v.answer, v.stage, v.bodyBytes = answer, stageResponse, 0
	e.runTask(&v.task)
}

// queueSegment queues the body of a segment.
func (e *edge) queueSegment(v *viewer, byteCount int, schedule session.Schedule) {
	v.answer, v.stage, v.bodyBytes, v.schedule, v.readyAt = answer{status: statusOK}, stageResponse, byteCount, schedule, e.now
	path, class := transport.Path{MinRoundTripTime: v.roundTripTime, PeakDeliveryRate: lineRate}, scheduler.ClassPlaying
	if schedule.IsLowPriority {
		class = scheduler.ClassStarting
	}
	priority := scheduler.PrioritizeResponse(class, e.now, schedule.DueAt, byteCount, path)
	if !v.usesParts() && v.nextIndex < e.findNewestIndex(v.unitDuration) && class == scheduler.ClassPlaying {
		priority = scheduler.PrioritizeCatchUp(e.now, schedule.DueAt, byteCount, path)
	} else if e.isOverloaded() {
		priority.StartBy = priority.StartBy.Add(scheduler.ComputeSpareTime(e.now, schedule.DueAt))
	}
	e.queue.Push(&v.task, priority)
}

func (e *edge) finishResponse(v *viewer, startedAt time.Time) {
	e.closeRequest(v)
	transferTime := time.Duration(float64(v.bodyBytes) / lineRate * float64(time.Second))
	if v.bodyBytes > 0 {
		v.session.RecordDelivery(session.Delivery{
			IsComplete: true, ByteCount: e.cohortSize * v.bodyBytes, ReadyAt: v.readyAt, StartedAt: startedAt, WrittenAt: e.now, EndedAt: e.now.Add(transferTime + v.roundTripTime),
		})
	}
	e.receiveAnswer(v, e.now.Add(transferTime+v.roundTripTime/2))
}

func (e *edge) closeRequest(v *viewer) {
	last := e.open[len(e.open)-1]
	e.open[v.openIndex], last.openIndex = last, v.openIndex
	e.open = e.open[:len(e.open)-1]
}

// cancelRequest ends the request of v and its connection. The caller removes v from e.waiters.
func (e *edge) cancelRequest(v *viewer, isReset bool) {
	if v.stage == stageDeferred {
		e.deferred.Remove(&v.task)
	} else {
		e.queue.Remove(&v.task)
	}
	if v.stage == stageResponse {
		v.session.RecordDelivery(session.Delivery{EndedAt: e.now})
	}
	v.stage = stageRequest
	e.closeRequest(v)
	v.removeConnection(e)
	e.failRequest(v, isReset)
}

// sweepRequests applies the players' timeout, and aborts the responses of a late edge as the transport does.
func (e *edge) sweepRequests() {
	for _, v := range slices.Backward(e.open) {
		if e.now.Sub(v.sentAt) > requestTimeout {
			e.counters.timeoutCount++
			e.cancelRequest(v, false)
		} else if v.stage == stageResponse && !v.schedule.IsFirstSegment && e.approveAbort(v) {
			e.counters.abortCount++
			e.cancelRequest(v, false)
		}
	}
	e.waiters = slices.DeleteFunc(e.waiters, func(v *viewer) bool { return v.stage != stageWaiting })
}

// resetConnections closes every connection of the edge.
func (e *edge) resetConnections() {
	for _, v := range slices.Backward(e.open) {
		e.cancelRequest(v, true)
	}
	e.waiters = nil
	e.connectionEpoch++
}

func (e *edge) measureHandshakeDelay() time.Duration {
	return max(e.queue.MeasureDelay(scheduler.ClassHandshake, e.now), e.queue.MeasureDelay(scheduler.ClassJoining, e.now))
}

type queuedHandshake struct {
	viewer   *viewer
	queuedAt time.Time
}

// closeOverdueHandshakes follows package eventloop.
func (e *edge) closeOverdueHandshakes() {
	for ; len(e.firstAttempts) > 0 && e.now.Sub(e.firstAttempts[0].queuedAt) > admission.MaxJoinDelay; e.firstAttempts = e.firstAttempts[1:] {
		v := e.firstAttempts[0].viewer
		isQueued := v.target == e && v.stage == stageHandshake && v.task.IsQueued() && v.handshakeQueuedAt.Equal(e.firstAttempts[0].queuedAt)
		if isQueued && !e.queue.AreViewersArriving() {
			e.counters.closedHandshakeCount++
			v.closedBy = e
			e.cancelRequest(v, false)
		}
	}
}
