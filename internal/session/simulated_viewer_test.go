package session

import (
	"cmp"
	"math"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
)

// referenceLadder holds the bytes a second of the reference load's renditions.
var referenceLadder = []float64{1e5, 2e5, 3.75e5, 7.5e5}

// viewerGroup describes viewers who arrive together.
type viewerGroup struct {
	count int
	// joinRate defaults to 1,000 a second, lines to network.HouseholdLines and ladder to referenceLadder.
	joinRate float64
	lines    emulator.Profile
	ladder   []float64
	// areDisplaced viewers come from another edge. canMove viewers leave when they are shed.
	arePolling, retryWithoutPause, areDisplaced, canMove bool
	// reloadConcurrently viewers also keep a blocking reload open during a download, as hls.js does.
	reloadConcurrently bool
}

// simulatedViewer makes one request at a time.
type simulatedViewer struct {
	viewerGroup
	edge    *simulatedEdge
	line    emulator.Line
	token   string
	session *Session
	// nextRequest reaches the edge at requestAt. It is nil during a download.
	nextRequest                  func(*simulatedViewer)
	requestAt, sentAt, startedAt time.Time

	level, targetLevel            int
	nextMSN, listedMSN            uint64
	schedule                      Schedule
	segmentBytes                  int
	remainingBytes                float64
	windowBytes                   float64
	lossFactor, linkWeight        float64
	joinedAt, polledAt, bufferEnd time.Time
	// abortedAt is when the edge aborted its download, or zero.
	abortedAt       time.Time
	isAbortApproved bool

	startupTime                        time.Duration
	hasStalled, wasRefused, wasReduced bool
}

func (e *simulatedEdge) addViewers(group viewerGroup) []*simulatedViewer {
	group.lines = cmp.Or(group.lines, network.HouseholdLines)
	if group.ladder == nil {
		group.ladder = referenceLadder
	}
	for index := range group.count {
		v := &simulatedViewer{
			viewerGroup: group, edge: e, line: group.lines.DrawLine(e.random.IntN(60_000)), token: strconv.Itoa(len(e.viewers)),
			nextRequest: (*simulatedViewer).requestJoin, windowBytes: initialWindowBytes,
			level: min([]int{3, 2, 1, 3, 2, 3, 0, 1, 2, 3}[index%10], len(group.ladder)-1),
		}
		v.requestAt = e.now.Add(time.Duration(float64(index)/cmp.Or(group.joinRate, 1000)*float64(time.Second)) + 5*v.line.RoundTrip/2)
		v.sentAt, v.targetLevel = v.requestAt, v.level
		if group.areDisplaced {
			v.session, v.nextRequest = e.table.Adopt(v.token, "final", e.now), (*simulatedViewer).requestPlaylist
			v.nextMSN, v.bufferEnd = e.newestMSN+1, v.requestAt.Add(3*time.Second)
		}
		e.viewers = append(e.viewers, v)
	}
	return e.viewers[len(e.viewers)-group.count:]
}

// getVisibleRoundTrip returns the round-trip time that the edge's TCP measures.
func (v *simulatedViewer) getVisibleRoundTrip() time.Duration {
	if v.edge.hasProxy {
		return 0
	}
	return v.line.RoundTrip
}

func (v *simulatedViewer) computePathRate() float64 {
	return min(v.lossFactor*v.line.BitsPerSecond/8, v.windowBytes/v.line.RoundTrip.Seconds())
}

func (v *simulatedViewer) scheduleRequest(request func(*simulatedViewer), delay time.Duration) {
	v.nextRequest, v.requestAt = request, v.edge.now.Add(delay+v.line.RoundTrip)
	v.sentAt = v.requestAt
}

