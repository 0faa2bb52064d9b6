package routing

import (
	"sync"
	"time"
)

const (
	// ExchangeInterval is the time between a node's messages to its parents, and to its children.
	ExchangeInterval = 250 * time.Millisecond
	// silenceTimeout is how long a node waits for a new report of an edge below it before it declares the
	// edge down. It is shorter than a player's timeout, so that the next edge knows when the player arrives.
	silenceTimeout = 4 * ExchangeInterval
	// deficitTimeout is how long a deficit outlasts its last report. By then the viewers of a failed edge are in other reports.
	deficitTimeout = 3 * time.Second
)

// ComputePhases returns the offsets within an ExchangeInterval at which a node sends its report and its digests.
// height is 0 for an edge and 3 for an origin. Between nodes with similar clocks and short links, a load then
// travels up and down the whole tree in one interval instead of six.
func ComputePhases(height int) (reportPhase, digestPhase time.Duration) {
	const hopTime = 40 * time.Millisecond
	return time.Duration(height) * hopTime, time.Duration(6-height) * hopTime
}

// edgeEntry is the newest record of an edge. Its version is 0 until the first one arrives.
type edgeEntry struct {
	record
	// reportedAt is the last time at which a child, or the edge itself, reported the edge healthy or sent a newer record.
	updatedAt, reportedAt time.Time
	// listedAt is the time of the last digest that had a record of the edge.
	listedAt time.Time
}

// isBelow reports whether the edge is in this node's subtree, or was until it fell silent.
func (e *edgeEntry) isBelow(now time.Time) bool { return now.Sub(e.reportedAt) < 2*silenceTimeout }

func (e *edgeEntry) getLoad(now time.Time) Load {
	load := e.load.getUsableLoad()
	load.JoinRoom = expireDeficit(load.JoinRoom, e.updatedAt, now)
	return load
}

// expireDeficit applies deficitTimeout to joinRoom.
func expireDeficit(joinRoom int, updatedAt, now time.Time) int {
	if joinRoom < 0 && now.Sub(updatedAt) > deficitTimeout {
		return 0
	}
	return joinRoom
}

// zoneEntry is what a node knows of one zone.
type zoneEntry struct {
	// edges has the order of zone.edges. It is nil until the node receives a record of the zone.
	edges []edgeEntry
	// hasNewRecords is true if edges has changed since it was last summarized, and hasNewLoads if a load has changed since recordsSentAt.
	hasNewRecords, hasNewLoads  bool
	summary                     *summary
	summarizedAt, recordsSentAt time.Time
}

// Table holds the newest Load of each edge in the zones below a node, and the newest summary of every zone. Nodes merge
// each other's messages in any order, and the higher version wins. An entry that gets no update stays, so routing
// continues while the tiers above are down. A Table is safe for concurrent use. Call SetNetwork first.
type Table struct {
	mu sync.Mutex
	// listed is the argument of SetNetwork. network differs from it only after applyReportedZones.
	listed, network *Network
	// hasChildren is true once a child has reported.
	hasChildren bool
	zones       []zoneEntry // in the order of network.zones
	// The node has run without a pause from resumedAt until checkedAt, the last call of ExpireSilentEdges.
	resumedAt, checkedAt time.Time
	// digestAt is the time of the last MergeDigest.
	digestAt   time.Time
	urlRecords map[EdgeID]urlRecord
	// urlIndex is nil after a change of urlRecords or network.
	urlIndex *urlIndex
	// hasLostAddress holds the arguments of SetAddressLost.
	hasLostAddress map[string]bool
}

// SetNetwork lists the edges of the cluster file. Records of other edges are ignored.
func (t *Table) SetNetwork(network *Network) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.listed = network
	t.replaceNetwork(network)
	t.applyReportedZones()
}

// replaceNetwork keeps the entries of the edges and zones that remain. The caller holds t.mu.
func (t *Table) replaceNetwork(network *Network) {
	previous, previousZones := t.network, t.zones
	t.network, t.zones, t.urlIndex = network, make([]zoneEntry, len(network.zones)), nil
	for zoneIndex, entry := range previousZones {
		if z := network.zonesByName[previous.zones[zoneIndex].name]; z != nil {
			t.zones[z.index].summary, t.zones[z.index].summarizedAt = entry.summary, entry.summarizedAt
		}
		for index, stored := range entry.edges {
			if edge := network.edgesByName[previous.zones[zoneIndex].edges[index].Name]; edge != nil {
				*t.getEntry(edge) = stored
			}
		}
	}
}

