package loadtable

import (
	"cmp"
	"slices"
)

// maxRoom bounds each number of a Load on the wire.
const maxRoom = 1<<23 - 1

// EdgeID identifies an edge. Zero is no edge.
type EdgeID uint32

// Load is an edge's report of itself.
type Load struct {
	Viewers int
	// JoinRoom is the join limit minus Viewers. It is negative while the edge uses its reserve.
	JoinRoom int
	// SessionRoom is the number of further sessions from other edges that fit, the reserve included.
	SessionRoom int
	// ArrivalRate is the number of new connections a second that the edge's spare CPU time pays for, or 0 if that is unknown.
	ArrivalRate int
	// Utilization is the used percentage of the edge's measured capacity.
	Utilization int
	// IsHealthy is true if the edge serves playlists and is not draining.
	IsHealthy bool
	// IsSlow is true if the edge is falling behind or makes new connections wait.
	IsSlow bool
}

// listNumbers returns the numeric fields in their order on the wire.
func (l *Load) listNumbers() [5]*int {
	return [...]*int{&l.Viewers, &l.JoinRoom, &l.SessionRoom, &l.ArrivalRate, &l.Utilization}
}

// GetJoinLimit returns the number of viewers up to which the edge admits joins, and at least 1.
func (l Load) GetJoinLimit() int { return max(l.Viewers+l.JoinRoom, 1) }

// GetUsableLoad leaves an edge that is not healthy no room. Its deficit stays, because those viewers need room elsewhere.
func (l Load) GetUsableLoad() Load {
	if !l.IsHealthy {
		return l.getDeficit()
	}
	return l
}

func (l Load) getDeficit() Load { return Load{JoinRoom: min(l.JoinRoom, 0)} }

// Record is the Load of one edge.
type Record struct {
	ID EdgeID
	Load
	// version orders two records of one edge that took different paths up the tree. It is 0 on the way down.
	version uint64
}

func compareRecordIDs(a, b Record) int { return cmp.Compare(a.ID, b.ID) }

// findRecord searches records, which are sorted by ID.
func findRecord(records []Record, id EdgeID) (Record, bool) {
	if index, exists := slices.BinarySearchFunc(records, Record{ID: id}, compareRecordIDs); exists {
		return records[index], true
	}
	return Record{}, false
}

// status is what remains of a Load in an exception. The zero value is an edge that is down.
type status uint8

const (
	statusHealthy status = 1 << iota
	statusSessionRoom
	statusJoinRoom
	statusSlow
)

func (l Load) getStatus() status {
	if !l.IsHealthy {
		return 0
	}
	return statusHealthy | statusSessionRoom.selectIf(l.SessionRoom > 0) | statusJoinRoom.selectIf(l.JoinRoom > 0) | statusSlow.selectIf(l.IsSlow)
}

// selectIf returns s if condition is true, and else 0.
func (s status) selectIf(condition bool) status {
	if condition {
		return s
	}
	return 0
}

// countFlag returns 1 if s has flag, and else 0.
func (s status) countFlag(flag status) int { return int(min(s&flag, 1)) }

// getLoad returns a load in which each room is 1 if the edge has any.
func (s status) getLoad() Load {
	return Load{
		JoinRoom: s.countFlag(statusJoinRoom), SessionRoom: s.countFlag(statusSessionRoom),
		IsHealthy: s&statusHealthy != 0, IsSlow: s&statusSlow != 0,
	}
}

// Totals are sums over the loads of enabled edges. The reserve belongs to the zone, so one edge's deficit cancels another's JoinRoom.
type Totals struct {
	// OpenCount, SessionOpenCount and SlowCount count the healthy edges with join room, with session room, and with IsSlow.
	HealthyCount, OpenCount, SessionOpenCount, SlowCount int

	Viewers, JoinRoom, SessionRoom, ArrivalRate, Utilization int
}

// listNumbers returns the fields in their order on the wire.
func (t *Totals) listNumbers() [9]*int {
	return [...]*int{
		&t.HealthyCount, &t.OpenCount, &t.SessionOpenCount, &t.SlowCount,
		&t.Viewers, &t.JoinRoom, &t.SessionRoom, &t.ArrivalRate, &t.Utilization,
	}
}

func (l Load) getTotals() Totals {
	s := l.getStatus()
	return Totals{
		s.countFlag(statusHealthy), s.countFlag(statusJoinRoom), s.countFlag(statusSessionRoom), s.countFlag(statusSlow),
		l.Viewers, l.JoinRoom, max(l.SessionRoom, 0), l.ArrivalRate, l.Utilization,
	}
}

// AddLoad adds one edge.
func (t *Totals) AddLoad(load Load) { t.add(load.getTotals(), 1) }

// SubtractLoad removes one edge. load may be newer than the value in t, so only JoinRoom may become negative.
func (t *Totals) SubtractLoad(load Load) {
	t.add(load.getTotals(), -1)
	for _, number := range t.listNumbers() {
		if number != &t.JoinRoom {
			*number = max(*number, 0)
		}
	}
}

func (t *Totals) add(other Totals, sign int) {
	added := other.listNumbers()
	for index, number := range t.listNumbers() {
		*number += sign * *added[index]
	}
}

// scale returns the totals of healthyCount edges that have the mean load of those in t. It rounds up, so that a last open edge stays.
func (t Totals) scale(healthyCount int) Totals {
	summedCount := t.HealthyCount
	switch {
	case summedCount == healthyCount:
	case summedCount <= 0 || healthyCount == 0:
		t = Totals{HealthyCount: healthyCount, JoinRoom: min(t.JoinRoom, 0)}
	default:
		for _, number := range t.listNumbers() {
			*number = (*number*healthyCount + summedCount - 1) / summedCount
		}
	}
	return t
}

// chooseDefaultStatus returns the flags that most of the healthy edges have. If the exceptions to those might not fit in a
// summary, it returns a status without room, because a viewer who is sent to a full edge may run out of redirects.
func (t Totals) chooseDefaultStatus() status {
	common, exceptionCount := statusHealthy, 0
	for flag, count := range map[status]int{statusSessionRoom: t.SessionOpenCount, statusJoinRoom: t.OpenCount, statusSlow: t.SlowCount} {
		common, exceptionCount = common|flag.selectIf(2*count > t.HealthyCount), max(exceptionCount, min(count, t.HealthyCount-count))
	}
	if exceptionCount > maxExceptionCount {
		return common.removeRoom()
	}
	return common
}

func (s status) removeRoom() status { return s &^ (statusSessionRoom | statusJoinRoom) }

// Add adds the edges of other.
func (t *Totals) Add(other Totals) { t.add(other, 1) }
