package publisher

import (
	"cmp"
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/budget"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// admitMedia sees all media that an adapter appends, also on the standby. The caller holds s.mu.
func (s *stream) admitMedia(media *sequencer.Media, supply sequencer.Supply) error {
	s.hasInput.Store(true)
	if media.PartTarget > 0 {
		s.partTarget, s.partSuppliedAt = media.PartTarget, time.Now()
		s.publisher.replicator.ObservePartSupply(s.name, media.PartTarget)
	}
	if maxSize := s.publisher.cluster.Load().Ingest.MaxSegmentSize; media.Part > 0 && int64(supply.Size) > int64(maxSize) {
		return fmt.Errorf("its segment has %d bytes, more than ingest.max_segment_size (%s)", supply.Size, maxSize)
	}
	if media.HasMoreParts {
		s.closableAt = time.Now().Add(min(media.PartTarget*3/5, maxCloseDelay))
		return s.publisher.replicator.CheckBytes(s.describeSupply(media, supply))
	}
	return s.publisher.replicator.ReserveBytes(s.describeSupply(media, supply))
}

// completeSegment counts the segment that ends with last in the budget and the lease. The caller holds s.mu.
func (s *stream) completeSegment(last *sequencer.Media, supply sequencer.Supply) {
	if last.HasMoreParts {
		_ = s.publisher.replicator.ReserveBytes(s.describeSupply(last, supply)) // admitMedia checked this size.
	}
	if last.IsFiller {
		supply.Duration = 0 // The lease treats it as a gap, so that a standby replaces an encoder whose picture has stopped.
	}
	s.publisher.problems.setRenditionsWithoutMap(s.name, s.timeline.ListRenditionsWithoutMap())
	s.publisher.replicator.ObserveSupply(s.name, last.Rendition, supply.Duration, s.timeline.ListAudioVideoRenditions())
}

func (s *stream) describeSupply(media *sequencer.Media, supply sequencer.Supply) budget.Segment {
	return budget.Segment{
		Stream: s.name, Rendition: media.Rendition, Size: int64(supply.Size),
		DeclaredSize: budget.ComputeDeclaredSize(s.timeline.GetMultivariant(), media.Rendition, cmp.Or(media.TargetDuration, supply.Duration)),
	}
}
