package replication

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// maxArrivalCount covers a standby's backlog of 1 s segments.
const maxArrivalCount = 30

// Arrival is the timing of one record. A new writer derives from a series of them how late the previous encoder was.
type Arrival struct {
	MSN                   uint64        `json:"msn"`
	DiscontinuitySequence uint64        `json:"discontinuity_sequence,omitempty"`
	Duration              time.Duration `json:"duration"`
	IngestedAt            time.Time     `json:"ingested_at,omitzero"`
}

// ListArrivals returns the timing of the newest current segments, oldest first. A gap has no IngestedAt, and neither has a segment
// of an earlier writer, whose clock may differ.
func (h History) ListArrivals() (arrivals []Arrival) {
	current := slices.Collect(h.IterateCurrent())
	for _, record := range current[max(0, len(current)-maxArrivalCount):] {
		arrival := Arrival{MSN: record.MSN, DiscontinuitySequence: record.DiscontinuitySequence, Duration: record.Duration}
		if record.Kind == segment.KindMedia && record.GetMediaEpoch() == current[len(current)-1].GetMediaEpoch() {
			arrival.IngestedAt = record.IngestedAt
		}
		arrivals = append(arrivals, arrival)
	}
	return arrivals
}
