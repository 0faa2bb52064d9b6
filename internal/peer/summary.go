package peer

import (
	"encoding/json"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
)

// Summary is one node's state. Its parent gets it about once a second: see subtree.go.
type Summary struct {
	Name string `json:"name"`
	// ReportedAt is the node's own clock. It orders two summaries of the same node.
	ReportedAt time.Time `json:"reported_at,omitzero"`
	// StartedAt is on the same clock, and identifies the process.
	StartedAt time.Time `json:"started_at,omitzero"`
	// IsDuplicated is true if another process reports under Name at the same time.
	IsDuplicated bool `json:"duplicated,omitempty"`
	// Age is the sum of the times for which the nodes on its way have held the summary.
	Age time.Duration `json:"age,omitempty"`
	// Positions lets an origin continue above everything that any node remembers.
	Positions map[string]Position `json:"positions,omitempty"`
	// Status is the node's monitoring data. The tiers in between pass it on without decoding it.
	Status json.RawMessage `json:"status,omitempty"`
	// Audience is the node's audience.Report, which only the origins decode.
	Audience json.RawMessage `json:"audience,omitempty"`
	// HasSessionSamples is true if Audience has samples, which the next one does not repeat.
	HasSessionSamples bool `json:"session_samples,omitempty"`
	// FinalAudiences is the result of Server.ListFinalAudiences.
	FinalAudiences []json.RawMessage `json:"final_audiences,omitempty"`
}

func (s Summary) hasAudience() bool { return s.Audience != nil || len(s.FinalAudiences) > 0 }

// Merge returns the newer of s and other, which have the same Name. s may be the zero value.
func (s Summary) Merge(other Summary) Summary {
	isDuplicated := s.IsDuplicated || other.IsDuplicated ||
		!s.StartedAt.Equal(other.StartedAt) && s.startedBeforeReportOf(other) && other.startedBeforeReportOf(s)
	if !other.ReportedAt.Before(s.ReportedAt) {
		s = other
	}
	s.IsDuplicated = isDuplicated
	return s
}

// startedBeforeReportOf compares only durations, so the clocks need not agree. The margin covers the transfers, which Age omits.
func (s Summary) startedBeforeReportOf(other Summary) bool {
	return !s.StartedAt.IsZero() && s.Age+s.ReportedAt.Sub(s.StartedAt) > other.Age+summaryTimeout
}

// Position holds the highest values among the heads of one stream's renditions.
type Position struct {
	MSN                   uint64        `json:"msn"`
	DiscontinuitySequence uint64        `json:"discontinuity_sequence,omitempty"`
	Epoch                 segment.Epoch `json:"epoch"`
	// MSNs holds each rendition's head, because the renditions' numbers drift apart.
	MSNs map[string]uint64 `json:"msns,omitempty"`
}

// isAheadOf reports whether any value of p exceeds that of other.
func (p Position) isAheadOf(other Position) bool {
	for rendition, msn := range p.MSNs {
		if otherMSN, isHeld := other.MSNs[rendition]; !isHeld || msn > otherMSN {
			return true
		}
	}
	return p.MSN > other.MSN || p.DiscontinuitySequence > other.DiscontinuitySequence || p.Epoch.Compare(other.Epoch) > 0
}

// BuildPositions returns the position of each stream in store.
func BuildPositions(store *cache.Store) map[string]Position {
	positions := map[string]Position{}
	for name, stream := range store.Streams() {
		position := Position{MSNs: make(map[string]uint64, len(stream.Renditions))}
		for _, rendition := range stream.Renditions {
			head := &rendition.Head().Record
			// The node refuses the records of a lower epoch than its open segment's, so their writer must learn of it.
			if open := rendition.OpenSegment(); len(open) > 0 && open[0].Epoch != head.Epoch {
				head = &open[0].Record
			}
			position.MSN, position.MSNs[rendition.Name] = max(position.MSN, head.MSN), head.MSN
			position.DiscontinuitySequence = max(position.DiscontinuitySequence, head.DiscontinuitySequence)
			if head.Epoch.Compare(position.Epoch) > 0 {
				position.Epoch = head.Epoch
			}
		}
		positions[name] = position
	}
	return positions
}
