// Package admission decides what a node can serve. Sessions reserve their renditions' peak demand, meters turn the transport's
// totals into a Budget, and Decide derives the node's room and the load that it must shed. docs/admission.md states the
// model. The package does no I/O and reads no clock.
package admission

import (
	"math"
	"time"
)

const (
	// Joins may fill joinShare of the budget, switches switchShare, and viewers from other edges watchingShare. A late node sheds
	// down to switchShare. The rest is slack: a shared CPU's speed varies by a fifth within seconds, and viewers must catch up
	// after an interruption. Players with a short buffer need more: joins for parts and switches during the startup fill shortBufferShare.
	shortBufferShare, joinShare, switchShare, watchingShare = 0.68, 0.73, 0.8, 0.9
	// Above sustainableShare, viewers who have fallen behind never catch up.
	sustainableShare = 0.96

	// A node is slow from slowLag, which exceeds the error of the measurement. It is late from lateLag, which
	// exceeds what a noisy machine causes in passing.
	slowLag, lateLag = 150 * time.Millisecond, 250 * time.Millisecond
	// Viewers step down from stepDownLag. If they can move, they first have until maxMovingLag for that.
	stepDownLag, maxMovingLag = 600 * time.Millisecond, time.Second
	// A backlog that has lasted standingBacklogAge above standingShare would leave the viewers behind for a long time.
	standingBacklogAge, standingShare = 3 * time.Second, (watchingShare + sustainableShare) / 2
	// A node that has had no lag for recoveryTime is on time, whatever its budget.
	recoveryTime = 5 * time.Second

	// MaxJoinDelay bounds the wait of a join for its handshake and for proof of room. Players give up after as little as 1.5 s.
	MaxJoinDelay = 900 * time.Millisecond
	// catchUpRequestCount is what an arrival requests beyond the live edge: two segments and their playlists.
	catchUpRequestCount = 4
	// Retries of refused joins may take retryShare of the CPU.
	retryShare = 0.1

	// minViewerCount is the smallest audience whose measurements describe the node and not the viewers.
	minViewerCount = 10
	// MaxHeadroom is the headroom of a node that knows of no limit.
	MaxHeadroom = 100_000
)

// Costs are the core-seconds of one byte, one request and one new connection.
type Costs struct{ Byte, Request, Connection float64 }

func (c Costs) computeCores(demand Demand) float64 {
	return c.Byte*demand.ByteRate + c.Request*demand.RequestRate
}

// Budget is what a node can spend in a second.
type Budget struct {
	// Cores is the CPU that the node gets, at the speed at which Costs were measured.
	Cores float64
	Costs Costs
	// LinkRate is in bytes a second. It is infinite until the path to the viewers has shown a limit.
	LinkRate float64
}

// computeUtilization returns the greater of the shares of the CPU and the link that demand takes.
func (b *Budget) computeUtilization(demand Demand) float64 {
	return max(b.Costs.computeCores(demand)/b.Cores, demand.ByteRate/b.LinkRate)
}

// countFitting returns how many times cores and byteRate fit between used and share of the budget. It may be negative.
func (b *Budget) countFitting(share float64, used Demand, cores, byteRate float64) float64 {
	return min((share*b.Cores-b.Costs.computeCores(used))/max(cores, 1e-9), (share*b.LinkRate-used.ByteRate)/max(byteRate, 1))
}

// Measurements is the input of Decide.
type Measurements struct {
	Limits Limits
	// Budget is the present one. Joins and switches use JoinBudget, the lowest of the recent past: refused viewers
	// keep retrying, and would fill the node to its best moment.
	Budget, JoinBudget Budget
	Load               Load
	// JoinDemand is what the next join is expected to reserve.
	JoinDemand Demand
	// Lag is the playing time by which the CPU or the link has left the viewers behind. OnTimeDuration has passed since it was lateLag.
	Lag, OnTimeDuration time.Duration
	// BacklogAge and HandshakeDelay are those of Usage.
	BacklogAge, HandshakeDelay time.Duration
}

