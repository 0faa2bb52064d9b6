package replication

import (
	"cmp"
	"maps"
	"slices"

	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// MaxRenditions bounds the renditions of one stream.
	MaxRenditions = 128
	// maxNumber bounds every counter, so that adding to it cannot overflow.
	maxNumber = segment.MaxMSN / 2
	// Epochs and MSNs start from Unix time in milliseconds at most, which is below maxClockNumber for 2,000 years.
	maxClockNumber = 1 << 46
	// maxReportedIncrease is how far one report may raise a number above that.
	maxReportedIncrease = 1 << 20
)

// Position holds the highest numbers in a set of records.
type Position struct {
	// MSN is the highest in any rendition.
	MSN                   uint64 `json:"msn"`
	DiscontinuitySequence uint64 `json:"discontinuity_sequence"`
	// MSNs holds the highest MSN of each rendition, for at most twice MaxRenditions of them.
	MSNs map[string]uint64 `json:"msns,omitempty"`
}

// GetMSN returns an upper bound of the MSNs of rendition, which p.MSNs names. If p.MSN belongs to no named
// rendition, as in a state file without names, it may belong to this one.
func (p *Position) GetMSN(rendition string) uint64 {
	for _, msn := range p.MSNs {
		if msn == p.MSN {
			return p.MSNs[rendition]
		}
	}
	return p.MSN
}

func (p *Position) getHighestNumber() (highest uint64) {
	if p == nil {
		return 0
	}
	for _, msn := range p.MSNs {
		highest = max(highest, msn)
	}
	return max(highest, p.MSN, p.DiscontinuitySequence)
}

func (p *Position) covers(other *Position) bool {
	for name, msn := range other.MSNs {
		if own, isKnown := p.MSNs[name]; !isKnown || own < msn {
			return false
		}
	}
	return other.MSN <= p.MSN && other.DiscontinuitySequence <= p.DiscontinuitySequence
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
	if epoch.Compare(p.Epoch) <= 0 || epoch.Counter > maxNumber {
		return false
	}
	*p = Progress{Epoch: epoch, Earlier: MergePositions(p.Earlier, p.Current)}
	return true
}

// ObservePosition records that some node holds a record of epoch at position.
func (p *Progress) ObservePosition(epoch segment.Epoch, position Position) {
	if max(epoch.Counter, position.getHighestNumber()) > maxNumber {
		return
	}
	p.AdoptEpoch(epoch)
	if epoch == p.Epoch {
		p.Current = MergePositions(p.Current, &position)
	} else {
		p.Earlier = MergePositions(p.Earlier, &position)
	}
}

// IsBehind reports whether p lacks anything of position, which covers records of epoch and of lower ones.
func (p Progress) IsBehind(epoch segment.Epoch, position Position) bool {
	known := p.Earlier
	if epoch == p.Epoch {
		known = MergePositions(known, p.Current)
	}
	return epoch.Compare(p.Epoch) > 0 || known == nil || !known.covers(&position)
}

// IsPlausible reports whether a writer can have produced the numbers in reported, given that p is true. No sequence
// of plausible reports exhausts the numbers that later writers need.
func (p Progress) IsPlausible(reported Progress) bool {
	return reported.getHighestNumber() <= max(p.getHighestNumber(), maxClockNumber)+maxReportedIncrease
}

func (p Progress) getHighestNumber() uint64 {
	return max(p.Epoch.Counter, p.Current.getHighestNumber(), p.Earlier.getHighestNumber())
}

// Merge raises p to cover other.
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
	case b == nil, a.covers(b):
		return a
	}
	msns := make(map[string]uint64, len(a.MSNs))
	maps.Copy(msns, a.MSNs)
	for name, msn := range b.MSNs {
		msns[name] = max(msns[name], msn)
	}
	if excessCount := len(msns) - 2*MaxRenditions; excessCount > 0 {
		names := slices.SortedFunc(maps.Keys(msns), func(a, b string) int { return cmp.Or(cmp.Compare(msns[a], msns[b]), cmp.Compare(a, b)) })
		for _, name := range names[:excessCount] {
			delete(msns, name)
		}
	}
	if merged := (&Position{max(a.MSN, b.MSN), max(a.DiscontinuitySequence, b.DiscontinuitySequence), msns}); !a.covers(merged) {
		return merged
	}
	return a
}

// GetPosition returns the position of e, a record of rendition.
func (e Entry) GetPosition(rendition string) *Position {
	return &Position{e.MSN, e.DiscontinuitySequence, map[string]uint64{rendition: e.MSN}}
}
