package admission

import "time"

const (
	// lateBacklogAge lets a node act before the next segment's reloads, which are its opportunity to move viewers.
	lateBacklogAge = 700 * time.Millisecond
	// At under half of the demand, one burst outlasts the viewers' buffers, so severeTickCount ticks suffice. A pause is only one tick.
	severeTickCount = 6
	// maxLateness exceeds the error of a backlog's first measurements, in which playlists precede segments.
	maxLateness = 150 * time.Millisecond
	// Above sustainableShare of the rate in a backlog, viewers who have fallen behind never catch up.
	sustainableShare = 0.96
	// A late node steps viewers down only above onTimeShare of its capacity. It first waits for stepDownDelay, within which
	// viewers move and the end of an interruption shows. That applies at severeOverload above onTimeShare. Below it the
	// viewers' buffers last longer, and the delay grows in proportion.
	onTimeShare, severeOverload = 0.85, 0.5
	stepDownDelay               = time.Second
	// A node whose viewers have not fallen behind for recoveryTime is on time, whatever its measured capacity.
	recoveryTime = 5 * time.Second
	// slowRetention exceeds the pauses of an intermittent fault, in which a node would otherwise fill up again.
	slowRetention = 30 * time.Second
)

// IsLate returns Status.IsLate.
func (c *Controller) IsLate() bool { return c.capacity.Load().isLate }

// isBehind reports whether the present backlog has been served so slowly that viewers who need loadRate have fallen maxLateness behind.
func (m *resourceMeter) isBehind(loadRate float64) bool {
	return m.backlogAge.Seconds()*(1-sustainableShare*m.inBacklog.getRate()/max(loadRate, 1)) >= maxLateness.Seconds()
}

// detectSlowness returns Status.IsSlow. It precedes lateness, so that a late node already knows whether the other edges are affected too.
func (e *estimator) detectSlowness(demand Demand, isEnforced bool, now time.Time) bool {
	if e.isLate {
		e.lateAt = now
	}
	return now.Sub(e.lateAt) < slowRetention || isEnforced && (e.cpu.isBehind(demand.computeWork()) || e.link.isBehind(demand.ByteRate))
}

// detectLateness reports whether the viewers, who have reserved demand, are falling behind because of the CPU or the link.
func (e *estimator) detectLateness(demand Demand, canMove bool) bool {
	// A node can admit more than its link carries before it has measured the link. That is no interruption, so it acts at once.
	exceedsLink := e.link.gain > 0 && e.link.backlogAge > 2*TickInterval && demand.ByteRate > e.link.usual.getRate()
	if exceedsLink && !e.isLate {
		e.overloadTime = stepDownDelay
	}
	if e.isLate {
		e.cpu.unsent = rateAverage{} // The node holds those bytes back, and the encoder does not.
	}
	minCPUAge := lateBacklogAge
	if canMove && e.cpu.backlogTickCount >= severeTickCount && 2*e.cpu.inBacklog.getRate() < demand.computeWork() {
		minCPUAge = 0
	}
	// Moving viewers is work too, so the rate of a CPU that is late already is no fair measure.
	isCPULate, isLinkLate := e.cpu.detectLateness(demand, minCPUAge, !e.isLate), e.link.detectLateness(demand.ByteRate, lateBacklogAge, true)
	return exceedsLink || isCPULate || isLinkLate
}

// addMovedRequests returns demand with the requests of the sessions that have left since the node became late. Most players
// request the original URL again after a redirect, and on a very slow CPU those requests take much of the capacity.
func (e *estimator) addMovedRequests(demand Demand) Demand {
	if e.isLate {
		demand.RequestRate = max(demand.RequestRate, e.requestRate)
	}
	e.requestRate = demand.RequestRate
	return demand
}

// updateLateness takes a tick of length elapsed. A node stays late until its utilization leaves slack again, and
// more of it if it canMove viewers, which costs them less than a lower rendition.
func (e *estimator) updateLateness(isFallingBehind bool, utilization float64, canMove bool, elapsed time.Duration) {
	if e.onTimeDuration += elapsed; isFallingBehind {
		e.onTimeDuration = 0
	}
	hasSlack := utilization <= switchShare || !canMove && utilization <= onTimeShare || e.onTimeDuration >= recoveryTime
	if e.isLate = isFallingBehind || e.isLate && !hasSlack; !e.isLate {
		e.overloadTime = 0
		return
	}
	severity := min((utilization-onTimeShare)/severeOverload, 1)
	e.overloadTime = max(e.overloadTime+time.Duration(severity*float64(min(elapsed, TickInterval))), 0)
}

// Action is what a late node asks of one of its newest sessions.
type Action int32

const (
	// ActionNone leaves the session as it is.
	ActionNone Action = iota
	// ActionMove sends the session to another edge if one has room.
	ActionMove
	// ActionStepDown also refuses all but its lowest rendition while it stays.
	ActionStepDown
)

// Excess selects the sessions that a late node must lose. The zero value selects none.
type Excess struct {
	capacity    *capacity
	mayStepDown bool
	// These fields are the load that remains if the selected sessions move, or if they step down.
	moving, steppingDown Demand
}

// Exists reports whether the node is late.
func (e *Excess) Exists() bool { return e.capacity != nil }

// SelectAction takes the sessions, the newest first. minDemand is that of the session's lowest rendition.
func (e *Excess) SelectAction(claim Claim, minDemand Demand) (action Action) {
	switch {
	case !e.Exists():
	case e.mayStepDown && e.capacity.computeUtilization(e.steppingDown) > switchShare:
		action = ActionStepDown
	case e.capacity.computeUtilization(e.moving) > joinShare:
		action = ActionMove
	}
	if action != ActionNone && !claim.IsJoining {
		e.moving, e.steppingDown = e.moving.Subtract(Demand{ByteRate: claim.Demand.ByteRate}), e.steppingDown.Subtract(claim.Demand).add(minDemand)
	}
	return action
}