func (v *simulatedViewer) requestJoin() {
	e := v.edge
	if v.sentAt == v.requestAt && !(v.wasRefused && v.retryWithoutPause) { // The handshake takes what the sessions leave.
		if len(e.queued) > 0 || e.cpuBudget <= 0 {
			return
		}
		e.spendCPU(simulatedJoinCost)
		v.sentAt = e.now
	}
	highest := describeVariant(v.ladder, len(v.ladder)-1, e.newestMSN)
	highest.MeasuredRate = e.bitrateFraction * highest.Demand.ByteRate
	isHeld := e.table.ShouldHoldJoin(highest, e.now.Sub(v.sentAt))
	if delay := ComputeJoinDelay(e.now.Sub(v.sentAt)); isHeld && delay > 0 {
		v.requestAt = e.now.Add(delay)
		return
	}
	if !isHeld && e.table.Join("final", highest, e.now, func() string { return v.token }) {
		v.session, v.joinedAt, v.startupTime = e.table.Find(v.token), e.now, e.now.Sub(v.sentAt)+3*v.line.RoundTrip
		v.scheduleRequest((*simulatedViewer).requestPlaylist, 0)
		return
	}
	retryDelay := time.Duration(3+e.random.IntN(10)) * time.Second
	if isHeld {
		retryDelay = time.Duration(1+e.random.IntN(2)) * time.Second // The node is finding its room.
	}
	if v.wasRefused = true; v.retryWithoutPause {
		retryDelay = 500 * time.Millisecond // The handler delays frequent errors.
	}
	v.scheduleRequest((*simulatedViewer).requestJoin, retryDelay)
}

func (v *simulatedViewer) requestPlaylist() {
	e := v.edge
	if v.canMove && v.session.GetMoveReason() != admission.MoveNone {
		v.session.Release(e.now)
		v.nextRequest, v.bufferEnd, v.wasReduced = nil, time.Time{}, true
		return
	}
	switch verdict := v.session.RequestPlaylist(describeVariant(v.ladder, v.targetLevel, e.newestMSN), e.now); {
	case verdict == admission.Admit:
		v.level, v.nextRequest, v.polledAt = v.targetLevel, (*simulatedViewer).receivePlaylist, e.now.Add(simulationStep)
		if !v.arePolling && v.nextMSN > e.newestMSN {
			v.session.HoldPlaylist(describeVariant(v.ladder, v.level, e.newestMSN), v.sentAt.Add(3*time.Second), e.now)
		}
	case verdict == admission.RefuseFull: // Another edge takes the viewer.
		v.nextRequest, v.bufferEnd, v.wasRefused = nil, time.Time{}, true
	default:
		v.wasReduced = v.wasReduced || v.targetLevel <= v.level
		v.targetLevel = max(min(v.level, v.targetLevel-1), 0)
		v.scheduleRequest((*simulatedViewer).requestPlaylist, 0)
	}
}

func (v *simulatedViewer) receivePlaylist() {
	e := v.edge
	if !v.arePolling && v.nextMSN > e.newestMSN && e.now.Sub(v.sentAt) < 3*time.Second {
		return
	}
	if v.isReloadDelayed() {
		return
	}
	v.recordPlaylist()
	v.nextMSN = cmp.Or(v.nextMSN, e.newestMSN+1-holdBackCount)
	v.continuePlayback()
}

func (v *simulatedViewer) recordPlaylist() {
	e, media := v.edge, describeVariant(v.ladder, v.level, v.edge.newestMSN)
	v.session.RecordPlaylist(media, false, e.now)
	if v.listedMSN = e.newestMSN; v.reloadConcurrently {
		v.session.HoldPlaylist(media, e.now.Add(3*time.Second), e.now)
	}
}

func (v *simulatedViewer) isReloadDelayed() bool {
	e := v.edge
	return e.table.probe.Load() != nil && e.now.Before(v.session.FindProbeDeadline(describeVariant(v.ladder, v.level, e.newestMSN), e.nextSegmentAt.Add(-time.Second), v.sentAt, e.now))
}

