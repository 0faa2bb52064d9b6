package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
)

// disk is a host's storage. Files that are not durable are in the page cache.
type disk struct {
	isDurable map[*segment.Segment]bool // has a key for every file
	state     replica.State
	// publisherID is empty on a new disk.
	publisherID string
	// extraDelay and fullCount sum over the faults in force.
	extraDelay time.Duration
	fullCount  int
	// loadDuration is how long a starting origin reads the disk.
	loadDuration time.Duration
	// everDurable holds every segment that was ever durable here, for the checks.
	everDurable map[*segment.Segment]bool
	// highestMSNs holds, for each rendition, the highest MSN that any process of the host has held.
	highestMSNs map[string]uint64
	hasLostData bool
}

func newDisk() *disk {
	return &disk{isDurable: map[*segment.Segment]bool{}, everDurable: map[*segment.Segment]bool{}, highestMSNs: map[string]uint64{}}
}

func (d *disk) listFiles() []*segment.Segment {
	return slices.SortedFunc(maps.Keys(d.isDurable), func(a, b *segment.Segment) int { return cmp.Compare(a.FileName(), b.FileName()) })
}

func (d *disk) dropUnsyncedFiles() {
	maps.DeleteFunc(d.isDurable, func(_ *segment.Segment, isDurable bool) bool { return !isDurable })
}

func (d *disk) erase() {
	clear(d.isDurable)
	d.state, d.publisherID, d.hasLostData = nil, "", true
}

// takeSnapshot returns a function that puts the present content back.
func (d *disk) takeSnapshot() (restore func()) {
	files, state, publisherID := maps.Clone(d.isDurable), d.state, d.publisherID
	return func() {
		d.isDurable, d.state, d.publisherID, d.hasLostData = maps.Clone(files), state, publisherID, true
	}
}

// diskWriter implements replication.Disk for one process.
type diskWriter struct {
	owner    *process
	disk     *disk
	isSynced map[*segment.Segment]bool // has a key for every member of the set
	// isLying is the planted fault of reporting durability before the fsync.
	isLying bool
	// onChange receives nil after a write of the state.
	onChange          func(*segment.Segment)
	savedStateVersion int
	stateVersion      int
}

func newDiskWriter(owner *process, onChange func(*segment.Segment)) *diskWriter {
	return &diskWriter{owner: owner, disk: owner.host.disk, isSynced: map[*segment.Segment]bool{}, onChange: onChange}
}

func (w *diskWriter) Put(added *segment.Segment) {
	if _, isMember := w.isSynced[added]; isMember {
		return
	}
	w.isSynced[added] = false
	w.disk.highestMSNs[added.Rendition] = max(w.disk.highestMSNs[added.Rendition], added.MSN)
	if _, exists := w.disk.isDurable[added]; !exists && w.disk.fullCount == 0 {
		w.disk.isDurable[added] = false
	}
	w.syncLater(func() {
		if _, isMember := w.isSynced[added]; isMember {
			w.isSynced[added], w.disk.isDurable[added], w.disk.everDurable[added] = true, true, true
		}
		w.onChange(added)
	})
}

func (w *diskWriter) Remove(removed *segment.Segment) {
	delete(w.isSynced, removed)
	delete(w.disk.isDurable, removed)
}

func (w *diskWriter) IsDurable(target *segment.Segment) bool { return w.isSynced[target] || w.isLying }

func (w *diskWriter) saveState(state replica.State) {
	w.stateVersion++
	version := w.stateVersion
	w.syncLater(func() {
		if version > w.savedStateVersion {
			w.savedStateVersion, w.disk.state = version, state
		}
		w.onChange(nil)
	})
}

func (w *diskWriter) isStateDurable() bool { return w.savedStateVersion == w.stateVersion }

func (w *diskWriter) syncLater(commit func()) {
	w.owner.runAfter(w.owner.drawDuration(time.Millisecond, 10*time.Millisecond)+w.disk.extraDelay, func() {
		if w.disk.fullCount > 0 {
			w.owner.runAfter(time.Second, func() { w.syncLater(commit) })
			return
		}
		commit()
	})
}
