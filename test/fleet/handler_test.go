package fleet

import (
	"cmp"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
)

// This file calls the policy in the order in which package delivery does.

const streamName = "final"

// describeMedia returns the demand of a whole cohort that fetches a unit of media every unitDuration.
func (e *edge) describeMedia(level int, unitDuration time.Duration) *session.Media {
	describeDemand := func(level int) admission.Demand {
		size := float64(e.cohortSize)
		return admission.Demand{ByteRate: size * e.bitrateScale * referenceLadder[level], RequestRate: size * 2 / unitDuration.Seconds()}
	}
	return &session.Media{
		Rendition: strconv.Itoa(level), MSN: e.findNewestIndex(e.segmentDuration), IsVariant: true, Duration: e.segmentDuration, Demand: describeDemand(level), MinDemand: describeDemand(0),
		MeasuredRate: e.encodedShare * describeDemand(level).ByteRate, StreamRate: 2 * describeDemand(len(referenceLadder)-1).ByteRate,
	}
}

// recordWork adds the present stage of the request of v, which took elapsed on all workers, to the transport's totals.
func (e *edge) recordWork(v *viewer, elapsed time.Duration, hasSession bool) {
	e.counters.busyTime += elapsed
	size, workerTime := int64(e.cohortSize), elapsed*time.Duration(e.usage.WorkerCount)
	if hasSession {
		e.usage.BusyTime += workerTime
	} else if v.stage == stageHandshake {
		e.usage.ConnectionCount, e.usage.ConnectionTime = e.usage.ConnectionCount+size, e.usage.ConnectionTime+workerTime
	}
	if v.stage == stageResponse && hasSession {
		e.usage.RequestCount += size
		e.usage.BytesSent += size * int64(v.bodyBytes)
		e.usage.BytesAcknowledged += size * int64(v.bodyBytes)
	}
	if v.stage == stageResponse && v.bodyBytes > 0 {
		e.usage.BulkBytes, e.usage.BulkTime = e.usage.BulkBytes+size*int64(v.bodyBytes), e.usage.BulkTime+workerTime
	}
}

func (e *edge) tick() {
	e.usage.BacklogAge, e.usage.HandshakeDelay = max(e.now.Sub(e.caughtUpAt), 0), e.measureHandshakeDelay()
	e.sessions.Tick(e.now, e.usage, func(time.Duration) {})
}

// getLoad counts in cohorts.
func (e *edge) getLoad() routing.Load {
	status := e.controller.GetStatus()
	status.ArrivalRate /= e.cohortSize
	load := routing.DescribeLoad(status)
	load.IsHealthy = !e.isDraining
	return load
}

func (e *edge) exchangeLoads(now time.Time) {
	e.table.SetOwnLoad(e.name, e.router.GetOwnLoad(), now)
	e.table.SetOwnReserve(e.name, e.controller.GetReserve(), now)
	e.router.SetViewerDemand(e.controller.GetViewerDemand())
	e.router.Update(e.table, routing.Contact{HasLiveMedia: true}, now)
}

func (e *edge) handleRequest(v *viewer) {
	if v.kind == requestJoin {
		e.serveJoin(v)
		return
	}
	if v.session = e.sessions.Find(v.token); v.session == nil {
		v.session = e.sessions.Adopt(v.token, streamName, e.now)
	}
	if v.findConnection(e).hasSession = true; v.kind == requestPlaylist {
		e.servePlaylist(v)
		return
	}
	media, unitCount := e.describeMedia(v.level, v.unitDuration), uint64(e.segmentDuration/v.unitDuration)
	if media.MSN = v.nextIndex / unitCount; v.usesParts() {
		media.PartDuration, media.PartIndex, media.IsOlderPart = partDuration, int(v.nextIndex%unitCount), v.nextIndex < e.findNewestIndex(partDuration)
	}
	byteCount := int(media.MeasuredRate * v.unitDuration.Seconds())
	if schedule := v.session.RequestSegment(media, byteCount, v.roundTripTime, e.now); schedule.RetryDelay > 0 {
		e.holdRequest(v, e.now.Add(schedule.RetryDelay), false)
	} else {
		e.queueSegment(v, byteCount/e.cohortSize, schedule)
	}
}

func (e *edge) serveJoin(v *viewer) {
	unitDuration, highestLevel := cmp.Or(v.unitDuration, e.segmentDuration), len(referenceLadder)-1
	if v.token == "" && v.requestsParts && e.controller.HasRoomForParts(e.describeMedia(highestLevel, partDuration).Demand) {
		unitDuration = partDuration
	}
	media, waitTime := e.describeMedia(highestLevel, unitDuration), e.now.Sub(v.receivedAt)
	join := routing.Join{ViewerZone: v.zone, Via: v.via, WaitTime: waitTime, NeedsRedirect: v.via == nil}
	e.controller.ExpectJoin(media.Demand)
	route := e.router.RouteJoin(join)
	if route.IsLocal {
		isHeld := e.sessions.ShouldHoldJoin(media, waitTime)
		if delay := session.ComputeJoinDelay(waitTime); (isHeld || e.router.IsLoadingReports(e.now)) && delay > 0 {
			e.holdRequest(v, e.now.Add(delay), false)
			return
		}
		if !isHeld && !e.router.IsRestoringReserve() && e.sessions.Join(streamName, media, e.now, func() string { return e.issueToken(v) }) {
			v.unitDuration = unitDuration
			e.respond(v, answer{})
			return
		}
		join.IsRefusedHere = true
		route = e.router.RouteJoin(join)
	}
	switch {
	case route.Hop.Via != nil:
		e.respond(v, answer{status: statusRedirect, hop: route.Hop})
	case route.RetryDelay > 0:
		e.holdRequest(v, e.now.Add(route.RetryDelay), false)
	default:
		e.respond(v, answer{status: statusRefused, retryAfter: e.reserveRetry()})
	}
}