func (v *simulatedViewer) continuePlayback() {
	switch {
	case v.reloadConcurrently && v.session.mustStepDown() && v.level > 0:
		v.scheduleRequest((*simulatedViewer).requestPlaylist, 0)
	case v.nextMSN <= v.listedMSN:
		v.scheduleRequest((*simulatedViewer).requestSegment, 0)
	case v.reloadConcurrently: // The reload has been open since the previous playlist.
		v.nextRequest = (*simulatedViewer).receivePlaylist
	case v.arePolling:
		v.scheduleRequest((*simulatedViewer).requestPlaylist, max(v.polledAt.Add(time.Second-v.line.RoundTrip-2*simulationStep).Sub(v.edge.now), 0))
	default:
		v.scheduleRequest((*simulatedViewer).requestPlaylist, 0)
	}
}

func (v *simulatedViewer) requestSegment() {
	e, media := v.edge, describeVariant(v.ladder, v.level, v.nextMSN)
	v.segmentBytes = int(e.computeSegmentSize(media))
	if v.schedule = v.session.RequestSegment(media, v.segmentBytes, v.getVisibleRoundTrip(), e.now); v.schedule.RetryDelay == 0 {
		// Each percent of packet loss costs a transfer a random part of its rate.
		v.lossFactor = math.Exp(-50 * v.lines.LossProbability * math.Abs(e.random.NormFloat64()))
		if v.linkWeight = 1; e.linkWeightDeviation > 0 {
			v.linkWeight = math.Exp(e.linkWeightDeviation * e.random.NormFloat64())
		}
		v.nextRequest, v.sentAt, v.remainingBytes = nil, e.now, float64(v.segmentBytes)
		e.queued = append(e.queued, v)
	}
}

func (v *simulatedViewer) recordDelivery() {
	now := v.edge.now
	v.session.RecordDelivery(Delivery{
		IsComplete: true, ByteCount: v.segmentBytes, ReadyAt: v.sentAt, StartedAt: v.startedAt, WrittenAt: now, EndedAt: now.Add(v.getVisibleRoundTrip()),
	})
}

func (v *simulatedViewer) finishTransfer() {
	if !v.edge.hasProxy {
		v.recordDelivery()
	}
	v.receiveSegment()
}

func (v *simulatedViewer) receiveSegment() {
	e := v.edge
	if v.bufferEnd.IsZero() {
		v.bufferEnd, v.startupTime = e.now, v.startupTime+e.now.Sub(v.joinedAt)
	}
	// After an encoder outage, a player restores its hold-back within the time that the promise exempts. After a pause of the edge it does not.
	resumesAt := e.now.Add(max(0, report.RecoveryDuration-v.getTimeSinceInterruption()))
	if e.now.Before(e.encoderResumesAt) || e.now.Before(e.edgeResumesAt) || v.bufferEnd.After(e.encoderResumesAt.Add(time.Second+report.RecoveryDuration)) {
		resumesAt = e.now
	}
	if v.checkBuffer(); resumesAt.After(v.bufferEnd) {
		v.bufferEnd = resumesAt
	}
	v.bufferEnd = v.bufferEnd.Add(time.Second)
	v.nextMSN++
	v.continuePlayback()
}

// getTimeSinceInterruption counts from the first segment that a resumed encoder completes.
func (v *simulatedViewer) getTimeSinceInterruption() time.Duration {
	e := v.edge
	return min(e.now.Sub(e.encoderResumesAt.Add(time.Second)), e.now.Sub(e.edgeResumesAt))
}

// checkBuffer records a stall, unless the viewer's own line is too slow to rule that out.
func (v *simulatedViewer) checkBuffer() {
	isEmpty := !v.bufferEnd.IsZero() && v.edge.now.After(v.bufferEnd)
	if isEmpty && v.getTimeSinceInterruption() > report.RecoveryDuration && v.line.BitsPerSecond/8 > 3*v.ladder[v.level] {
		v.hasStalled = true
	}
}
