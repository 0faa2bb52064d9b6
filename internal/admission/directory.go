package admission

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// minBackupCount is the number of backups below which edges of unknown health are used too.
	minBackupCount = 8
	// absenceRetention is how long an edge that left the siblings' list is not used as a backup.
	absenceRetention = 10 * time.Minute
	// reportDelay is the longest time until a sibling's report includes a viewer that was sent to it.
	reportDelay = time.Second
)

// EdgeID is a node's name in a session token. Zero is no node.
type EdgeID uint32

// ComputeEdgeID returns the ID of the node called name.
func ComputeEdgeID(name string) EdgeID { return max(EdgeID(xxhash.Sum64String(name)), 1) }

// Edge is a node that viewers can be sent to.
type Edge struct {
	Name string
	// URL is the public base URL, without a trailing slash.
	URL string
	// Host identifies the machine. It is not empty.
	Host string
	// Distance is 0 for the edges in the nearest zone that has any, and grows with each farther zone.
	Distance int
}

// EdgeLoad is an edge's report of itself.
type EdgeLoad struct {
	Name              string
	Viewers, Headroom int
	IsHealthy         bool
}

// edgeState is what a Directory knows about one edge.
type edgeState struct {
	Edge
	load       EdgeLoad
	isReported bool
	reportedAt time.Time
	// expectedViewers holds two overlapping estimates: a report, plus the joins sent to the edge since.
	expectedViewers [2]int
}

func (s *edgeState) isHealthy() bool { return s.isReported && s.load.IsHealthy }

// backupSet is an immutable choice of backups.
type backupSet struct {
	edges []Edge
	// isLastResort is true if every other edge was last seen down. The reports may be what has failed.
	isLastResort bool
}

// Directory chooses edges for joins and backups from the cluster file and the siblings' reports.
// It is safe for concurrent use.
type Directory struct {
	backups     atomic.Pointer[backupSet]
	backupIndex atomic.Uint32

	mu          sync.Mutex
	self        *edgeState
	others      []*edgeState // in the order of preference as backups of unknown health
	byID        map[EdgeID]*edgeState
	siblings    []EdgeLoad
	estimatedAt time.Time
}

// SetEdges names this node and the other edges. It must be called before any other method.
func (d *Directory) SetEdges(self Edge, others []Edge, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	previous := d.byID
	d.byID, d.others = map[EdgeID]*edgeState{}, nil
	register := func(edge Edge) *edgeState {
		state := cmp.Or(previous[ComputeEdgeID(edge.Name)], &edgeState{})
		state.Edge, d.byID[ComputeEdgeID(edge.Name)] = edge, state
		return state
	}
	d.self = register(self)
	ranks := map[*edgeState]uint64{}
	for _, edge := range others {
		state := register(edge)
		d.others = append(d.others, state)
		ranks[state] = xxhash.Sum64String(self.Name + "/" + edge.Name)
	}
	slices.SortFunc(d.others, func(a, b *edgeState) int {
		return cmp.Or(cmp.Compare(a.Distance, b.Distance), cmp.Compare(ranks[a], ranks[b]))
	})
	d.selectBackups(now)
}

// Update replaces the siblings' reports. It keeps the slice, and reports whether an edge ceased to be healthy.
func (d *Directory) Update(siblings []EdgeLoad, now time.Time) (hasLostEdge bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.Equal(siblings, d.siblings) && now.Sub(d.estimatedAt) < reportDelay {
		return false
	}
	d.siblings = siblings
	var wereHealthy []*edgeState
	for _, state := range d.others {
		if state.isHealthy() {
			wereHealthy = append(wereHealthy, state)
		}
		state.isReported = false
	}
	for _, load := range siblings {
		if state := d.byID[ComputeEdgeID(load.Name)]; state != nil && state != d.self {
			state.load, state.isReported, state.reportedAt = load, true, now
		}
	}
	if now.Sub(d.estimatedAt) >= reportDelay {
		d.estimatedAt = now
		for _, state := range d.others {
			state.expectedViewers = [2]int{state.expectedViewers[1], state.load.Viewers}
		}
		d.self.expectedViewers = [2]int{d.self.expectedViewers[1], 0}
	}
	d.selectBackups(now)
	return slices.ContainsFunc(wereHealthy, func(state *edgeState) bool { return !state.isHealthy() })
}

