package routing

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// ExchangeInterval is the time between a node's messages to its parents, and to its children.
	ExchangeInterval = 250 * time.Millisecond
	// silenceTimeout is how long a node waits for a new report of an edge below it before it declares the
	// edge down. It is shorter than a player's timeout, so that the next edge knows when the player arrives.
	silenceTimeout = 4 * ExchangeInterval
	// maxDigestRecords bounds a message to the children, whatever the number of edges.
	maxDigestRecords = 160
	// A digest has only minDigestRecords while the loads that have changed by minRelativeError fill at most half of that.
	minRelativeError, minDigestRecords = 0.02, 16
	// A JoinRate up to maxChurnRate varies at random in a steady audience, so it does not count as a change.
	maxChurnRate = 5
	// fullDigestCount digests of the maximum size follow a change of health, so that an edge that has started learns every load.
	fullDigestCount = 6
	// While no load changes, only one digest in idleDigestPeriod is sent, with twice minDigestRecords.
	idleDigestPeriod = 4

	// A record on the wire is the ID (4 bytes), the version and the health bit (6), JoinRoom (3), SessionRoom (3),
	// JoinRate (2) and JoinLimit (2).
	recordSize = 20
	maxRoom    = 1<<23 - 1
)

// ComputePhases returns the offsets within an ExchangeInterval at which a node sends its report and its digest.
// height is 0 for an edge and 3 for an origin. Between nodes with similar clocks and short links, a load then
// travels up and down the whole tree in one interval instead of six.
func ComputePhases(height int) (reportPhase, digestPhase time.Duration) {
	const hopTime = 40 * time.Millisecond
	return time.Duration(height) * hopTime, time.Duration(6-height) * hopTime
}

// record is one version of an edge's Load.
type record struct {
	id EdgeID
	// version is in milliseconds on the edge's own clock. It is compared only with versions of the same edge.
	version uint64
	load    Load
}

func (r record) appendTo(message []byte) []byte {
	encodeRoom := func(room int) uint64 { return uint64(min(max(room, -maxRoom), maxRoom) + maxRoom) }
	state := r.version << 1
	if r.load.IsHealthy {
		state |= 1
	}
	message = binary.BigEndian.AppendUint32(message, uint32(r.id))
	message = binary.BigEndian.AppendUint32(message, uint32(state>>16))
	message = binary.BigEndian.AppendUint64(message, state<<48|encodeRoom(r.load.JoinRoom)<<24|encodeRoom(r.load.SessionRoom))
	message = binary.BigEndian.AppendUint16(message, uint16(min(r.load.JoinRate, math.MaxUint16)))
	return binary.BigEndian.AppendUint16(message, uint16(min(r.load.JoinLimit, math.MaxUint16)))
}

func decodeRecord(encoded []byte) record {
	decodeRoom := func(bits uint64) int { return int(bits&(1<<24-1)) - maxRoom }
	tail := binary.BigEndian.Uint64(encoded[8:])
	state := uint64(binary.BigEndian.Uint32(encoded[4:]))<<16 | tail>>48
	return record{
		id: EdgeID(binary.BigEndian.Uint32(encoded)), version: state >> 1,
		load: Load{
			JoinRoom: decodeRoom(tail >> 24), SessionRoom: decodeRoom(tail), IsHealthy: state&1 != 0,
			JoinRate: int(binary.BigEndian.Uint16(encoded[16:])), JoinLimit: int(binary.BigEndian.Uint16(encoded[18:])),
		},
	}
}

// tableEntry is the newest record of an edge. Its version is 0 until the first one arrives.
type tableEntry struct {
	record
	updatedAt time.Time
	// reportedAt is the last time at which a child, or the edge itself, reported the edge healthy or sent a newer record.
	reportedAt time.Time
	// publishedLoad is the load that the children know, and skipCount the number of digests that have omitted the entry since.
	publishedLoad Load
	skipCount     int
}

// computePriority ranks the entry for the next digest: by the error of what the children know, and by age.
// rotationLength is the number of digests that hold all entries.
func (e *tableEntry) computePriority(rotationLength float64) float64 {
	if e.load.IsHealthy != e.publishedLoad.IsHealthy {
		return math.Inf(1)
	}
	return 2*e.measureRoomError() + float64(e.skipCount)/rotationLength
}

func measureRelativeError(lastValue, actual int) float64 {
	return math.Abs(float64(lastValue-actual)) / (math.Abs(float64(lastValue)) + math.Abs(float64(actual)) + 1)
}

func (e *tableEntry) measureRoomError() float64 {
	return max(measureRelativeError(e.publishedLoad.JoinRoom, e.load.JoinRoom), measureRelativeError(e.publishedLoad.SessionRoom, e.load.SessionRoom))
}

func (e *tableEntry) measureRateError() float64 {
	return measureRelativeError(max(e.publishedLoad.JoinRate, maxChurnRate), max(e.load.JoinRate, maxChurnRate))
}

// Table holds the newest Load of every edge. Nodes merge each other's messages in any order, and the higher
// version wins. An entry that gets no update stays, so routing continues while the tiers above are down.
// A Table is safe for concurrent use.
type Table struct {
	mu      sync.Mutex
	entries []*tableEntry
	byID    map[EdgeID]*tableEntry
	// remainingFullDigests counts down from fullDigestCount.
	remainingFullDigests int
	// The node has run without a pause from resumedAt until checkedAt, the last call of ExpireSilentEdges.
	resumedAt, checkedAt time.Time
	idleDigestCount      int
}

