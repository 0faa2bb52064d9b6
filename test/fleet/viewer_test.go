package fleet

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
)

const (
	holdBackCount, windowLength = 3, 30
	// partHoldBackCount is that of a ladder with a keyframe every second.
	partDuration, partHoldBackCount = 200 * time.Millisecond, 6
	// idleTimeout closes a connection that the player does not use.
	idleTimeout = 30 * time.Second
	// retryDelay precedes a new join after a closed connection, or after both of the player's edges have failed.
	retryDelay = time.Second
)

type requestKind int

const (
	requestJoin requestKind = iota
	requestPlaylist
	requestSegment
)

// requestStage is what an edge has yet to do for a request.
type requestStage int

const (
	stageHandshake requestStage = iota
	stageRequest
	stageWaiting
	stageDeferred
	stageResponse
)

type answerStatus int

const (
	statusOK answerStatus = iota
	statusRedirect
	statusStepDown
	statusRefused
)

type answer struct {
	status answerStatus
	// hop belongs to statusRedirect, and retryAfter to statusRefused.
	hop        routing.Hop
	retryAfter time.Duration
}

type connection struct {
	edge       *edge
	epoch      int
	usedAt     time.Time
	hasSession bool
}

// viewer is a cohort of players that make one request at a time. It belongs to the edge that has that request.
type viewer struct {
	// closedBy has closed the previous handshake. The latest one was queued at handshakeQueuedAt.
	closedBy                   *edge
	handshakeQueuedAt          time.Time
	zone                       string
	level                      int
	isForgetful, requestsParts bool
	roundTripTime              time.Duration
	connections                []connection

	// token is empty until a join is admitted. listed holds the edges of its multivariant playlist, of which the second may be nil.
	token       string
	described   routing.Session
	listed      [2]*edge
	listedIndex int
	// lastEdge has answered the latest reload, which it received with lastVia.
	lastEdge *edge
	lastVia  routing.Via
	// failureCount counts the failed requests since the last segment.
	failureCount int
	// unitDuration is that of a segment, or partDuration. nextIndex and newestIndex count in that unit.
	unitDuration           time.Duration
	nextIndex, newestIndex uint64
	// Playback began at startedAt, and the buffer lasts until bufferEnd. Both are zero before the first segment.
	joinedAt, startedAt, bufferEnd time.Time
	// segmentAt is the arrival of the latest segment. hasLostConnection is true once a request has met a crash or a reset.
	segmentAt                           time.Time
	hasLostConnection, hasLostBothEdges bool

	request
}

// request is the viewer's present request.
type request struct {
	kind                          requestKind
	target                        *edge
	via                           routing.Via
	sentAt, arrivesAt, receivedAt time.Time

	// The remaining fields are the edge's.
	task                    scheduler.Task
	stage                   requestStage
	openIndex, waitCount    int
	deadline, readyAt       time.Time
	awaitsMedia, isAdmitted bool
	session                 *session.Session
	schedule                session.Schedule
	bodyBytes               int
	answer                  answer
}

// RunTask makes the viewer a scheduler.Runner. The edge runs its tasks.
func (v *viewer) RunTask() {}

func (v *viewer) usesParts() bool { return v.unitDuration == partDuration }

// findConnection returns the open connection to e, or nil.
func (v *viewer) findConnection(e *edge) *connection {
	for index := range v.connections {
		if found := &v.connections[index]; found.edge == e && found.epoch == e.connectionEpoch && e.now.Sub(found.usedAt) < idleTimeout {
			found.usedAt = e.now
			return found
		}
	}
	return nil
}

func (v *viewer) addConnection(e *edge) {
	v.removeConnection(e)
	v.connections = append(v.connections, connection{edge: e, epoch: e.connectionEpoch, usedAt: e.now})
}

func (v *viewer) removeConnection(e *edge) {
	v.connections = slices.DeleteFunc(v.connections, func(found connection) bool { return found.edge == e })
}

// sendRequest makes v, which belongs to e, send a request to target at the given time.
func (e *edge) sendRequest(v *viewer, target *edge, kind requestKind, at time.Time) {
	if v.stage != stageHandshake || target != v.target {
		v.sentAt = at
	}
	v.task.Runner, v.kind, v.target, v.stage, v.arrivesAt = v, kind, target, stageRequest, at.Add(v.roundTripTime/2)
	if !slices.ContainsFunc(v.connections, func(found connection) bool { return found.edge == target }) {
		v.arrivesAt = v.arrivesAt.Add(v.roundTripTime) // TCP's handshake precedes that of TLS.
	}
	e.outbox = append(e.outbox, v)
}

// startJoin makes v request /join under a name that all edges share. The connection of that request serves no other name.
func (e *edge) startJoin(v *viewer, at time.Time) {
	if v.joinedAt.IsZero() {
		v.joinedAt = at
	}
	v.via, v.connections, v.failureCount = nil, nil, 0
	e.sendRequest(v, e.edges[e.random.IntN(len(e.edges))], requestJoin, at)
}

// retryJoin follows a join that has failed at the given time. A viewer who has a session tries its edges again instead.
func (e *edge) retryJoin(v *viewer, at time.Time, delay time.Duration) {
	if v.token == "" {
		e.startJoin(v, at.Add(delay))
		return
	}
	v.failureCount, v.lastEdge, v.newestIndex = 1, nil, 0
	e.requestNext(v, at)
}

