// Package budget divides window.max_bytes among the streams.
//
// A rendition reserves its peak segment size times the window. The peak is the largest of its recent segments, or
// the size at its declared BANDWIDTH if that is larger and fits. A segment is refused only if it raises the
// reservation by more than is unreserved, so no stream can take what another holds.
package budget

import (
	"errors"
	"fmt"
	"slices"
)

// ErrExceeded means that a segment's window does not fit beside the present reservations.
var ErrExceeded = errors.New("the stream does not fit in window.max_bytes")

// Ledger holds the reservations that one origin or publisher knows. It is not safe for concurrent use.
type Ledger struct {
	maxBytes       int64
	windowSegments int
	streams        map[string]*streamAccount
	// reservedBytes is the sum of streamAccount.countBytes.
	reservedBytes int64
}

type streamAccount struct {
	renditions map[string]*renditionAccount
	// localBytes is the sum of the renditions' reservations, and reportedBytes the value from SetReported.
	localBytes, reportedBytes int64
}

func (s *streamAccount) countBytes() int64 { return max(s.localBytes, s.reportedBytes) }

type renditionAccount struct {
	// recentSizes holds the sizes of the last window of segments.
	recentSizes []int64
	// declaredSize is the last Segment.DeclaredSize that fitted.
	declaredSize  int64
	reservedBytes int64
}

// NewLedger returns an empty ledger for windows of windowSegments. A maxBytes of 0 means no bound.
func NewLedger(maxBytes int64, windowSegments int) *Ledger {
	return &Ledger{maxBytes: maxBytes, windowSegments: windowSegments, streams: map[string]*streamAccount{}}
}

// Check returns an error that wraps ErrExceeded if recording candidate would exceed the limit.
func (l *Ledger) Check(candidate Segment) error {
	var ownBytes int64
	if stream := l.streams[candidate.Stream]; stream != nil && stream.renditions[candidate.Rendition] != nil {
		ownBytes = stream.renditions[candidate.Rendition].reservedBytes
	}
	return l.checkSize(candidate.Stream, candidate.Size, ownBytes)
}

// CheckAnyRendition is Check for a segment whose rendition is not known yet. It fails only if Check fails for every rendition.
func (l *Ledger) CheckAnyRendition(streamName string, size int64) error {
	var ownBytes int64
	if stream := l.streams[streamName]; stream != nil {
		for _, rendition := range stream.renditions {
			ownBytes = max(ownBytes, rendition.reservedBytes)
		}
	}
	return l.checkSize(streamName, size, ownBytes)
}

// checkSize implements Check for a rendition that has reserved ownBytes.
func (l *Ledger) checkSize(streamName string, size, ownBytes int64) error {
	availableBytes := ownBytes + max(0, l.maxBytes-l.reservedBytes)
	if stream := l.streams[streamName]; stream != nil {
		availableBytes += stream.countBytes() - stream.localBytes
	}
	if requiredBytes := size * int64(l.windowSegments); l.maxBytes > 0 && requiredBytes > availableBytes {
		return fmt.Errorf("%w (%d bytes): %d segments of %d bytes need %d, and %d are not reserved by other streams and renditions",
			ErrExceeded, l.maxBytes, l.windowSegments, size, requiredBytes, availableBytes)
	}
	return nil
}

// Record adds a segment that has passed Check, or that is held regardless, such as one that was saved earlier.
func (l *Ledger) Record(added Segment) {
	fitsDeclared := l.Check(Segment{Stream: added.Stream, Rendition: added.Rendition, Size: added.DeclaredSize}) == nil
	l.updateStream(added.Stream, func(stream *streamAccount) {
		rendition := stream.renditions[added.Rendition]
		if rendition == nil {
			rendition = &renditionAccount{}
			stream.renditions[added.Rendition] = rendition
		}
		rendition.recentSizes = append(rendition.recentSizes[max(0, len(rendition.recentSizes)+1-l.windowSegments):], added.Size)
		if fitsDeclared {
			rendition.declaredSize = added.DeclaredSize
		}
		l.updateReservation(stream, rendition)
	})
}

// RevokeSize lowers the reservation of revoked's rendition to what its segments below revoked.Size need.
func (l *Ledger) RevokeSize(revoked Segment) {
	l.updateStream(revoked.Stream, func(stream *streamAccount) {
		if rendition := stream.renditions[revoked.Rendition]; rendition != nil {
			rendition.recentSizes = slices.DeleteFunc(rendition.recentSizes, func(size int64) bool { return size >= revoked.Size })
			if rendition.declaredSize >= revoked.Size {
				rendition.declaredSize = 0
			}
			l.updateReservation(stream, rendition)
		}
	})
}

func (l *Ledger) updateReservation(stream *streamAccount, rendition *renditionAccount) {
	peakSize := rendition.declaredSize
	for _, size := range rendition.recentSizes {
		peakSize = max(peakSize, size)
	}
	reservedBytes := peakSize * int64(l.windowSegments)
	stream.localBytes += reservedBytes - rendition.reservedBytes
	rendition.reservedBytes = reservedBytes
}

// ReleaseRendition ends the reservation of a rendition whose segments have been deleted.
func (l *Ledger) ReleaseRendition(streamName, renditionName string) {
	l.updateStream(streamName, func(stream *streamAccount) {
		if rendition := stream.renditions[renditionName]; rendition != nil {
			stream.localBytes -= rendition.reservedBytes
			delete(stream.renditions, renditionName)
		}
	})
}

// ListReservations returns the reserved bytes by stream.
func (l *Ledger) ListReservations() map[string]int64 {
	reservations := make(map[string]int64, len(l.streams))
	for name, stream := range l.streams {
		reservations[name] = stream.countBytes()
	}
	return reservations
}

// SetReported gives a publisher the origins' ListReservations, which include the streams of other publishers.
func (l *Ledger) SetReported(reservations map[string]int64) {
	for name := range l.streams {
		l.updateStream(name, func(stream *streamAccount) { stream.reportedBytes = 0 })
	}
	for name, reportedBytes := range reservations {
		l.updateStream(name, func(stream *streamAccount) { stream.reportedBytes = reportedBytes })
	}
}

// updateStream applies modify to the named account, and keeps reservedBytes and the set of accounts current.
func (l *Ledger) updateStream(name string, modify func(*streamAccount)) {
	stream := l.streams[name]
	if stream == nil {
		stream = &streamAccount{renditions: map[string]*renditionAccount{}}
		l.streams[name] = stream
	}
	l.reservedBytes -= stream.countBytes()
	modify(stream)
	l.reservedBytes += stream.countBytes()
	if stream.countBytes() == 0 {
		delete(l.streams, name)
	}
}
