package loadtable

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Every edge of a zone with up to MaxSampleSize edges knows all of their loads. In a larger one it knows minSampleSize.
	MaxSampleSize, minSampleSize = 32, 16
	// A summary lists up to maxExceptionCount edges of a zone, of which an edge receives at least minExceptionCount.
	maxExceptionCount, minExceptionCount = 128, 8
	exceptionSize                        = 5
)

// exception is an edge whose status differs from its zone's default.
type exception struct {
	id     EdgeID
	status status
}

func compareExceptionIDs(a, b exception) int { return cmp.Compare(a.id, b.id) }

// idRange holds length IDs from first on, and wraps around.
type idRange struct{ first, length EdgeID }

func (r idRange) contains(id EdgeID) bool { return id-r.first < r.length }

// truncateExceptions returns count consecutive elements of exceptions, and the range of the others. The status
// of every edge outside that range stays exact.
func truncateExceptions(exceptions []exception, count int, offset uint64) (kept []exception, omitted idRange) {
	if len(exceptions) <= count {
		return exceptions, idRange{}
	}
	start := offset % uint64(len(exceptions))
	rotated := slices.Concat(exceptions[start:], exceptions[:start])
	first, last := rotated[count].id, rotated[len(rotated)-1].id
	return rotated[:count], idRange{first, last - first + 1}
}

// zoneFigures is what one node tells another about a zone. Its slices are immutable.
type zoneFigures struct {
	hasTotals bool
	totals    Totals
	// isLive is true while the zone's reports reach the sender.
	isLive bool
	// defaultStatus applies to each healthy member that is not in exceptions, which are sorted by ID.
	defaultStatus status
	exceptions    []exception
	// omitted covers the exceptions that did not fit in an edge's digest.
	omitted idRange
	records []Record
}

// getStatus returns the status that f implies for the edge with id.
func (f *zoneFigures) getStatus(id EdgeID) status {
	if index, exists := slices.BinarySearchFunc(f.exceptions, exception{id: id}, compareExceptionIDs); exists {
		return f.exceptions[index].status
	}
	if f.omitted.contains(id) {
		return f.defaultStatus.removeRoom()
	}
	return f.defaultStatus
}

// zoneState is what a node knows of a zone after an Update. It is immutable.
type zoneState struct {
	// zoneFigures has the records from below and from the parent, sorted by ID.
	zoneFigures
	key    zoneKey
	liveAt time.Time
	// isComplete is true if records has every healthy member.
	isComplete bool
	// belowRecords is the part of records that came from below, and ownedTotals sums the edges whose parents lead to this node.
	belowRecords []Record
	ownedTotals  Totals
}

// keepNewestRecords sorts records by ID, and keeps the highest version of each.
func keepNewestRecords(records []Record) []Record {
	slices.SortFunc(records, func(a, b Record) int { return cmp.Or(compareRecordIDs(a, b), cmp.Compare(b.version, a.version)) })
	return slices.CompactFunc(records, func(a, b Record) bool { return a.ID == b.ID })
}

// reconcileRecords makes records agree with members, which decide on health. Of an edge that is down, only a deficit remains.
func reconcileRecords(records []Record, zone zoneKey, members *memberSet) []Record {
	kept := records[:0]
	for _, record := range records {
		switch found := members.find(record.ID); {
		case !found.exists() && record.JoinRoom >= 0:
		case !found.isHealthy:
			record.Load = record.getDeficit()
			kept = append(kept, record)
		case record.IsHealthy && found.getZone() == zone:
			kept = append(kept, record)
		}
	}
	return kept
}

func sumRecords(records []Record, members *memberSet) (totals Totals) {
	for _, record := range records {
		if !record.IsHealthy || members.find(record.ID).isCounted() {
			totals.AddLoad(record.Load)
		}
	}
	return totals
}

