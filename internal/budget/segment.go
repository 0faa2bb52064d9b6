package budget

import (
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// Segment describes one segment to a Ledger.
type Segment struct {
	Stream, Rendition string
	Size              int64
	// DeclaredSize is the size of a target duration at the rendition's BANDWIDTH, or 0.
	DeclaredSize int64
}

// Describe returns the Segment of a sealed segment.
func Describe(sealed *segment.Segment) Segment {
	declaredSize := ComputeDeclaredSize(sealed.Multivariant, sealed.Rendition, time.Duration(sealed.TargetDuration)*time.Second)
	return Segment{sealed.Stream, sealed.Rendition, int64(len(sealed.Body)), declaredSize}
}

// ComputeDeclaredSize returns a Segment.DeclaredSize. multivariant may be nil.
func ComputeDeclaredSize(multivariant *segment.Multivariant, rendition string, targetDuration time.Duration) int64 {
	if multivariant == nil {
		return 0
	}
	for _, entry := range multivariant.Entries {
		if entry.Rendition == rendition {
			attributes, _ := playlist.ParseAttributes(entry.Attributes) // Ingest has validated the attributes.
			return int64(min(attributes.GetDeclaredByteRate()*targetDuration.Seconds(), segment.MaxBodySize))
		}
	}
	return 0
}
