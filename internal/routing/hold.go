package routing

import (
	"slices"
	"time"
)

// The reports are too old to allocate the last slots of a network, so several edges choose the same one. Before a
// request's final redirect, the edge therefore asks the target to hold a slot, and chooses again if it has none.

const (
	// holdDuration exceeds the time in which a viewer follows a redirect.
	holdDuration = 2 * time.Second
	// searchDelay is the wait after which a join asks for holds although it has redirects left. The reported
	// demand lags too, and would keep it from the last slots.
	searchDelay = 1250 * time.Millisecond
	// maxFailedCallCount ends those searches. The count falls by one per reportDelay, which is therefore
	// a router's rate of failed calls in a lasting overload.
	maxFailedCallCount = 40
	// maxLateRedirectCount further joins whose wait has ended take an ordinary redirect instead of a refusal.
	maxLateRedirectCount = 5
	// maxCallerCount routers, drawn at random, may call one edge for waiting joins in a reportDelay, once each.
	maxCallerCount = 500
	// silentEdgeDelay is how long an edge counts as full after it did not answer a call.
	silentEdgeDelay = 5 * time.Second
)

// SlotKind is the room in which a slot lies.
type SlotKind string

// The values of SlotKind, for Load.JoinRoom and Load.SessionRoom.
const (
	JoinSlot    SlotKind = "join"
	SessionSlot SlotKind = "session"
)

// hold is a slot that only a request with a final Via may take.
type hold struct {
	key       uint64
	expiresAt time.Time
}

// hasSlot reports whether this edge has a slot that is not held. The caller holds r.mu.
func (r *Router) hasSlot(kind SlotKind) bool {
	if kind == JoinSlot {
		return r.self.load.JoinRoom > 0 && r.hasJoinRoom(r.self.zone)
	}
	return r.self.load.SessionRoom > 0
}

// HoldSlot holds a slot of the load of the last SetOwnLoad, and reports whether there was one. A repeated key holds no further slot.
func (r *Router) HoldSlot(kind SlotKind, key uint64, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.ContainsFunc(r.holds, func(held hold) bool { return held.key == key }) {
		return true
	}
	if !r.hasSlot(kind) || kind == JoinSlot && r.deferrals.isStarved(now) {
		return false
	}
	r.setHolds(append(r.holds, hold{key, now.Add(holdDuration)}))
	r.setLoad(r.self, r.self.load.subtractSlots(1))
	return true
}

func (l Load) subtractSlots(count int) Load {
	l.JoinRoom, l.SessionRoom = l.JoinRoom-count, l.SessionRoom-count
	return l
}

// setHolds replaces r.holds. The caller holds r.mu.
func (r *Router) setHolds(holds []hold) {
	r.holds = holds
	r.hasHolds.Store(len(holds) > 0)
}

// HasHolds reports whether IsRoomTaken may be true for a SessionSlot. It takes no lock.
func (r *Router) HasHolds() bool { return r.hasHolds.Load() }

// IsRoomTaken reports whether a request that came through via must leave this edge's remaining room to the
// holders of slots or, if it is a join, to the zone's reserve.
func (r *Router) IsRoomTaken(kind SlotKind, via Via) bool {
	if !r.HasHolds() {
		return kind == JoinSlot && r.IsRestoringReserve()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return !via.IsFinal() && !r.hasSlot(kind)
}

// ReleaseHold ends the oldest hold if the request that this edge has just admitted, which came through via, had one.
func (r *Router) ReleaseHold(via Via) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.holds) > 0 && via.IsFinal() {
		r.setHolds(r.holds[1:])
	}
}

// expireHolds applies holdDuration. The caller holds r.mu.
func (r *Router) expireHolds(now time.Time) {
	r.setHolds(slices.DeleteFunc(r.holds, func(held hold) bool { return now.After(held.expiresAt) }))
}

// startSearchCall reports whether a waiting join may ask target for a hold. The caller holds r.mu.
func (r *Router) startSearchCall(target *edgeState) bool {
	if r.failedCallCount >= maxFailedCallCount || target.isClosedToSearch {
		return false
	}
	target.isClosedToSearch = true
	return true
}

// RecordRefusedHold cancels hop, whose target has no slot of kind or, if isSilent, was too busy to answer.
// That overrides the target's reports until they can show it.
func (r *Router) RecordRefusedHold(hop Hop, kind SlotKind, isSilent bool, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failedCallCount < maxFailedCallCount {
		r.failedCallCount++
	}
	if hop.placement != nil {
		hop.placement.target = 0
	}
	if state := r.byID[ComputeEdgeID(hop.Edge.Name)]; state != nil {
		if state.refusedKind, state.refusedUntil = kind, now.Add(reportDelay); isSilent {
			state.refusedUntil = now.Add(silentEdgeDelay)
		}
		r.setLoad(state, state.applyRefusal(state.load, now))
	}
}

func (e *edgeState) applyRefusal(load Load, now time.Time) Load {
	if e.refusedKind != "" && now.Before(e.refusedUntil) {
		if load.JoinRoom = min(load.JoinRoom, 0); e.refusedKind == SessionSlot {
			load.SessionRoom = 0
		}
	}
	return load
}