// SetEdges lists the edges of the cluster file. Records of other edges are ignored.
func (t *Table) SetEdges(edges []Edge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	previous := t.byID
	t.entries, t.byID = nil, make(map[EdgeID]*tableEntry, len(edges))
	for _, edge := range edges {
		id := ComputeEdgeID(edge.Name)
		t.byID[id] = cmp.Or(previous[id], &tableEntry{record: record{id: id}})
		t.entries = append(t.entries, t.byID[id])
	}
}

// SetOwnLoad records the load of this node, the edge called id. The version advances by the elapsed time from
// the highest one that any node has used for the edge, so a restart with a clock that is behind corrects itself.
func (t *Table) SetOwnLoad(id EdgeID, load Load, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	entry := t.byID[id]
	if entry == nil {
		return
	}
	if entry.version > 0 {
		entry.version += uint64(max(now.Sub(entry.updatedAt).Milliseconds(), 1))
	}
	entry.version = max(entry.version, uint64(now.UnixMilli()))
	entry.load, entry.updatedAt, entry.reportedAt = load, now, now
}

// MergeReport applies a child's message, and reports whether it changed the health of an edge.
func (t *Table) MergeReport(message []byte, now time.Time) bool { return t.merge(message, true, now) }

// MergeDigest applies a parent's message, and reports whether it changed the health of an edge.
func (t *Table) MergeDigest(message []byte, now time.Time) bool { return t.merge(message, false, now) }

func (t *Table) merge(message []byte, isFromChild bool, now time.Time) (hasChangedHealth bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; len(message) >= recordSize; message = message[recordSize:] {
		received := decodeRecord(message)
		entry := t.byID[received.id]
		if entry == nil {
			continue
		}
		isNewer := received.version > entry.version
		if isFromChild && (isNewer || received.load.IsHealthy) {
			entry.reportedAt = now
		}
		if isNewer {
			hasChangedHealth = hasChangedHealth || received.load.IsHealthy != entry.load.IsHealthy
			entry.record, entry.updatedAt = received, now
		} else if isFromChild && entry.load.IsHealthy && !received.load.IsHealthy {
			entry.publishedLoad = received.load // The child has lost its path to the edge. The next digest corrects it.
		}
	}
	return hasChangedHealth
}

// isBelow reports whether the edge is in this node's subtree, or was until it fell silent.
func (e *tableEntry) isBelow(now time.Time) bool { return now.Sub(e.reportedAt) < 2*silenceTimeout }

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
	for _, entry := range t.entries {
		// Reports arrive just after a tick, so without the margin the timeout would last one more interval.
		if entry.load.IsHealthy && entry.isBelow(now) && now.Sub(entry.updatedAt) > silenceTimeout-ExchangeInterval/2 {
			entry.markDown(now)
		}
	}
}

// ExpireEdge declares the edge called id down without waiting for its silence, because it has closed its
// connection to this node, its parent. It reports whether the edge counted as healthy.
func (t *Table) ExpireEdge(id EdgeID, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	entry := t.byID[id]
	if entry == nil || !entry.load.IsHealthy || now.Sub(entry.reportedAt) > silenceTimeout/2 {
		return false
	}
	entry.markDown(now)
	return true
}

// markDown chooses a version above a last report that took another path, and below those of an edge that still runs.
func (e *tableEntry) markDown(now time.Time) {
	e.version += uint64((silenceTimeout / 2).Milliseconds())
	e.load.IsHealthy, e.updatedAt = false, now
}

// BuildReport returns the message for the parents: the records of this node's subtree.
func (t *Table) BuildReport(now time.Time) (message []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, entry := range t.entries {
		if entry.isBelow(now) {
			message = entry.appendTo(message)
		}
	}
	return message
}

// BuildDigest returns the next message for the children: the records with the highest priority. It returns nil if
// none is needed.
func (t *Table) BuildDigest() (message []byte) {
	type candidate struct {
		*tableEntry
		priority float64
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	recordCount, changedCount := minDigestRecords, 0
	candidates := make([]candidate, 0, len(t.entries))
	for _, entry := range t.entries {
		if entry.skipCount++; entry.version > 0 {
			candidates = append(candidates, candidate{entry, entry.computePriority(float64(len(t.entries)) / maxDigestRecords)})
		}
		if entry.load.IsHealthy != entry.publishedLoad.IsHealthy {
			t.remainingFullDigests = fullDigestCount
		} else if max(entry.measureRoomError(), entry.measureRateError()) >= minRelativeError {
			changedCount++
		}
	}
	if t.remainingFullDigests > 0 {
		t.remainingFullDigests, recordCount = t.remainingFullDigests-1, maxDigestRecords
	} else if changedCount > minDigestRecords/2 {
		recordCount = maxDigestRecords
	} else if changedCount == 0 {
		if t.idleDigestCount++; t.idleDigestCount%idleDigestPeriod != 0 {
			return nil
		}
		recordCount *= 2
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.priority, a.priority) })
	for _, entry := range candidates[:min(len(candidates), recordCount)] {
		message, entry.publishedLoad, entry.skipCount = entry.appendTo(message), entry.load, 0
	}
	return message
}
