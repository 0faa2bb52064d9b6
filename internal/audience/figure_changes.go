package audience

import (
	"maps"
	"time"
)

// copySelected returns the points and counters of s that the functions select. Merging the result adds only those.
func (s *StreamFigures) copySelected(hasPoint func(start int64) bool, hasCounter func(id string) bool) *StreamFigures {
	selected := &StreamFigures{Counters: map[string]Counter{}, Curve: map[int64]Point{}, Retired: s.Retired, RetiredThrough: s.RetiredThrough, Expired: s.Expired}
	for start, point := range s.Curve {
		if hasPoint(start) {
			selected.Curve[start] = point
		}
	}
	for id, counter := range s.Counters {
		if hasCounter(id) {
			selected.Counters[id] = counter
		}
	}
	return selected
}

// CopySince returns every stream, with its points and the counters that changed from since on.
func (f Figures) CopySince(since time.Time) Figures {
	copied := Figures{}
	for name, stream := range f {
		copied[name] = stream.copySelected(func(start int64) bool { return start >= since.Unix() }, func(id string) bool { return stream.Counters[id].ChangedAt >= since.Unix() })
	}
	return copied
}

// CopyUnsaved returns the points and counters that have changed since they were passed to MarkSaved. The effects
// of Expire are no change, because it repeats them.
func (f Figures) CopyUnsaved() Figures {
	copied := Figures{}
	for name := range f.CountUnsavedPoints() {
		stream := f[name]
		copied[name] = stream.copySelected(func(start int64) bool { return stream.unsavedPoints[start] }, func(id string) bool { return stream.unsavedCounters[id] })
	}
	return copied
}

// CountUnsavedPoints returns the number of points that each stream has in CopyUnsaved.
func (f Figures) CountUnsavedPoints() map[string]int {
	counts := map[string]int{}
	for name, stream := range f {
		if len(stream.unsavedPoints)+len(stream.unsavedCounters) > 0 {
			counts[name] = len(stream.unsavedPoints)
		}
	}
	return counts
}

// MarkSaved records that saved, which holds whole streams, is on disk. What has changed since that copy stays unsaved.
func (f Figures) MarkSaved(saved Figures) {
	for name, copied := range saved {
		if stream := f[name]; stream != nil && copied != nil {
			maps.DeleteFunc(stream.unsavedPoints, func(start int64, _ bool) bool { return stream.Curve[start] == copied.Curve[start] })
			maps.DeleteFunc(stream.unsavedCounters, func(id string, _ bool) bool { return stream.Counters[id] == copied.Counters[id] })
			// A map keeps its memory after deletions.
			stream.unsavedPoints, stream.unsavedCounters = maps.Collect(maps.All(stream.unsavedPoints)), maps.Collect(maps.All(stream.unsavedCounters))
		}
	}
}
