// Package loadtable tells every edge the health of all edges and the load of all zones, at a cost per node that depends on
// its children and not on the size of the cluster. It does no I/O and reads no clock.
//
// Members are exact, and travel as changes. A node reports the union of its children's members to its parent and its
// fallback, so an edge is a member for as long as any path carries its reports. The origins' unions travel back down.
//
// Loads change all the time, so they are merged. For each zone, a node reports the totals of its subtree and a bounded number
// of records. A child receives the totals, the most common status with its exceptions, and a sample of its own zones' records.
//
// A node that loses its parents keeps their last figures, and continues to update those of its own subtree.
// journal/design/tree/merged-reports.md compares the alternatives.
package loadtable

import (
	"maps"
	"slices"
	"sync"
	"time"
	"unique"
)

const (
	// ExchangeInterval is the time between a node's messages to its parents, and to its children.
	ExchangeInterval = 250 * time.Millisecond
	// SilenceTimeout is how long a child's members outlast its last report. It is shorter than a player's timeout,
	// so that the next edge knows when the player arrives.
	SilenceTimeout = 4 * ExchangeInterval
	// liveTimeout is how long figures count as live after their last message.
	liveTimeout = ExchangeInterval * 5 / 2
	// parentLossTimeout is the time without a digest after which a node decides on health itself, and must then subscribe again.
	parentLossTimeout = 2 * SilenceTimeout
	// DeficitTimeout is how long a deficit outlasts its last report. By then the viewers of a failed edge are in other reports.
	DeficitTimeout = 3 * time.Second
)

// ComputePhases returns the offsets within an ExchangeInterval at which a node sends its report and its digests.
// height is 0 for an edge and 3 for an origin. Between nodes with similar clocks and short links, a load then
// travels up and down the whole tree in one interval instead of six.
func ComputePhases(height int) (reportPhase, digestPhase time.Duration) {
	const hopTime = 40 * time.Millisecond
	return time.Duration(height) * hopTime, time.Duration(6-height) * hopTime
}

// Table is one node's part of the exchange. The zero value is ready for use, and it is safe for concurrent use.
type Table struct {
	// IsOrigin makes the table sum all of its children, because each of them reports to both origins. Set it first.
	IsOrigin bool

	mu       sync.Mutex
	local    localEdges
	children []*Child
	// subscriberCount is the number of edges that receive digests.
	subscriberCount int
	firstReportAt   time.Time
	// parentNames is the argument of SetParents. source is the link on which digests arrive, or nil.
	parentNames []string
	parents     []*Parent
	source      *Parent
	inherited   inheritedState
	legacy      legacyState

	// below is the union of the local edges and the children's members. isDirty marks its buckets that may be out of date.
	below   memberSet
	isDirty [bucketCount]bool
	damper  failureDamper
	// mergedInherited is inherited.members at the last Update.
	mergedInherited memberSet
	// lostAt holds the edges that have left below within DeficitTimeout.
	lostAt map[EdgeID]time.Time
	// healthyCounts is by zone, and describes view.members.
	healthyCounts map[zoneKey]int
	view          *View
	// The node has run without a pause from resumedAt until updatedAt, the last call of Update.
	resumedAt, updatedAt time.Time
}

// localEdges are those of SetLocalEdge.
type localEdges struct {
	members memberSet
	records map[EdgeID]localRecord
}

type localRecord struct {
	Record
	setAt time.Time
}

// inheritedState is what the parents have sent.
type inheritedState struct {
	members         memberSet
	zones           map[zoneKey]zoneFigures
	needsAllRecords bool
	receivedAt      time.Time
}

// SetLocalEdge records the state of the edge that runs on this node. Call it at least every ExchangeInterval.
func (t *Table) SetLocalEdge(id EdgeID, registration Registration, load Load, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.local.records == nil {
		t.local.records = map[EdgeID]localRecord{}
	}
	// The version advances by the elapsed time, even if the wall clock is set back. Child.Close uses the next value.
	version := uint64(now.UnixMilli())
	if previous, exists := t.local.records[id]; exists {
		version = max(version, previous.version+uint64(max(now.Sub(previous.setAt).Milliseconds(), 2)))
	}
	version = max(version, t.legacy.records[id].version+1)
	t.local.records[id] = localRecord{Record{id, load, version}, now}
	stored, handle := t.local.members.find(id), unique.Make(registration)
	if stored.isHealthy != load.IsHealthy || stored.registration != handle {
		t.putLocalMember(member{id, load.IsHealthy, version, handle})
	}
}

// RemoveLocalEdge undoes SetLocalEdge, for an edge whose ID has changed.
func (t *Table) RemoveLocalEdge(id EdgeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.local.records, id)
	t.local.members.put(id, member{})
	t.isDirty[id%bucketCount] = true
}

func (t *Table) putLocalMember(changed member) {
	t.local.members.put(changed.id, changed)
	t.isDirty[changed.id%bucketCount] = true
}

// renewLocalMembers supersedes what Child.Close may have concluded on a previous parent. The caller holds t.mu.
func (t *Table) renewLocalMembers() {
	for id, record := range t.local.records {
		renewed := t.local.members.find(id)
		record.version += 2
		t.local.records[id], renewed.version = record, record.version
		t.putLocalMember(renewed)
	}
}