// Status is what a node advertises and reports.
type Status struct {
	Viewers int `json:"viewers"`
	// Headroom is the number of further joins that are expected to fit, at most MaxHeadroom.
	Headroom int `json:"headroom"`
	// JoinRoom is like Headroom, but negative while the reserve is in use. SessionRoom is the number of
	// further sessions from other edges that are expected to fit.
	JoinRoom    int `json:"-"`
	SessionRoom int `json:"-"`
	// ArrivalRate is the joins, moves and returns a second whose handshakes and catch-up the spare budget pays for.
	ArrivalRate int `json:"-"`
	// IsFull is true if joins are refused.
	IsFull bool `json:"full"`
	// IsLate is true while the node cannot keep up with its sessions. It then has no room and takes no arrival.
	IsLate bool `json:"late"`
	// IsSlow is true while the node's viewers lag, and during Decision.WasLate.
	IsSlow bool `json:"-"`
	// HasHandshakeQueue is true while clients connect faster than the CPU can answer.
	HasHandshakeQueue bool `json:"-"`
	// Utilization is the reserved share of the CPU's or the link's budget, whichever is greater.
	Utilization         float64 `json:"utilization"`
	DemandBitsPerSecond int64   `json:"demand_bits_per_second"`
	// LinkBitsPerSecond is the link's measured capacity, or 0 if the link has not been saturated.
	LinkBitsPerSecond int64 `json:"-"`
}

// Decision is the result of Decide.
type Decision struct {
	Status
	// Excess is the share of the watching viewers' load that must move to other edges. With MustStepDown, those who stay step down instead.
	Excess       float64
	MustStepDown bool
	// WasLate lasts from the start of lateness until recoveryTime after the end of the lag.
	WasLate bool
}

// Decide returns what a node with m advertises and sheds. previous is the result for the preceding tick, or the zero value.
//
// The excess follows from the load that remains and the present budget, never from the lag. So it ends as soon as enough viewers
// have left or the budget has returned, however far behind the others still are.
func Decide(previous Decision, m *Measurements) Decision {
	// A few viewers say little about the node, but if they keep falling behind, a move costs them less than staying.
	mayMoveFew := m.Limits.ReserveRatio > 0 && (previous.WasLate || m.Lag >= stepDownLag)
	isEnforced := m.Limits.IsMeasured && (m.Load.Count >= minViewerCount || mayMoveFew)
	utilization, hasRecentLag := m.Budget.computeUtilization(m.Load.Watching), m.OnTimeDuration < recoveryTime
	isFallingBehind := m.Lag >= lateLag && utilization > sustainableShare
	staysBehind := m.BacklogAge >= standingBacklogAge && utilization > standingShare
	isStillShedding := previous.IsLate && hasRecentLag && utilization > switchShare
	isLate := isEnforced && (isFallingBehind || staysBehind || isStillShedding)

	decision := Decision{Status: m.computeStatus(isLate)}
	decision.WasLate = isLate || previous.WasLate && hasRecentLag
	decision.IsSlow = decision.WasLate || isEnforced && m.Lag >= slowLag
	if isLate {
		mayStillMove := m.Limits.ReserveRatio > 0 && m.Lag < maxMovingLag
		decision.Excess, decision.MustStepDown = 1-switchShare/utilization, previous.MustStepDown || m.Lag >= stepDownLag && !mayStillMove
	}
	return decision
}

func (m *Measurements) computeStatus(isLate bool) Status {
	demand, meanDemand, joinPriority := m.Load.sumDemand(), m.computeMeanDemand(), m.getJoinPriority()
	countRoom := func(demand Demand, priority priority) int {
		return int(math.Floor(min(m.countRoom(m.Load, demand, priority, isLate), MaxHeadroom)))
	}
	status := Status{
		Viewers:             m.Load.Count,
		JoinRoom:            countRoom(meanDemand, joinPriority),
		SessionRoom:         max(countRoom(meanDemand, m.Limits.getWatchingPriority()), 0),
		IsFull:              countRoom(m.JoinDemand, joinPriority) < 1,
		IsLate:              isLate,
		HasHandshakeQueue:   m.HandshakeDelay > handshakeQueueDelay,
		Utilization:         m.Budget.computeUtilization(demand),
		DemandBitsPerSecond: int64(math.Round(8 * demand.ByteRate)),
	}
	if status.IsFull {
		status.JoinRoom = min(status.JoinRoom, 0)
	} else {
		status.JoinRoom = max(status.JoinRoom, 1)
		status.Headroom = status.JoinRoom
	}
	if !isLate {
		status.ArrivalRate = int(min(m.computeArrivalRate(meanDemand), MaxHeadroom))
	}
	return status
}