// requestNext continues playback at the given time.
func (e *edge) requestNext(v *viewer, at time.Time) {
	switch {
	case v.nextIndex != 0 && v.nextIndex <= v.newestIndex:
		if v.usesParts() && !v.startedAt.IsZero() {
			at = at.Add(-v.roundTripTime) // The player requests two listed parts at once, and the preload hint beside its reload.
		}
		e.sendRequest(v, v.lastEdge, requestSegment, at)
	case v.isForgetful || v.lastEdge == nil:
		v.via = nil
		e.sendRequest(v, v.listed[v.listedIndex], requestPlaylist, at)
	default:
		v.via = v.lastVia
		e.sendRequest(v, v.lastEdge, requestPlaylist, at)
	}
}

// receiveAnswer applies v.answer, which reaches the player at the given time.
func (e *edge) receiveAnswer(v *viewer, at time.Time) {
	switch answer := v.answer; {
	case answer.status == statusRedirect:
		if v.kind == requestJoin && v.via == nil {
			v.connections = nil
		}
		v.via = answer.hop.Via
		e.sendRequest(v, e.byName[answer.hop.Edge.Name], v.kind, at)
	case answer.status == statusStepDown:
		v.level--
		e.counters.stepDownCount++
		e.sendRequest(v, e, requestPlaylist, at)
	case answer.status == statusRefused && v.kind == requestJoin:
		e.counters.refusedJoinCount++
		e.retryJoin(v, at, answer.retryAfter)
	case answer.status == statusRefused:
		e.counters.refusedSessionCount++
		e.failRequest(v, false)
	case v.kind == requestJoin:
		v.listedIndex, v.lastEdge, v.newestIndex = 0, nil, 0
		e.requestNext(v, at)
	case v.kind == requestPlaylist:
		v.lastEdge, v.lastVia, v.newestIndex = e, v.via, e.findNewestIndex(v.unitDuration)
		if isLost := time.Duration(v.newestIndex-v.nextIndex+1)*v.unitDuration > windowLength*e.segmentDuration; isLost && v.usesParts() {
			v.nextIndex = v.newestIndex + 1 - partHoldBackCount
		} else if isLost {
			v.nextIndex = v.newestIndex + 1 - holdBackCount
		}
		e.requestNext(v, at)
	default:
		e.receiveSegment(v, at)
		e.requestNext(v, at)
	}
}

func (e *edge) receiveSegment(v *viewer, at time.Time) {
	if v.bufferEnd.IsZero() {
		v.startedAt, v.bufferEnd = at, at
		e.counters.startupTimes = append(e.counters.startupTimes, at.Sub(v.joinedAt))
	} else if at.After(v.bufferEnd) && v.usesParts() {
		e.counters.partStallCount++
		e.counters.partStallTime, v.bufferEnd = e.counters.partStallTime+at.Sub(v.bufferEnd), at
	} else if at.After(v.bufferEnd) {
		if e.counters.stallCount++; !v.hasLostConnection {
			e.counters.bystanderStallCount++
		}
		e.counters.stallTime += at.Sub(v.bufferEnd)
		e.counters.longestGap = max(e.counters.longestGap, at.Sub(v.segmentAt))
		if v.bufferEnd = at; !v.hasLostBothEdges {
			e.counters.longestFailoverGap = max(e.counters.longestFailoverGap, at.Sub(v.segmentAt))
		}
	}
	if listedAt := e.getListingTime(v.nextIndex, v.unitDuration); listedAt.After(v.startedAt) && v.usesParts() {
		e.counters.partDelays = append(e.counters.partDelays, at.Sub(listedAt))
	} else if listedAt.After(v.startedAt) {
		e.counters.delays = append(e.counters.delays, at.Sub(listedAt))
	}
	v.bufferEnd, v.segmentAt, v.nextIndex, v.failureCount = v.bufferEnd.Add(v.unitDuration), at, v.nextIndex+1, 0
}

// failRequest ends the request of v without an answer. After the reset of an open connection, the player repeats the request on a
// new one. Otherwise it turns to its other listed edge. If that has failed too, its page joins again.
func (e *edge) failRequest(v *viewer, isReset bool) {
	at := e.now.Add(v.roundTripTime / 2)
	if e.now.Before(e.fleet.now) {
		at = e.fleet.now
	}
	if v.hasLostConnection = v.hasLostConnection || isReset || e.isDown; isReset {
		e.sendRequest(v, e, v.kind, at)
		return
	}
	if v.kind == requestJoin && v.via == nil && e.isDown { // The client tries the next address of the shared name.
		e.startJoin(v, at)
		return
	} else if v.failureCount++; v.kind == requestJoin {
		e.retryJoin(v, at, retryDelay)
		return
	} else if v.failureCount > 2 {
		e.counters.rejoinCount++
		v.hasLostBothEdges = true
		e.startJoin(v, at.Add(retryDelay))
		return
	}
	if other := v.listed[1-v.listedIndex]; other != nil && other != e {
		v.listedIndex = 1 - v.listedIndex
	}
	v.lastEdge, v.newestIndex = nil, 0
	e.requestNext(v, at)
}