// reserveRetry returns the Retry-After of a refused join.
func (e *edge) reserveRetry() time.Duration {
	delay := min(max(e.retryAt.Sub(e.now), 0), 3*time.Minute)
	if e.controller.GetStatus().HasHandshakeQueue {
		delay = max(delay, 10*time.Second)
	}
	if e.retryAt = e.now.Add(delay + time.Duration(float64(time.Second)*float64(e.cohortSize)/e.controller.GetRetryRate())); delay < 10*time.Second {
		return time.Duration(3+e.random.IntN(7)) * time.Second
	}
	return delay
}

func (e *edge) issueToken(v *viewer) string {
	homeZone, _ := e.router.FindHomeZone(v.zone)
	backup, _ := e.router.ChooseBackup(homeZone)
	v.described = routing.Session{Key: e.random.Uint64(), Primary: e.self.ID, Backup: backup.ID, HomeZone: homeZone}
	v.token, v.listed = strconv.FormatUint(v.described.Key, 36), [2]*edge{e, e.byName[backup.Name]}
	return v.token
}

func (e *edge) servePlaylist(v *viewer) {
	described, media := v.described, e.describeMedia(v.level, v.unitDuration)
	described.Via = v.via
	awaitedIndex := v.newestIndex + min(v.newestIndex, 1)
	reload := routing.Reload{SegmentDuration: e.segmentDuration, LastMSN: media.MSN, AwaitedMSN: awaitedIndex / uint64(e.segmentDuration/v.unitDuration)}
	if v.usesParts() {
		v.session.UseParts()
	}
	if e.redirectSession(v, described, reload) {
		return
	}
	if !v.isAdmitted {
		switch verdict := v.session.RequestPlaylist(media, e.now); {
		case verdict != admission.Admit && verdict != admission.RefuseFull && v.level > 0:
			e.respond(v, answer{status: statusStepDown})
			return
		case verdict != admission.Admit:
			e.forwardOrRefuse(v, described)
			return
		}
		v.isAdmitted = true
	}
	if awaitedIndex > e.findNewestIndex(v.unitDuration) {
		v.session.HoldPlaylist(media, e.now.Add(3*e.segmentDuration), e.now)
		e.holdRequest(v, time.Time{}, true)
		return
	}
	v.session.RecordPlaylist(media, false, e.now)
	e.respond(v, answer{})
}

// redirectSession reports whether it has answered the request.
func (e *edge) redirectSession(v *viewer, described routing.Session, reload routing.Reload) bool {
	reason := v.session.GetMoveReason()
	isDisplaced := v.via != nil || described.HomeZone != e.self.ZoneID
	if e.isDraining && (!v.session.IsActive() || e.router.IsDrainMoveDue(described.Key, e.segmentDuration, e.now)) {
		reason = admission.MoveUnavailable
	} else if reason == admission.MoveNone && isDisplaced && v.waitCount == 0 {
		reason = admission.MoveDisplaced
	}
	if reason == admission.MoveNone && (v.waitCount > 0 || !e.router.HasPlacement(described.Key)) {
		return false
	}
	hop, exists := e.router.FindForward(described, reload, e.now)
	if !exists {
		move := routing.Move{Reason: reason, IsPlaying: v.session.IsActive(), Reload: reload, IsReachable: func(routing.Edge) bool { return true }}
		hop, exists = e.router.Move(described, move, e.now)
	}
	if exists {
		e.moveSession(v, hop)
	}
	return exists
}

func (e *edge) forwardOrRefuse(v *viewer, described routing.Session) {
	if e.controller.IsLate() {
		if hop, exists := e.router.MoveExcess(described, false, e.now); exists {
			e.moveSession(v, hop)
			return
		} else if v.session.ReserveLowestRendition(e.now) {
			e.holdRequest(v, e.now, false)
			return
		}
	}
	if deadline := v.receivedAt.Add(v.via.GetForwardDelay()); e.now.Before(deadline) {
		e.holdRequest(v, deadline, false)
	} else if hop, exists := e.router.Forward(described, false, e.now); exists {
		e.moveSession(v, hop)
	} else if v.session.ReserveLowestRendition(e.now) {
		e.holdRequest(v, e.now, false)
	} else if hop, exists := e.router.SendBack(described); exists {
		e.moveSession(v, hop)
	} else {
		e.respond(v, answer{status: statusRefused})
	}
}

func (e *edge) moveSession(v *viewer, hop routing.Hop) {
	if v.session.IsActive() {
		e.counters.moveCount++
	}
	v.session.Release(e.now)
	e.respond(v, answer{status: statusRedirect, hop: hop})
}

func (e *edge) approveAbort(v *viewer) bool {
	if !v.session.ShouldAbort(v.readyAt, v.schedule.DueAt, e.now) || !e.router.MayMoveExcess(routing.Session{Primary: v.described.Primary}, e.now) {
		return false
	}
	for _, id := range []routing.EdgeID{v.described.Primary, v.described.Backup} {
		if id != e.self.ID && !e.router.CanTakeOver(id) {
			return false
		}
	}
	v.session.Release(e.now)
	return true
}
