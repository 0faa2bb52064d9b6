package replica

import (
	"math"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// maxChangeCount bounds a changeLog.
const maxChangeCount = 16

// changeLog tells from which MSN on a rendition's entries changed after a version. Both fields ascend.
type changeLog []change

type change struct{ version, msn uint64 }

func (l changeLog) addChange(added change) changeLog {
	l = slices.DeleteFunc(l, func(earlier change) bool { return earlier.msn >= added.msn })
	if len(l) == maxChangeCount {
		l[1].msn = l[0].msn
		l = slices.Delete(l, 0, 1)
	}
	return append(l, added)
}

func (l changeLog) findFirstChangedMSN(version uint64) uint64 {
	for _, logged := range l {
		if logged.version > version {
			return logged.msn
		}
	}
	return math.MaxUint64
}

// Version returns a number that rises with every change to an inventory.
func (r *Replica) Version() uint64 { return r.version }

// markChanged records a change to a stream's inventory.
func (r *Replica) markChanged(streamName string) {
	stream := r.streams[streamName]
	if stream == nil {
		return
	}
	r.version++
	if stream.version = r.version; stream.changeElement == nil {
		stream.changeElement = r.changeOrder.PushBack(streamName)
	}
	r.changeOrder.MoveToBack(stream.changeElement)
	r.scheduleTick(streamName)
}

// ListChangedStreams returns the names of the streams whose inventories changed after version.
func (r *Replica) ListChangedStreams(version uint64) []string {
	var names []string
	for element := r.changeOrder.Back(); element != nil && r.HasChanged(element.Value.(string), version); element = element.Prev() {
		names = append(names, element.Value.(string))
	}
	slices.Sort(names)
	return names
}

// HasChanged reports whether the stream's inventory changed after version.
func (r *Replica) HasChanged(streamName string, version uint64) bool {
	stream := r.streams[streamName]
	return stream != nil && stream.version > version
}

// MarkSegmentChanged records a change to the entry of changed. The owner calls it when Disk.IsDurable changes.
func (r *Replica) MarkSegmentChanged(changed *segment.Segment) {
	r.markChanged(changed.Stream)
	if rendition := r.getRendition(changed.Stream, changed.Rendition); rendition != nil {
		rendition.changes = rendition.changes.addChange(change{r.version, changed.MSN})
	}
}

// BuildInventory returns a stream's inventory, which is empty for an unknown stream.
func (r *Replica) BuildInventory(streamName string) replication.Inventory {
	return r.BuildInventoryAfter(streamName, 0)
}

// BuildInventoryAfter is BuildInventory for a receiver that has the inventory of version, and calls Inventory.Expand.
func (r *Replica) BuildInventoryAfter(streamName string, version uint64) replication.Inventory {
	stream := r.streams[streamName]
	if stream == nil {
		return replication.Inventory{}
	}
	inventory := replication.Inventory{Progress: stream.progress, IsReleased: stream.lease.IsReleased(), Renditions: map[string]replication.RenditionInventory{}}
	for name, rendition := range stream.renditions {
		built, firstChangedMSN := replication.RenditionInventory{Floor: rendition.floor}, rendition.changes.findFirstChangedMSN(version)
		for record := range rendition.segments.IterateCurrent() {
			if record.MSN < firstChangedMSN {
				if built.Unchanged.Count == 0 {
					built.Unchanged.FirstMSN = record.MSN
				}
				built.Unchanged.LastMSN, built.Unchanged.Count = record.MSN, built.Unchanged.Count+1
				continue
			}
			built.Entries = append(built.Entries, r.buildEntry(record))
		}
		for record := range rendition.segments.IterateSuperseded() {
			built.Superseded = append(built.Superseded, r.buildEntry(record))
		}
		inventory.Renditions[name] = built
	}
	return inventory
}

func (r *Replica) buildEntry(record *segment.Segment) replication.Entry {
	entry := replication.DescribeSegment(record)
	entry.IsDurable = r.options.Disk.IsDurable(record)
	return entry
}

// ListOpenStreams returns each stream in which the newest record of some rendition is media, with the highest epoch of those records.
func (r *Replica) ListOpenStreams() map[string]segment.Epoch {
	epochs := map[string]segment.Epoch{}
	for name, stream := range r.streams {
		for _, rendition := range stream.renditions {
			if newest := rendition.newest; newest != nil && newest.Kind == segment.KindMedia && newest.Epoch.Compare(epochs[name]) > 0 {
				epochs[name] = newest.Epoch
			}
		}
	}
	return epochs
}

// ObserveEndingStreams records the protocol.Report.EndingStreams of the process named publisher, for the streams that it wrote last.
func (r *Replica) ObserveEndingStreams(publisher string, streamNames []string, now time.Time) {
	publisherID := segment.Epoch{Publisher: publisher}.GetPublisherID()
	for name, epoch := range r.ListOpenStreams() {
		if epoch.GetPublisherID() != publisherID {
			continue
		}
		if r.streams[name].endReportedAt = now; !slices.Contains(streamNames, name) {
			r.streams[name].endReportedAt = time.Time{}
		}
	}
}

// ListEndingStreams returns the names of the streams whose writer has reported its encoder's end, and has delivered nothing since.
func (r *Replica) ListEndingStreams() (names []string) {
	for name, stream := range r.streams {
		if stream.endReportedAt.After(stream.deliveredAt) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
