package budget

import (
	"maps"
	"slices"
)

// MergeReports combines the ListReservations of several origins into the argument of SetReported. Origins that saw uploads
// in different orders may have given the same free bytes to different streams. Every stream keeps what all origins have
// reserved for it. It gets its largest reservation if that still fits, in name order, so that all publishers decide alike.
func (l *Ledger) MergeReports(reports []map[string]int64) map[string]int64 {
	largest, freeBytes := map[string]int64{}, l.maxBytes
	for _, report := range reports {
		var totalBytes int64
		for name, reservedBytes := range report {
			largest[name], totalBytes = max(largest[name], reservedBytes), totalBytes+reservedBytes
		}
		freeBytes = max(freeBytes, totalBytes) // Reservations survive a lowered limit.
	}
	merged := maps.Clone(largest)
	for name := range merged {
		for _, report := range reports {
			merged[name] = min(merged[name], report[name])
		}
		freeBytes -= merged[name]
	}
	for _, name := range slices.Sorted(maps.Keys(merged)) {
		if disputedBytes := largest[name] - merged[name]; disputedBytes <= freeBytes {
			merged[name], freeBytes = largest[name], freeBytes-disputedBytes
		}
	}
	return merged
}

// ExceedsReported reports whether a stream's renditions have reserved more than SetReported gave it.
func (l *Ledger) ExceedsReported(streamName string) bool {
	stream := l.streams[streamName]
	return stream != nil && stream.localBytes > stream.reportedBytes
}
