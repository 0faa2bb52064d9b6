package admission

import (
	"container/list"
	"sync/atomic"
	"time"
)

// moveTimeout is how long a shed session is expected to leave. One that stays counts again afterwards.
const moveTimeout = 3 * time.Second

const maxSettledStartingShare = 0.25

// Demand is what one viewer needs each second.
type Demand struct {
	ByteRate, RequestRate float64
}

func (d Demand) add(other Demand, factor float64) Demand {
	return Demand{d.ByteRate + factor*other.ByteRate, d.RequestRate + factor*other.RequestRate}
}

// Phase is the progress of a session.
type Phase int

const (
	// PhaseJoined lasts until the session requests a rendition.
	PhaseJoined Phase = iota
	// PhaseStarting lasts while the session fills its buffer, which takes more than its demand.
	PhaseStarting
	// PhasePlaying is the rest of the session.
	PhasePlaying
	phaseCount
)

// Reservation is one session's share of a node's capacity. The zero value reserves nothing.
type Reservation struct {
	// shedAt is set when the controller has reduced Demand to MinDemand, until AdmitSwitch succeeds.
	shedAt atomic.Pointer[time.Time]
	// hasReloaded is true if the session has requested a playlist since shedAt.
	hasReloaded atomic.Bool

	// Controller.mu guards the remaining fields.
	Claim
	element *list.Element
}

// Claim is the content of a Reservation.
type Claim struct {
	Phase Phase
	// MinDemand is that of the lowest rendition to which the session can switch.
	Demand, MinDemand Demand
}

// IsShed reports whether the node has lost capacity and reduced the reservation to its MinDemand.
func (r *Reservation) IsShed() bool { return r.shedAt.Load() != nil }

// ShouldMove reports whether the session has just been shed, and should use another edge if one has room.
func (r *Reservation) ShouldMove(now time.Time) bool {
	shedAt := r.shedAt.Load()
	return shedAt != nil && now.Sub(*shedAt) < moveTimeout
}

// RecordReload records a playlist request that was not redirected.
func (r *Reservation) RecordReload() { r.hasReloaded.Store(true) }

// IsAwaitingReload reports whether the session is shed and has had no opportunity to move or step down.
// A player that is behind fetches all listed media first, which can take longer than moveTimeout.
func (r *Reservation) IsAwaitingReload() bool { return r.IsShed() && !r.hasReloaded.Load() }

// reservationList holds a node's reservations, the oldest first, and their totals.
type reservationList struct {
	list.List
	totals [phaseCount]Demand
	// fixedDemand is reserved for clients without a session.
	fixedDemand Demand
}

func (l *reservationList) sumDemand() Demand {
	return l.sumSessionDemand().add(l.fixedDemand, 1)
}

func (l *reservationList) sumSessionDemand() Demand {
	return l.totals[PhasePlaying].add(l.sumStartingDemand(), 1)
}

func (l *reservationList) sumStartingDemand() Demand {
	return l.totals[PhaseJoined].add(l.totals[PhaseStarting], 1)
}

// isSettled reports whether starting sessions have at most maxSettledStartingShare of the demand.
func (l *reservationList) isSettled() bool {
	return l.totals[PhaseStarting].ByteRate <= maxSettledStartingShare*l.sumSessionDemand().ByteRate
}

// setClaim adds reservation to the list if necessary.
func (l *reservationList) setClaim(reservation *Reservation, claim Claim) {
	if reservation.element == nil {
		reservation.element = l.PushBack(reservation)
	}
	l.totals[reservation.Phase] = l.totals[reservation.Phase].add(reservation.Demand, -1)
	l.totals[claim.Phase] = l.totals[claim.Phase].add(claim.Demand, 1)
	reservation.Claim = claim
}

func (l *reservationList) removeReservation(reservation *Reservation) {
	l.setClaim(reservation, Claim{})
	l.Remove(reservation.element)
	reservation.element = nil
	reservation.shedAt.Store(nil)
	if l.Len() == 0 {
		clear(l.totals[:]) // Discards the rounding errors.
	}
}

// shedNewest reduces the newest reservations to their MinDemand, until computeLoad of all is at most maxLoad.
// With canMove, it expects those sessions to leave.
func (l *reservationList) shedNewest(maxLoad float64, computeLoad func(Demand) float64, canMove bool, now time.Time) {
	var leaving Demand
	for element := l.Back(); element != nil && computeLoad(l.sumDemand().add(leaving, -1)) > maxLoad; element = element.Prev() {
		reservation := element.Value.(*Reservation)
		if !reservation.IsShed() {
			reservation.hasReloaded.Store(false)
			reservation.shedAt.Store(&now)
			l.setClaim(reservation, Claim{reservation.Phase, reservation.MinDemand, reservation.MinDemand})
		}
		if canMove && reservation.ShouldMove(now) {
			leaving = leaving.add(reservation.Demand, 1)
		}
	}
}
