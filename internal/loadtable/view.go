package loadtable

import (
	"iter"
	"time"
)

// View is the immutable result of an Update. The zero value knows of no edge.
type View struct {
	// ReceivedAt is the time of the last digest.
	ReceivedAt time.Time

	members memberSet
	zones   map[zoneKey]*zoneState
}

var emptyZone zoneState

func (v *View) getZone(key zoneKey) *zoneState {
	if zone := v.zones[key]; zone != nil {
		return zone
	}
	return &emptyZone
}

// FindMember returns the edge with id, if its reports reach the tree. It is exact for all zones.
func (v *View) FindMember(id EdgeID) (Member, bool) {
	if found := v.members.find(id); found.exists() {
		return Member{found.registration.Value(), found.isHealthy}, true
	}
	return Member{}, false
}

// IterateMembers yields the result of FindMember for every edge, in no particular order.
func (v *View) IterateMembers() iter.Seq2[EdgeID, Member] {
	return func(yield func(EdgeID, Member) bool) {
		for found := range v.members.iterate() {
			if !yield(found.id, Member{found.registration.Value(), found.isHealthy}) {
				return
			}
		}
	}
}

// GetTotals returns the sums over the edges of zone, this node's own included.
func (v *View) GetTotals(zone string) Totals { return v.getZone(computeZoneKey(zone)).totals }

// GetUpdateTime returns the last time at which the reports of zone reached this node.
func (v *View) GetUpdateTime(zone string) time.Time { return v.getZone(computeZoneKey(zone)).liveAt }

// ListSample returns the known loads of zone, sorted by ID, and whether they include every healthy edge. An edge knows
// loads only of its own zone. The caller must not modify them.
func (v *View) ListSample(zone string) (records []Record, isComplete bool) {
	state := v.getZone(computeZoneKey(zone))
	return state.records, state.isComplete
}

// IterateExceptions yields some of the edges of zone whose status differs from the most common one, with the result of GetLoad.
// In a zone that is mostly full, those are the edges with the most room.
func (v *View) IterateExceptions(zone string) iter.Seq2[EdgeID, Load] {
	return func(yield func(EdgeID, Load) bool) {
		for _, listed := range v.getZone(computeZoneKey(zone)).exceptions {
			if load, _ := v.GetLoad(listed.id); !yield(listed.id, load) {
				return
			}
		}
	}
}

// GetLoad returns the usable load of the edge with id. IsHealthy is always exact. Unless isExact, each room is 1 if the edge
// is known to have any, and the other numbers are 0.
func (v *View) GetLoad(id EdgeID) (load Load, isExact bool) {
	found := v.members.find(id)
	if !found.exists() {
		return Load{}, true
	}
	zone := v.getZone(found.getZone())
	if record, exists := findRecord(zone.records, id); exists || !found.isHealthy {
		return record.Load, true
	}
	return (statusHealthy | zone.getStatus(id).selectIf(found.isCounted())).getLoad(), false
}
