package routing

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// Nodes may run different versions of the cluster file. Each edge therefore reports the URL at which it runs, and every
// node forwards that, also for an edge that its own file lacks. The messages change only when an edge starts or changes its URL,
// or with SetOwnReserve.

const (
	// A urlRecord on the wire is the edge's ID (4 bytes), the version (8), the zone (2), the URL's length (2),
	// the three resources of the reserve (float32), the length of the zone's name (2), the URL and that name.
	urlRecordHeaderSize = 30
	// maxUnlistedCount bounds the records of edges that the cluster file lacks. The newest are kept.
	maxUnlistedCount = 1024
)

// urlRecord is an edge's report of its URL and its reserve. The higher version wins.
type urlRecord struct {
	version       uint64
	zone          ZoneID
	url, zoneName string
	// reserve is zero unless the edge reports it.
	reserve admission.Resources
}

func (r urlRecord) appendTo(message []byte, id EdgeID) []byte {
	message = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(message, uint32(id)), r.version)
	message = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(message, uint16(r.zone)), uint16(len(r.url)))
	for _, amount := range []float64{r.reserve.ViewerCount, r.reserve.ByteRate, r.reserve.WorkRate} {
		message = binary.BigEndian.AppendUint32(message, math.Float32bits(float32(amount)))
	}
	return append(append(binary.BigEndian.AppendUint16(message, uint16(len(r.zoneName))), r.url...), r.zoneName...)
}

// urlIndex is derived from a Table's urlRecords and its Network. It is immutable.
type urlIndex struct {
	// isAtOtherURL is true for the edges that run at another URL, or in another zone, than that in the Network. The summary
	// of the Network's zone may not describe such an edge.
	isAtOtherURL map[EdgeID]bool
	// unlistedIDs are those of the edges that the Network lacks.
	unlistedIDs []EdgeID
	// unlistedByZone holds, by the zone that they report, the edges that the Network lacks in that zone.
	unlistedByZone map[ZoneID][]EdgeID
	digests        map[ZoneID][]byte
}

// getURLIndex builds the index if a record or the Network has changed. The caller holds t.mu.
func (t *Table) getURLIndex() *urlIndex {
	if t.urlIndex != nil {
		return t.urlIndex
	}
	index := &urlIndex{isAtOtherURL: map[EdgeID]bool{}, unlistedByZone: map[ZoneID][]EdgeID{}, digests: map[ZoneID][]byte{}}
	compareNewestFirst := func(a, b EdgeID) int {
		return cmp.Or(cmp.Compare(t.urlRecords[b].version, t.urlRecords[a].version), cmp.Compare(a, b))
	}
	for _, id := range slices.SortedFunc(maps.Keys(t.urlRecords), compareNewestFirst) {
		record, edge := t.urlRecords[id], t.network.edgesByID[id]
		switch {
		case edge == nil && len(index.unlistedIDs) == maxUnlistedCount:
			delete(t.urlRecords, id)
			continue
		case edge == nil:
			index.unlistedIDs = append(index.unlistedIDs, id)
		case edge.URL != record.url || edge.ZoneID != record.zone:
			index.isAtOtherURL[id] = true
		}
		if edge == nil || edge.ZoneID != record.zone {
			index.unlistedByZone[record.zone] = append(index.unlistedByZone[record.zone], id)
		}
		index.digests[record.zone] = record.appendTo(index.digests[record.zone], id)
	}
	t.urlIndex = index
	return index
}

// setURLRecord keeps the newer of record and the stored one. The caller holds t.mu.
func (t *Table) setURLRecord(id EdgeID, record urlRecord) {
	if t.urlRecords == nil {
		t.urlRecords = map[EdgeID]urlRecord{}
	}
	if record.version > t.urlRecords[id].version {
		t.urlRecords[id], t.urlIndex = record, nil
	}
}

// setOwnURL supersedes any record of self that has another URL, whatever the clock of its author. The caller holds t.mu.
func (t *Table) setOwnURL(self *Edge, now time.Time) {
	if stored := t.urlRecords[self.ID]; stored.url != self.URL || stored.zone != self.ZoneID {
		t.setURLRecord(self.ID, urlRecord{max(uint64(now.UnixMilli()), stored.version+1), self.ZoneID, self.URL, self.Zone, stored.reserve})
	}
}