// getEntry returns the entry of edge, which it creates if necessary. The caller holds t.mu.
func (t *Table) getEntry(edge *Edge) *edgeEntry {
	entry := &t.zones[edge.zone.index]
	if entry.edges == nil {
		entry.edges = make([]edgeEntry, len(edge.zone.edges))
	}
	return &entry.edges[edge.index]
}

// setRecord replaces the record of edge. The caller holds t.mu.
func (t *Table) setRecord(edge *Edge, newer record, now time.Time) {
	entry, z := t.getEntry(edge), &t.zones[edge.zone.index]
	z.hasNewRecords, z.hasNewLoads = true, z.hasNewLoads || entry.load != newer.load
	entry.record, entry.updatedAt = newer, now
}

// SetOwnLoad records the load of this node, the edge called name. The version advances by the elapsed time from
// the highest one that any node has used for the edge, so a restart with a clock that is behind corrects itself.
func (t *Table) SetOwnLoad(name string, load Load, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if edge := t.network.edgesByName[name]; edge != nil {
		entry, version := t.getEntry(edge), uint64(now.UnixMilli())
		if entry.reportedAt = now; entry.version > 0 {
			version = max(version, entry.version+uint64(max(now.Sub(entry.updatedAt).Milliseconds(), 1)))
		}
		if edge.IsDisabled { // Edges with an older cluster file do not know that.
			load = Load{Viewers: load.Viewers, IsHealthy: load.IsHealthy}
		}
		load.IsHealthy = load.IsHealthy && !t.hasLostAddress[name]
		t.setRecord(edge, record{version, load}, now)
		t.setOwnURL(edge, now)
	}
}

// MergeReport applies the records of a child, and reports whether they changed the health of an edge.
func (t *Table) MergeReport(message []byte, now time.Time) bool {
	return t.mergeRecords(message, true, now)
}

// MergeDigest applies the records of a parent, and reports whether they changed the health of an edge.
func (t *Table) MergeDigest(message []byte, now time.Time) bool {
	return t.mergeRecords(message, false, now)
}

func (t *Table) mergeRecords(message []byte, isFromChild bool, now time.Time) (hasChangedHealth bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !isFromChild {
		t.digestAt = now
	} else if !t.hasChildren {
		t.hasChildren = true
		t.applyReportedZones()
	}
	var digestZone *zone
	for ; len(message) >= recordSize; message = message[recordSize:] {
		id, received := decodeRecord(message)
		edge := t.network.edgesByID[id]
		if edge == nil {
			continue
		}
		entry := t.getEntry(edge)
		if isFromChild && (received.version > entry.version || received.load.IsHealthy) {
			entry.reportedAt = now
		} else if !isFromChild {
			entry.listedAt, digestZone = now, edge.zone
		}
		if received.version > entry.version {
			hasChangedHealth = hasChangedHealth || received.load.IsHealthy != entry.load.IsHealthy
			t.setRecord(edge, received, now)
		}
	}
	return digestZone != nil && t.expireOmittedEdges(digestZone, now) || hasChangedHealth
}

// expireOmittedEdges declares the edges of z down that the parents' digests no longer list, because their cluster file
// lacks them. It reports whether there were any. The caller holds t.mu.
func (t *Table) expireOmittedEdges(z *zone, now time.Time) (hasChangedHealth bool) {
	for _, edge := range z.edges {
		if entry := t.getEntry(edge); entry.load.IsHealthy && min(now.Sub(entry.listedAt), now.Sub(entry.updatedAt)) > silenceTimeout+ExchangeInterval {
			t.markDown(edge, now)
			hasChangedHealth = true
		}
	}
	return hasChangedHealth
}

// MergeSummary applies a parent's summary of the zone called zoneName, and reports whether it changed the number of healthy edges.
func (t *Table) MergeSummary(zoneName string, message []byte, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	z, received := t.network.zonesByName[zoneName], decodeSummary(message)
	return z != nil && received != nil && t.zones[z.index].mergeSummary(received, now)
}

func (e *zoneEntry) mergeSummary(offered *summary, now time.Time) (hasChangedHealth bool) {
	if e.summary == nil || offered.version > e.summary.version {
		hasChangedHealth = e.summary == nil || e.summary.healthyCount != offered.healthyCount
		e.summary, e.summarizedAt = offered, now
	} else if now.Sub(e.summarizedAt) > silenceTimeout {
		// The sender lacks the record of an edge that is gone. Its next summary wins, which shows that it still gets reports.
		lowered := *e.summary
		lowered.version, e.summary = offered.version, &lowered
	}
	return hasChangedHealth
}