// Update merges what has arrived, and drops what has expired. The messages that are built afterwards carry the result.
// Call it at least every ExchangeInterval.
func (t *Table) Update(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.view == nil {
		t.view, t.lostAt, t.healthyCounts = &View{}, map[EdgeID]time.Time{}, map[zoneKey]int{}
	}
	if now.Before(t.updatedAt) {
		now = t.updatedAt
	} else if !t.isRunning(now) {
		t.resumedAt = now
	}
	// Messages from the time of this node's own pause are still in its sockets.
	isAwake := now.Sub(t.resumedAt) >= ExchangeInterval
	if t.updatedAt = now; isAwake {
		t.expireChildren(now)
	}
	if t.source != nil && t.source.isLegacy {
		t.legacy.convert(&t.inherited, t.view.zones, now)
	}
	previousBelow, previousView := t.below, t.view
	t.mergeBelow(now)
	if isAwake && now.Sub(t.inherited.receivedAt) > parentLossTimeout {
		t.removeLostMembers()
	}
	t.view = &View{members: t.overlayMembers(&previousBelow), ReceivedAt: t.inherited.receivedAt}
	t.view.members.visitChanges(&previousView.members, func(before, after member) {
		t.countMember(before, -1)
		t.countMember(after, 1)
	})
	t.view.zones = t.mergeZones(previousView.zones, now)
}

// isRunning is false between the end of a pause of this node and the next Update.
func (t *Table) isRunning(now time.Time) bool { return now.Sub(t.updatedAt) <= SilenceTimeout/2 }

// GetView calls Update and returns its result.
func (t *Table) GetView(now time.Time) *View {
	t.Update(now)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.view
}

func (t *Table) countMember(counted member, sign int) {
	if !counted.isCounted() {
		return
	}
	zone := counted.getZone()
	if t.healthyCounts[zone] += sign; t.healthyCounts[zone] == 0 {
		delete(t.healthyCounts, zone)
	}
}

// mergeBelow brings t.below and t.lostAt up to date.
func (t *Table) mergeBelow(now time.Time) {
	previous := t.below
	var members []member
	for index, isDirty := range t.isDirty {
		if !isDirty {
			continue
		}
		members = append(members[:0], t.local.members[index].list()...)
		for _, child := range t.children {
			members = append(members, child.getListedMembers()[index].list()...)
		}
		if members = keepNewestMembers(members); t.local.members[index] == nil {
			members, isDirty = t.damper.holdFailures(t.below[index].list(), members, now)
		} else {
			isDirty = false
		}
		t.below[index], t.isDirty[index] = t.below[index].replace(members), isDirty
	}
	maps.DeleteFunc(t.lostAt, func(_ EdgeID, lostAt time.Time) bool { return now.Sub(lostAt) > DeficitTimeout })
	t.below.visitChanges(&previous, func(before, after member) {
		if delete(t.lostAt, after.id); !after.exists() {
			t.lostAt[before.id] = now
		}
	})
}

// removeLostMembers applies t.lostAt to the parents' last members. While digests arrive, the parent decides instead,
// because it may have another path to those edges.
func (t *Table) removeLostMembers() {
	previous := t.inherited.members
	for id := range t.lostAt {
		t.inherited.members.put(id, member{})
	}
	if clear(t.lostAt); t.inherited.members != previous && t.source != nil {
		t.source.startSubscription()
	}
}

// overlayMembers returns the inherited members, replaced by those from below, without versions.
func (t *Table) overlayMembers(previousBelow *memberSet) memberSet {
	overlaid := t.view.members
	for index, below := range t.below {
		switch inherited := t.inherited.members[index]; {
		case below == previousBelow[index] && inherited == t.mergedInherited[index]:
		case below == nil && !slices.Equal(overlaid[index].list(), inherited.list()):
			overlaid[index] = inherited
		case below != nil:
			members := keepNewestMembers(slices.Concat(below.list(), inherited.list()))
			for memberIndex := range members {
				members[memberIndex].version = 0
			}
			overlaid[index] = overlaid[index].replace(members)
		}
	}
	t.mergedInherited = t.inherited.members
	return overlaid
}

// mergeZones returns the state of each zone, for t.view.members.
func (t *Table) mergeZones(previous map[zoneKey]*zoneState, now time.Time) map[zoneKey]*zoneState {
	zones, members := make(map[zoneKey]*zoneState, len(previous)), &t.view.members
	getZone := func(key zoneKey) *zoneState {
		if zones[key] == nil {
			zones[key] = &zoneState{key: key}
		}
		return zones[key]
	}
	for id, local := range t.local.records {
		if now.Sub(local.setAt) > DeficitTimeout {
			local.JoinRoom = max(local.JoinRoom, 0)
		}
		zone := getZone(t.local.members.find(id).getZone())
		zone.belowRecords, zone.isLive = append(zone.belowRecords, local.Record), zone.isLive || now.Sub(local.setAt) <= liveTimeout
	}
	for _, child := range t.children {
		for key, figures := range child.zones {
			child.addFigures(getZone(key), figures, members, now)
		}
	}
	for key := range t.inherited.zones {
		getZone(key)
	}
	for key, zone := range zones {
		inherited := t.inherited.zones[key]
		inherited.isLive = inherited.isLive && now.Sub(t.inherited.receivedAt) <= liveTimeout
		if zone.isLive = zone.isLive || inherited.isLive; zone.isLive {
			zone.liveAt = now
		} else if previous[key] != nil {
			zone.liveAt = previous[key].liveAt
		}
		inheritedRecords := slices.Clone(inherited.records)
		if now.Sub(t.inherited.receivedAt) > DeficitTimeout || now.Sub(zone.liveAt) > DeficitTimeout {
			inherited.totals.JoinRoom = max(inherited.totals.JoinRoom, 0)
			for index := range inheritedRecords {
				inheritedRecords[index].JoinRoom = max(inheritedRecords[index].JoinRoom, 0)
			}
		}
		zone.belowRecords = reconcileRecords(keepNewestRecords(zone.belowRecords), key, members)
		zone.records = keepNewestRecords(append(reconcileRecords(inheritedRecords, key, members), zone.belowRecords...))
		zone.summarize(inherited, t.healthyCounts[key], members)
	}
	return zones
}