// selectBackups uses the nearest zone that has a usable edge, and in it other machines if there are
// any. The caller holds d.mu.
func (d *Directory) selectBackups(now time.Time) {
	var backups []Edge
	for start, end := 0, 0; start < len(d.others) && len(backups) == 0; start = end {
		for end < len(d.others) && d.others[end].Distance == d.others[start].Distance {
			end++
		}
		if backups = listUsableEdges(d.others[start:end], d.self.Host, now); len(backups) == 0 {
			backups = listUsableEdges(d.others[start:end], "", now)
		}
	}
	isLastResort := len(backups) == 0
	for index := 0; isLastResort && index < min(len(d.others), minBackupCount); index++ {
		backups = append(backups, d.others[index].Edge)
	}
	d.backups.Store(&backupSet{backups, isLastResort})
}

// listUsableEdges returns the candidates that are not on excludedHost and are reported healthy, and
// fills up to minBackupCount with those of which no report has been seen.
func listUsableEdges(candidates []*edgeState, excludedHost string, now time.Time) []Edge {
	var usable []Edge
	for _, state := range candidates {
		if state.isHealthy() && state.Host != excludedHost {
			usable = append(usable, state.Edge)
		}
	}
	for _, state := range candidates {
		if len(usable) >= minBackupCount {
			break
		}
		if state.Host != excludedHost && now.Sub(state.reportedAt) > absenceRetention {
			usable = append(usable, state.Edge)
		}
	}
	return usable
}

// ChooseBackup returns the backups in turn, so that this edge's viewers spread evenly when it fails.
// It returns false only if there is no other edge.
func (d *Directory) ChooseBackup() (Edge, bool) {
	backups := d.backups.Load().edges
	if len(backups) == 0 {
		return Edge{}, false
	}
	return backups[d.backupIndex.Add(1)%uint32(len(backups))], true
}

// ChooseForDrain returns a backup that is not known to be down: preferred if possible, and otherwise
// the one that index selects.
func (d *Directory) ChooseForDrain(preferred EdgeID, index uint32) (Edge, bool) {
	backups := d.backups.Load()
	if backups.isLastResort {
		return Edge{}, false
	}
	for _, backup := range backups.edges {
		if ComputeEdgeID(backup.Name) == preferred {
			return backup, true
		}
	}
	return backups.edges[index%uint32(len(backups.edges))], true
}

// ChooseWithRoom is like ChooseForDrain, but passes over the edges that report no headroom.
func (d *Directory) ChooseWithRoom(index uint32) (Edge, bool) {
	backups := d.backups.Load()
	d.mu.Lock()
	defer d.mu.Unlock()
	for offset := 0; offset < len(backups.edges) && !backups.isLastResort; offset++ {
		backup := backups.edges[(int(index>>1)+offset)%len(backups.edges)]
		if state := d.byID[ComputeEdgeID(backup.Name)]; state != nil && (!state.isReported || state.load.Headroom > 0) {
			return backup, true
		}
	}
	return Edge{}, false
}

// Find returns the edge with the given ID, and whether the siblings' reports show it healthy.
func (d *Directory) Find(id EdgeID) (edge Edge, isHealthy, exists bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	state := d.byID[id]
	if state == nil {
		return Edge{}, false, false
	}
	return state.Edge, state.isHealthy(), true
}

// ChooseForJoin returns the healthy edge with room that has the fewest viewers. own is this edge's
// present load. Reports lag, so the joins that were sent to an edge recently count as its viewers.
func (d *Directory) ChooseForJoin(own EdgeLoad) (Edge, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.self.load, d.self.isReported = own, true
	var best *edgeState
	var bestCount int
	for index := -1; index < len(d.others); index++ {
		state := d.self
		if index >= 0 {
			state = d.others[index]
		}
		count := max(state.load.Viewers, state.expectedViewers[0], state.expectedViewers[1])
		hasRoom := count < state.load.Viewers+state.load.Headroom
		if state.isHealthy() && hasRoom && (best == nil || count < bestCount) {
			best, bestCount = state, count
		}
	}
	if best == nil {
		return Edge{}, false
	}
	for index, expected := range best.expectedViewers {
		best.expectedViewers[index] = max(expected, best.load.Viewers) + 1
	}
	return best.Edge, true
}
