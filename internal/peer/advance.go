package peer

import (
	"maps"
	"time"
)

// advances maps a stream and a rendition to the change of its Range. It is the short form of the usual update.
type advances map[string]map[string]advance

// advance holds the differences of First, Last, Newest, ByteRate and RecordDuration.
type advance [5]int64

func (r Range) subtract(previous Range) advance {
	return advance{
		int64(r.First - previous.First), int64(r.Last - previous.Last), int64(r.Newest - previous.Newest),
		r.ByteRate - previous.ByteRate, int64(r.RecordDuration - previous.RecordDuration),
	}
}

func (r Range) add(change advance) Range {
	r.First, r.Last, r.Newest = r.First+uint64(change[0]), r.Last+uint64(change[1]), r.Newest+uint64(change[2])
	r.ByteRate, r.RecordDuration = r.ByteRate+change[3], r.RecordDuration+time.Duration(change[4])
	return r
}

// extractAdvances removes from c, a result of diff, the streams whose changes from previous it returns.
func (c Catalog) extractAdvances(previous Catalog) advances {
	extracted := advances{}
	for stream, ranges := range c {
		changes, isExact := map[string]advance{}, len(ranges) > 0 && len(ranges) == len(previous[stream])
		for rendition, current := range ranges {
			before, exists := previous[stream][rendition]
			change := current.subtract(before)
			if isExact = isExact && exists && before.add(change) == current; current != before {
				changes[rendition] = change
			}
		}
		if isExact {
			extracted[stream] = changes
			delete(c, stream)
		}
	}
	return extracted
}

// applyAdvances replaces the changed streams of c with updated copies.
func (c Catalog) applyAdvances(changes advances) {
	for stream, renditions := range changes {
		ranges := maps.Clone(c[stream])
		for rendition, before := range ranges {
			c[stream], ranges[rendition] = ranges, before.add(renditions[rendition])
		}
	}
}