// refreshSummary summarizes z if the node has new records of it. The caller holds t.mu.
func (t *Table) refreshSummary(z *zone, now time.Time) *zoneEntry {
	entry := &t.zones[z.index]
	if entry.hasNewRecords {
		loads, version := make([]Load, len(entry.edges)), uint64(0)
		for index := range entry.edges {
			loads[index], version = entry.edges[index].getLoad(now), version+entry.edges[index].version
		}
		entry.hasNewRecords = false
		entry.mergeSummary(t.listUnlistedAsDown(z, summarizeZone(z, loads, version)), now)
	}
	return entry
}

// ExpireSilentEdges declares the edges below this node down that have sent nothing new for silenceTimeout.
// Call it at least every ExchangeInterval.
func (t *Table) ExpireSilentEdges(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.checkedAt) > silenceTimeout/2 {
		t.resumedAt = now // Reports from the time of this node's own pause are still in its sockets.
	}
	if t.checkedAt = now; now.Sub(t.resumedAt) < ExchangeInterval {
		return
	}
	t.visitEdgesBelow(now, func(edge *Edge, entry *edgeEntry) {
		// Reports arrive just after a tick, so without the margin the timeout would last one more interval.
		if entry.load.IsHealthy && now.Sub(entry.updatedAt) > silenceTimeout-ExchangeInterval/2 {
			t.markDown(edge, now)
		}
	})
}

// ExpireEdge declares the edge called name down without waiting for its silence, because it has closed its
// connection to this node, its parent. It reports whether the edge counted as healthy.
func (t *Table) ExpireEdge(name string, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	edge := t.network.edgesByName[name]
	if edge == nil || !t.getEntry(edge).load.IsHealthy || now.Sub(t.getEntry(edge).reportedAt) > silenceTimeout/2 {
		return false
	}
	t.markDown(edge, now)
	return true
}

// markDown chooses a version above a last report that took another path, and below those of an edge that still runs.
func (t *Table) markDown(edge *Edge, now time.Time) {
	down := t.getEntry(edge).record
	down.version, down.load.IsHealthy = down.version+uint64((silenceTimeout/2).Milliseconds()), false
	t.setRecord(edge, down, now)
}

// visitEdgesBelow calls visit zone by zone. The caller holds t.mu.
func (t *Table) visitEdgesBelow(now time.Time, visit func(*Edge, *edgeEntry)) {
	for _, z := range t.network.zones {
		for index := range t.zones[z.index].edges {
			if entry := &t.zones[z.index].edges[index]; entry.isBelow(now) {
				visit(z.edges[index], entry)
			}
		}
	}
}

// BuildReport returns the message for the parents, which holds the records of this node's subtree, and the zones of
// those edges. The node needs the Digest.Records of only those zones.
func (t *Table) BuildReport(now time.Time) (message []byte, zoneNames []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.visitEdgesBelow(now, func(edge *Edge, entry *edgeEntry) {
		if message = entry.appendTo(message, edge.ID); len(zoneNames) == 0 || zoneNames[len(zoneNames)-1] != edge.Zone {
			zoneNames = append(zoneNames, edge.Zone)
		}
	})
	return message, zoneNames
}

// Digest is all that a node knows of one zone, so a child that has just started needs only one.
type Digest struct {
	Zone string
	// Summary is for MergeSummary on every child. Records is for MergeDigest on those that have edges of Zone below them.
	// It is nil if the previous value is still current.
	Summary, Records []byte
}

// BuildDigests returns the messages for the children.
func (t *Table) BuildDigests(now time.Time) (digests []Digest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, z := range t.network.zones {
		if entry := t.refreshSummary(z, now); entry.summary != nil {
			digest := Digest{Zone: z.name, Summary: entry.summary.encode()}
			if entry.hasNewLoads || now.Sub(entry.recordsSentAt) > silenceTimeout-ExchangeInterval/2 {
				entry.hasNewLoads, entry.recordsSentAt = false, now
				for index := range entry.edges {
					digest.Records = entry.edges[index].appendTo(digest.Records, z.edges[index].ID)
				}
			}
			digests = append(digests, digest)
		}
	}
	return digests
}