// summarize sets the totals and the exceptions of z, which has healthyCount members, from the best source. The
// records are exact. The children's sums count an edge twice or never while it changes its parent, which scaling corrects.
func (z *zoneState) summarize(inherited zoneFigures, healthyCount int, members *memberSet) {
	totals := sumRecords(z.records, members)
	z.isComplete = totals.HealthyCount == healthyCount && len(z.records) > 0
	// Without live totals, a sample from below is better than old figures.
	if isSampled := len(z.belowRecords) >= minSampleSize; !z.isComplete && inherited.hasTotals && (inherited.isLive || !isSampled) {
		z.totals, z.defaultStatus, z.exceptions = inherited.totals, inherited.defaultStatus, inherited.exceptions
		z.omitted = inherited.omitted
		z.totals = z.totals.scale(min(healthyCount, z.totals.HealthyCount)) // An edge that has just started has an unknown load.
		return
	}
	if !z.isComplete && z.ownedTotals.HealthyCount > totals.HealthyCount {
		totals = z.ownedTotals
	}
	z.totals, z.defaultStatus = totals.scale(healthyCount), totals.chooseDefaultStatus()
	selected := selectExceptions(z.records, z.defaultStatus)
	if len(selected) == maxExceptionCount { // Edges that differ in different flags may have filled the list together.
		z.defaultStatus = z.defaultStatus.removeRoom()
		selected = selectExceptions(z.records, z.defaultStatus)
	}
	for _, record := range selected {
		z.exceptions = append(z.exceptions, exception{record.ID, record.getStatus()})
	}
	slices.SortFunc(z.exceptions, compareExceptionIDs)
}

// selectExceptions returns the healthy edges whose status is not defaultStatus. Of too many, it keeps those with the most room.
func selectExceptions(records []Record, defaultStatus status) (selected []Record) {
	for _, record := range records {
		if record.IsHealthy && record.getStatus() != defaultStatus {
			selected = append(selected, record)
		}
	}
	if len(selected) > maxExceptionCount {
		slices.SortStableFunc(selected, func(a, b Record) int {
			return cmp.Or(cmp.Compare(max(b.JoinRoom, 0), max(a.JoinRoom, 0)), cmp.Compare(b.SessionRoom, a.SessionRoom))
		})
	}
	return selected[:min(len(selected), maxExceptionCount)]
}

// selectWindow returns count consecutive elements of a ring, from a start that offset determines.
func selectWindow[Element any](ring []Element, count int, offset uint64) []Element {
	if len(ring) <= count {
		return ring
	}
	start := int(offset % uint64(len(ring)))
	return slices.Concat(ring[start:min(start+count, len(ring))], ring[:max(start+count-len(ring), 0)])
}

// selectReportedRecords returns the records for a parent. Those of a small zone give the origins exact totals. Of a larger one it
// returns the exceptions, and a few records for the parent's other children.
func (z *zoneState) selectReportedRecords(offset uint64) []Record {
	if max(z.totals.HealthyCount, len(z.belowRecords)) <= MaxSampleSize+maxExceptionCount {
		return z.belowRecords
	}
	return keepNewestRecords(slices.Concat(selectWindow(z.belowRecords, minSampleSize/2, offset), selectExceptions(z.belowRecords, z.defaultStatus)))
}

// selectSample returns the records for a child: all of a small zone, and otherwise size of them. It prefers those from
// below, which are newer. They include the edges that have this node as their fallback, so the samples of a zone overlap.
func (z *zoneState) selectSample(size int, offset uint64) []Record {
	if z.isComplete && len(z.records) <= MaxSampleSize {
		return z.records
	}
	candidates := listHealthyRecords(z.belowRecords)
	if len(candidates) <= size {
		candidates = listHealthyRecords(z.records)
	}
	return selectWindow(candidates, size, offset)
}

func listHealthyRecords(records []Record) []Record {
	isDown := func(record Record) bool { return !record.IsHealthy }
	if !slices.ContainsFunc(records, isDown) {
		return records
	}
	return slices.DeleteFunc(slices.Clone(records), isDown)
}
