package writer

import (
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// spooledRendition holds the segments that a Writer can upload again.
type spooledRendition struct {
	segments     replication.History
	appendedAt   time.Time
	publishedMSN *uint64
	savedMSN     *uint64
	// nextLossMSN is above every segment that was reported as lost.
	nextLossMSN uint64
	// reportableMSN is above the replication.ClaimResponse.PublishedMSNs, which cover segments that no origin holds any longer.
	reportableMSN uint64
	// isLimitReported is true from the report that the origins have no room for the rendition until one stores a segment.
	isLimitReported bool
}

// RestoreSegment adds a segment that an earlier process spooled.
func (w *Writer) RestoreSegment(restored *segment.Segment, now time.Time) {
	w.progress.AdoptEpoch(restored.Epoch)
	w.epoch = w.progress.Epoch
	w.spoolSegment(restored, now)
}

// Append queues a newly sealed segment, which the owner has put on the disk, for every origin.
func (w *Writer) Append(sealed *segment.Segment, now time.Time) error {
	if !w.IsActive() || sealed.Epoch != w.epoch {
		w.options.Disk.Remove(sealed)
		return fmt.Errorf("publish %s/%s MSN %d in epoch %s: %w", sealed.Stream, sealed.Rendition, sealed.MSN, sealed.Epoch, ErrFenced)
	}
	if head, hasHead := w.heads[sealed.Rendition]; hasHead && sealed.MSN <= head.MSN {
		if rendition := w.renditions[sealed.Rendition]; rendition == nil || !rendition.holds(sealed.Digest) {
			w.options.Disk.Remove(sealed)
		}
		return fmt.Errorf("publish %s/%s MSN %d: expected an MSN above %d", sealed.Stream, sealed.Rendition, sealed.MSN, head.MSN)
	}
	w.closeOpenSegment(sealed.Rendition, now)
	w.advanceHead(sealed.Record)
	w.spoolSegment(sealed, now)
	return nil
}

// advanceHead makes head the newest record of its rendition.
func (w *Writer) advanceHead(head segment.Record) {
	position := replication.Entry{MSN: head.MSN, DiscontinuitySequence: head.DiscontinuitySequence}.GetPosition(head.Rendition)
	w.heads[head.Rendition], w.sealed = head, *replication.MergePositions(&w.sealed, position)
}

func (w *Writer) spoolSegment(added *segment.Segment, now time.Time) {
	rendition := w.renditions[added.Rendition]
	if rendition == nil {
		rendition = &spooledRendition{}
		w.renditions[added.Rendition] = rendition
	}
	rendition.segments, rendition.appendedAt = rendition.segments.Insert(added), now
	w.byteCount += added.FrameSize()
	for _, origin := range w.origins {
		if queue := origin.queues[added.Rendition]; queue != nil {
			queue.isEmpty = false
		}
	}
	if len(rendition.segments) > w.options.RetainedSegments {
		w.dropOldest(rendition, fmt.Sprintf("the spool holds %d segments per rendition", w.options.RetainedSegments))
	}
}

// IsSpooled reports whether the spool holds a segment with the given IngestedAt.
func (w *Writer) IsSpooled(ingestedAt time.Time) bool {
	for _, rendition := range w.renditions {
		if slices.ContainsFunc(rendition.segments, func(spooled *segment.Segment) bool { return spooled.IngestedAt.Equal(ingestedAt) }) {
			return true
		}
	}
	return false
}

// removeSegments removes the selected segments of a rendition, and the rendition itself with its last one.
func (w *Writer) removeSegments(name string, isRemoved func(*segment.Segment) bool) {
	rendition := w.renditions[name]
	rendition.segments = rendition.segments.Remove(w.options.Disk, func(spooled *segment.Segment) bool {
		if !isRemoved(spooled) {
			return false
		}
		w.byteCount -= spooled.FrameSize()
		return true
	})
	if len(rendition.segments) == 0 {
		delete(w.renditions, name)
	}
}

func (w *Writer) dropOldest(rendition *spooledRendition, reason string) {
	oldest := rendition.segments[0]
	if w.IsActive() {
		w.reportUnpublished(rendition, rendition.segments[:1], reason)
	}
	w.removeSegments(oldest.Rendition, func(spooled *segment.Segment) bool { return spooled == oldest })
}

// reportUnpublished reports, once, the media segments among abandoned that no origin has confirmed.
func (w *Writer) reportUnpublished(rendition *spooledRendition, abandoned replication.History, reason string) {
	lost := slices.DeleteFunc(slices.Clone(abandoned), func(spooled *segment.Segment) bool {
		return spooled.Kind != segment.KindMedia || spooled.MSN < rendition.nextLossMSN ||
			spooled.MSN < rendition.reportableMSN && spooled.Epoch.Publisher != w.options.Publisher || rendition.isPublished(spooled)
	})
	if len(lost) == 0 || w.options.ReportLoss == nil {
		return
	}
	first, last := lost[0], lost[len(lost)-1]
	rendition.nextLossMSN = last.MSN + 1
	condition := ""
	if last.Epoch.Publisher != w.options.Publisher { // The origins' confirmations do not survive a restart.
		condition = " unless an earlier process uploaded them"
	}
	w.options.ReportLoss(fmt.Sprintf("MSNs %d to %d of rendition %s are lost%s: no origin confirmed them, and %s", first.MSN, last.MSN, first.Rendition, condition, reason))
}

// Spool is a Writer, or its owner's wrapper that takes its lock.
type Spool interface {
	CountSpooledBytes() int64
	DropOldestSegment(reason string)
}

// TrimSpools drops segments until spools hold at most maxBytes together. It takes them from the largest spool, so no
// stream loses a segment while another holds more bytes.
func TrimSpools[S Spool](spools []S, maxBytes int64) {
	for {
		var largest S
		var largestBytes, totalBytes int64
		for _, candidate := range spools {
			byteCount := candidate.CountSpooledBytes()
			if totalBytes += byteCount; byteCount > largestBytes {
				largest, largestBytes = candidate, byteCount
			}
		}
		if totalBytes <= maxBytes {
			return
		}
		largest.DropOldestSegment(fmt.Sprintf("the spools of all streams hold %d bytes at most", maxBytes))
	}
}

// CountSpooledBytes returns the size of the spooled frames.
func (w *Writer) CountSpooledBytes() int64 { return w.byteCount }

// DropOldestSegment drops the oldest segment of the longest rendition, if there is one.
func (w *Writer) DropOldestSegment(reason string) {
	var longest *spooledRendition
	for _, rendition := range replication.IterateSorted(w.renditions) {
		if longest == nil || len(rendition.segments) > len(longest.segments) {
			longest = rendition
		}
	}
	if longest != nil {
		w.dropOldest(longest, reason)
	}
}

// ExpireSpool deletes the renditions that received nothing since cutoff. It reports whether the whole
// stream has been idle since then, in which case the owner may discard the Writer.
func (w *Writer) ExpireSpool(cutoff time.Time) (isIdle bool) {
	for name, rendition := range replication.IterateSorted(w.renditions) {
		if rendition.appendedAt.Before(cutoff) {
			if !w.isFenced() {
				w.reportUnpublished(rendition, rendition.segments, "the spool expired")
			}
			w.removeSegments(name, func(*segment.Segment) bool { return true })
		}
	}
	return len(w.renditions) == 0 && w.demandUntil.Before(cutoff) && w.forcedUntil.Before(cutoff)
}
