package peer

import (
	"maps"
	"slices"
	"time"
)

// compactParameter, in a watch's query, asks for steps. Release cf66230 does not know them.
const compactParameter = "compact"

// steps is the short form of the usual update, which every watcher gets several times a second.
type steps struct {
	// Streams holds the change of each Range, in the order of the renditions' names.
	Streams map[string][]step `json:"s,omitempty"`
	// ProgressBytes is a difference, and FailoverMargin the present value.
	ProgressBytes  int64         `json:"p,omitempty"`
	FailoverMargin time.Duration `json:"m,omitempty"`
}

// step holds the differences of listCounters, without trailing zeros.
type step []int64

// listCounters returns the fields that change with every record. Those that change most often come first.
func (r Range) listCounters() [7]int64 {
	return [...]int64{int64(r.NewestPartCount), int64(r.PartCount), int64(r.Newest), int64(r.Last), int64(r.First), r.ByteRate, int64(r.RecordDuration)}
}

func (r Range) subtract(previous Range) step {
	counters, length := r.listCounters(), 0
	for index, before := range previous.listCounters() {
		if counters[index] -= before; counters[index] != 0 {
			length = index + 1
		}
	}
	return counters[:length]
}

func (r Range) add(change step) Range {
	c := r.listCounters()
	for index := range min(len(c), len(change)) {
		c[index] += change[index]
	}
	r.NewestPartCount, r.PartCount, r.Newest, r.Last, r.First = int(c[0]), int(c[1]), uint64(c[2]), uint64(c[3]), uint64(c[4])
	r.ByteRate, r.RecordDuration = c[5], time.Duration(c[6])
	return r
}

// extractSteps removes from c, a result of diff, the streams whose changes from previous it returns.
func (c Catalog) extractSteps(previous Catalog) map[string][]step {
	extracted := map[string][]step{}
	for stream, ranges := range c {
		var changes []step
		isExact := len(ranges) > 0 && len(ranges) == len(previous[stream])
		for _, rendition := range slices.Sorted(maps.Keys(ranges)) {
			before, exists := previous[stream][rendition]
			change := ranges[rendition].subtract(before)
			changes, isExact = append(changes, change), isExact && exists && before.add(change) == ranges[rendition]
		}
		if isExact {
			extracted[stream] = changes
			delete(c, stream)
		}
	}
	return extracted
}

// applySteps returns a with changes applied. It does not modify the maps of a.
func (a Announcement) applySteps(changes steps) Announcement {
	changed := Catalog{}
	for stream, streamSteps := range changes.Streams {
		ranges := maps.Clone(a.Streams[stream])
		for index, rendition := range slices.Sorted(maps.Keys(ranges))[:min(len(ranges), len(streamSteps))] {
			changed[stream], ranges[rendition] = ranges, ranges[rendition].add(streamSteps[index])
		}
	}
	a.Streams, a.ProgressBytes, a.FailoverMargin = a.Streams.apply(changed), a.ProgressBytes+changes.ProgressBytes, changes.FailoverMargin
	return a
}

// advances are what a parent of release cf66230 sends instead of steps: by stream and rendition, the differences of First,
// Last, Newest, ByteRate and RecordDuration.
type advances map[string]map[string][5]int64

// applyAdvances replaces the changed streams of c with updated copies.
func (c Catalog) applyAdvances(changes advances) {
	for stream, renditions := range changes {
		ranges := maps.Clone(c[stream])
		for rendition, before := range ranges {
			change := renditions[rendition]
			c[stream], ranges[rendition] = ranges, before.add(step{0, 0, change[2], change[1], change[0], change[3], change[4]})
		}
	}
}