// listRunningURLs returns the URL of each edge that reports itself healthy at another URL than that in the cluster file. The caller holds t.mu.
func (t *Table) listRunningURLs(now time.Time) map[EdgeID]string {
	urls := map[EdgeID]string{}
	for id := range t.getURLIndex().isAtOtherURL {
		edge, url := t.network.edgesByID[id], t.urlRecords[id].url
		if summary := t.refreshSummary(edge.zone, now).summary; url != edge.URL && summary != nil && summary.getLoad(id).IsHealthy {
			urls[id] = url
		}
	}
	return urls
}

// describeEdge returns edge with the URL at which it runs.
func (s *snapshot) describeEdge(edge *Edge) Edge {
	described := *edge
	described.URL = cmp.Or(s.runningURLs[edge.ID], edge.URL)
	return described
}

// listUnlistedAsDown adds the edges that report the zone z, and that the cluster file lacks there, to the exceptions of s. An edge whose file lists them
// would otherwise give them the default status. The caller holds t.mu.
func (t *Table) listUnlistedAsDown(z *zone, s *summary) *summary {
	for _, id := range t.getURLIndex().unlistedByZone[z.edges[0].ZoneID] {
		if len(s.exceptions) < 2*maxExceptionCount {
			s.exceptions = append(s.exceptions, exception{id: id})
		}
	}
	s.sortExceptions()
	return s
}

// MergeURLs applies a message of BuildURLReport or BuildURLDigests.
func (t *Table) MergeURLs(message []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(message) >= urlRecordHeaderSize {
		urlEnd := urlRecordHeaderSize + int(binary.BigEndian.Uint16(message[14:]))
		size := urlEnd + int(binary.BigEndian.Uint16(message[28:]))
		if size > len(message) {
			break
		}
		readAmount := func(offset int) float64 {
			return float64(math.Float32frombits(binary.BigEndian.Uint32(message[offset:])))
		}
		record := urlRecord{
			version: binary.BigEndian.Uint64(message[4:]), zone: ZoneID(binary.BigEndian.Uint16(message[12:])),
			url: string(message[urlRecordHeaderSize:urlEnd]), zoneName: string(message[urlEnd:size]),
			reserve: admission.Resources{ViewerCount: readAmount(16), ByteRate: readAmount(20), WorkRate: readAmount(24)},
		}
		t.setURLRecord(EdgeID(binary.BigEndian.Uint32(message)), record)
		message = message[size:]
	}
	if t.urlIndex == nil {
		t.applyReportedZones()
	}
}

// applyReportedZones makes a parent summarize each edge in the zone that it reports, so that edges with one cluster file
// see each other whichever file the upper tiers have. The caller holds t.mu.
func (t *Table) applyReportedZones() {
	findZone := func(edge *Edge) string {
		if record, exists := t.urlRecords[edge.ID]; exists {
			return record.zoneName
		}
		return edge.Zone
	}
	hasChanged := false
	for id, edge := range t.listed.edgesByID {
		hasChanged = hasChanged || t.hasChildren && findZone(edge) != t.network.edgesByID[id].Zone
	}
	if hasChanged {
		var edges []Edge
		for _, edge := range t.listed.edgesByID {
			moved := *edge
			moved.Zone = findZone(edge)
			edges = append(edges, moved)
		}
		t.replaceNetwork(NewNetwork(edges))
	}
}

// BuildURLReport returns the message for the parents. It holds the edges below this node, and those that the cluster
// file lacks, of which a parent that has restarted would not learn otherwise.
func (t *Table) BuildURLReport(now time.Time) (message []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range t.getURLIndex().unlistedIDs {
		message = t.urlRecords[id].appendTo(message, id)
	}
	t.visitEdgesBelow(now, func(edge *Edge, _ *edgeEntry) { message = t.urlRecords[edge.ID].appendTo(message, edge.ID) })
	return message
}

// BuildURLDigests returns the messages for the children, one for each zone. The caller must not modify them.
func (t *Table) BuildURLDigests() map[ZoneID][]byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.getURLIndex().digests
}