// computeArrivalRate divides the spare budget by the cost of an arrival with demand. Work that is already waiting is paid first.
func (m *Measurements) computeArrivalRate(demand Demand) float64 {
	catchUp := demand.multiply(catchUpRequestCount / max(demand.RequestRate, 1e-3))
	costs := m.Budget.Costs
	rate := m.Budget.countFitting(watchingShare, m.Load.Watching, costs.Connection+costs.computeCores(catchUp), catchUp.ByteRate)
	return max(rate, 0) * max(1-(m.Lag+m.HandshakeDelay).Seconds()/MaxJoinDelay.Seconds(), 0)
}

// computeMeanDemand returns JoinDemand if the viewers are too few.
func (m *Measurements) computeMeanDemand() Demand {
	if m.Load.Count < minViewerCount {
		return m.JoinDemand
	}
	return m.Load.sumDemand().multiply(1 / float64(m.Load.Count))
}

// MoveReason tells why a session should continue on another edge.
type MoveReason uint8

const (
	// MoveNone means that the session stays.
	MoveNone MoveReason = iota
	// MoveOverloaded means that the session is part of a late node's excess.
	MoveOverloaded
	// MoveFull means that the node has found its limit between the session's join and its first request.
	MoveFull
	// MoveUnavailable means that the node drains, or that the session's stream reaches it late or not at all.
	MoveUnavailable
	// MoveMisdirected is MoveUnavailable for a session that another edge has forwarded.
	MoveMisdirected
	// MoveDisplaced means that an earlier failure or overload may have left the session on a worse edge.
	MoveDisplaced
)

// Action is what a late node asks of a session.
type Action int32

const (
	// ActionNone leaves the session as it is.
	ActionNone Action = iota
	// ActionMove sends the session to another edge if one can take it.
	ActionMove
	// ActionStepDown also refuses all but its lowest rendition while it stays.
	ActionStepDown
)

// Shedding divides Decision.Excess among the sessions. The zero value selects none.
type Shedding struct {
	budget *Budget
	// keptShare of the budget remains in use.
	keptShare float64
	// afterMoves and afterStepDowns are the load that remains if the selected sessions move, or if they step down.
	afterMoves, afterStepDowns Demand
	mustStepDown               bool
}

func newShedding(decision Decision, m *Measurements) Shedding {
	if decision.Excess == 0 {
		return Shedding{}
	}
	load := m.Load.Watching
	return Shedding{&m.Budget, (1 - decision.Excess) * m.Budget.computeUtilization(load), load, load, decision.MustStepDown}
}

// IsComplete reports whether the selected sessions cover the excess.
func (s *Shedding) IsComplete() bool {
	return s.budget == nil || !s.needsStepDowns() && s.budget.computeUtilization(s.afterMoves) <= s.keptShare
}

func (s *Shedding) needsStepDowns() bool {
	return s.mustStepDown && s.budget.computeUtilization(s.afterStepDowns) > s.keptShare
}

// SelectAction takes the next session to go, unless IsComplete. minDemand is that of the session's lowest rendition.
func (s *Shedding) SelectAction(claim Claim, minDemand Demand) Action {
	action := ActionMove
	if s.needsStepDowns() {
		action = ActionStepDown
	}
	if !claim.IsJoining {
		s.afterMoves, s.afterStepDowns = s.afterMoves.Subtract(claim.Demand), s.afterStepDowns.Subtract(claim.Demand).add(minDemand)
	}
	return action
}
