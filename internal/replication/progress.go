package replication

import (
	"github.com/segrelay/segrelay/internal/segment"
)

// maxPlausibleNumber bounds the counters accepted from other nodes, so that adding to them cannot
// overflow and numbering can continue above them.
const maxPlausibleNumber = segment.MaxMSN / 2

// Position is the highest MSN and the highest discontinuity sequence in a set of records.
type Position struct {
	MSN                   uint64 `json:"msn"`
	DiscontinuitySequence uint64 `json:"discontinuity_sequence"`
}

// Progress is the furthest that a stream is known to have advanced on any node. It only rises, and
// merging gives the same result in any order. The positions are immutable, so copies may share them.
type Progress struct {
	// Epoch is the highest known.
	Epoch segment.Epoch `json:"epoch"`
	// Current covers the records of Epoch. It is nil if none is known.
	Current *Position `json:"current,omitempty"`
	// Earlier covers the records of lower epochs. The writer of Epoch must continue above it.
	Earlier *Position `json:"earlier,omitempty"`
}

// AdoptEpoch raises p.Epoch to epoch and reports whether it rose.
func (p *Progress) AdoptEpoch(epoch segment.Epoch) bool {
	if epoch.Compare(p.Epoch) <= 0 || epoch.Counter > maxPlausibleNumber {
		return false
	}
	*p = Progress{Epoch: epoch, Earlier: MergePositions(p.Earlier, p.Current)}
	return true
}

// ObservePosition records that some node holds a record of epoch at position.
func (p *Progress) ObservePosition(epoch segment.Epoch, position Position) {
	if max(epoch.Counter, position.MSN, position.DiscontinuitySequence) > maxPlausibleNumber {
		return
	}
	p.AdoptEpoch(epoch)
	if epoch == p.Epoch {
		p.Current = MergePositions(p.Current, &position)
	} else {
		p.Earlier = MergePositions(p.Earlier, &position)
	}
}

func (p *Progress) Merge(other Progress) {
	p.AdoptEpoch(other.Epoch)
	if other.Current != nil {
		p.ObservePosition(other.Epoch, *other.Current)
	}
	if other.Earlier != nil {
		p.ObservePosition(segment.Epoch{}, *other.Earlier)
	}
}

// MergePositions returns the maximum of each field. It returns a itself if b adds nothing, so == on
// Progress detects a change.
func MergePositions(a, b *Position) *Position {
	switch {
	case a == nil:
		return b
	case b == nil, b.MSN <= a.MSN && b.DiscontinuitySequence <= a.DiscontinuitySequence:
		return a
	}
	return &Position{max(a.MSN, b.MSN), max(a.DiscontinuitySequence, b.DiscontinuitySequence)}
}

func GetPosition(record *segment.Record) Position {
	return Position{record.MSN, record.DiscontinuitySequence}
}
