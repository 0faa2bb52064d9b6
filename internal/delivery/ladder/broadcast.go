package ladder

import (
	"cmp"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
)

// A stream also holds the renditions of earlier broadcasts and encoder runs. Its newest record defines the present ladder.

// FindMultivariant returns the description in the newest record of stream. It returns nil for a nil stream.
func FindMultivariant(stream *cache.Stream) *segment.Multivariant {
	if newest := FindNewestRecord(stream); newest != nil {
		return newest.Multivariant
	}
	return nil
}

// FindNewestRecord returns the newest record of stream that has a description, or nil. stream may be nil.
func FindNewestRecord(stream *cache.Stream) *segment.Segment {
	if stream == nil {
		return nil
	}
	var newest *segment.Segment
	for _, rendition := range stream.Renditions {
		candidate := rendition.Head()
		if window := rendition.Window(); candidate.Multivariant == nil && window != nil {
			candidate = window.Last()
		}
		if candidate.Multivariant != nil && (newest == nil || compareRecency(candidate, newest) > 0) {
			newest = candidate
		}
	}
	return newest
}

// compareRecency orders the records of two renditions, whose MSNs are not comparable. Each broadcast and encoder run raises the
// discontinuity sequence number, so the epoch's clock decides only within one run. A rendition that has left the ladder is oldest.
func compareRecency(a, b *segment.Segment) int {
	switch isAWithdrawn, isBWithdrawn := a.IsWithdrawn(), b.IsWithdrawn(); {
	case isAWithdrawn && !isBWithdrawn:
		return -1
	case isBWithdrawn && !isAWithdrawn:
		return 1
	}
	return cmp.Or(a.Epoch.Compare(b.Epoch), cmp.Compare(a.DiscontinuitySequence, b.DiscontinuitySequence), a.IngestedAt.Compare(b.IngestedAt))
}

// IsFromEarlierBroadcast reports whether rendition ended before the broadcast of newest, the newest record of stream.
func IsFromEarlierBroadcast(stream *cache.Stream, rendition *cache.Rendition, newest *segment.Segment) bool {
	end := rendition.Head()
	if end.Kind != segment.KindEnd {
		return false
	}
	if newest.Kind != segment.KindEnd {
		return true
	}
	// The discontinuity sequence numbers of one broadcast's renditions may differ, but its ends follow all of its media.
	window := FindWindow(stream, newest.Rendition)
	return window == nil || cmp.Or(end.Epoch.Compare(window.Last().Epoch), end.IngestedAt.Compare(window.Last().IngestedAt)) < 0
}

// IsSuperseded reports whether last, the newest media of its rendition, is from before an encoder restart that has removed that
// rendition. Its gaps follow only after a timeout. The time between the records excludes an encoder that runs beside another.
func IsSuperseded(stream *cache.Stream, last *segment.Segment) bool {
	newest := FindNewestRecord(stream)
	if newest == nil || last.Kind != segment.KindMedia || last.LastDeclaration != nil || newest.Multivariant.HasRendition(last.Rendition) {
		return false
	}
	epochOrder := newest.Epoch.Compare(last.Epoch)
	return epochOrder > 0 || epochOrder == 0 && newest.DiscontinuitySequence > last.DiscontinuitySequence && newest.IngestedAt.Sub(last.IngestedAt) >= last.Duration
}
