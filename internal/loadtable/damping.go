package loadtable

import (
	"maps"
	"time"
)

// Every change of health reaches every node. Edges that lack CPU time go down and up all the time, and that work would
// keep them late. An edge's first failure therefore always passes, but repeated ones share a budget. Beyond it the
// edge stays healthy, so its return is no change either.

const (
	// A failure is repeated if the edge had another within repeatRetention.
	repeatRetention = time.Minute
	// The budget is maxRepeatBurst failures, and gains one in each repeatInterval.
	maxRepeatBurst, repeatInterval = 32, 250 * time.Millisecond
	// A failure that has lasted for maxHoldDuration passes without budget.
	maxHoldDuration = 10 * time.Second
)

// failureDamper decides which failures of the edges below a node it passes on. The zero value is ready for use.
type failureDamper struct {
	// failedAt is when each edge was last seen to fail, and heldSince when its present failure was first held.
	failedAt, heldSince map[EdgeID]time.Time
	// spentUntil is the time at which the budget will be full again.
	spentUntil, expiredAt time.Time
}

// holdFailures returns present, with the members of previous whose failure does not pass yet, and whether there are any.
// Both are one bucket's members, sorted by ID.
func (d *failureDamper) holdFailures(previous, present []member, now time.Time) (members []member, isHolding bool) {
	if d.failedAt == nil {
		d.failedAt, d.heldSince = map[EdgeID]time.Time{}, map[EdgeID]time.Time{}
	}
	if now.Sub(d.expiredAt) > repeatRetention {
		d.expiredAt = now
		maps.DeleteFunc(d.failedAt, func(_ EdgeID, failedAt time.Time) bool { return now.Sub(failedAt) > repeatRetention })
	}
	members = make([]member, 0, len(present))
	for _, before := range previous {
		for len(present) > 0 && present[0].id < before.id {
			members, present = append(members, present[0]), present[1:]
		}
		var after member
		if len(present) > 0 && present[0].id == before.id {
			after, present = present[0], present[1:]
		}
		if before.isHealthy && !after.isHealthy && !d.passFailure(before.id, now) {
			after, isHolding = before, true
		} else {
			delete(d.heldSince, before.id)
		}
		if after.exists() {
			members = append(members, after)
		}
	}
	return append(members, present...), isHolding
}

func (d *failureDamper) passFailure(id EdgeID, now time.Time) bool {
	isRepeated := now.Sub(d.failedAt[id]) <= repeatRetention
	if d.failedAt[id] = now; !isRepeated {
		return true
	}
	if spent := max(d.spentUntil.Sub(now), 0); spent < maxRepeatBurst*repeatInterval {
		d.spentUntil = now.Add(spent + repeatInterval)
		return true
	}
	if _, isHeld := d.heldSince[id]; !isHeld {
		d.heldSince[id] = now
	}
	return now.Sub(d.heldSince[id]) >= maxHoldDuration
}
