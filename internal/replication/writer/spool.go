package writer

import (
	"fmt"
	"maps"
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
	lagMeter     lagMeter
}

// uploadQueue is the state of one rendition's uploads to one origin. The queue itself is derived: it is
// the part of the spool that the origin's inventory lacks. One upload runs at a time, oldest first.
type uploadQueue struct {
	isUploading bool
	retryAt     time.Time
	// isEmpty is true from a search that found no upload until the spool or the inventory changes.
	isEmpty bool
	// answeredBy holds the incarnation that gave a final answer for a digest. It bridges the time until
	// the inventory lists the record, and stops the retries of a refused one.
	answeredBy map[segment.Digest]string
}

// Upload is one request to an origin. The owner performs it and calls FinishUpload.
type Upload struct {
	Origin string
	// Epoch is the request's epoch, which may be higher than the segment's.
	Epoch   segment.Epoch
	Segment *segment.Segment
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
	position := replication.GetPosition(&sealed.Record)
	w.heads[sealed.Rendition], w.sealed = sealed.Record, *replication.MergePositions(&w.sealed, &position)
	w.spoolSegment(sealed, now)
	return nil
}

func (w *Writer) spoolSegment(added *segment.Segment, now time.Time) {
	rendition := w.renditions[added.Rendition]
	if rendition == nil {
		rendition = &spooledRendition{}
		w.renditions[added.Rendition] = rendition
	}
	rendition.segments, rendition.appendedAt = rendition.segments.Insert(added), now
	for _, origin := range w.origins {
		if queue := origin.queues[added.Rendition]; queue != nil {
			queue.isEmpty = false
		}
	}
	if len(rendition.segments) > w.options.RetainedSegments {
		w.dropOldest(rendition)
	}
}

func (w *Writer) dropOldest(rendition *spooledRendition) {
	oldest := rendition.segments[0]
	rendition.segments = rendition.segments.Remove(w.options.Disk, func(spooled *segment.Segment) bool { return spooled == oldest })
}

// TrimSpool drops the oldest segments of the longest renditions until at most maxBytes remain. Each
// rendition keeps its newest segment.
func (w *Writer) TrimSpool(maxBytes int64) {
	for w.countBytes() > maxBytes {
		var longest *spooledRendition
		for _, rendition := range replication.IterateSorted(w.renditions) {
			if longest == nil || len(rendition.segments) > len(longest.segments) {
				longest = rendition
			}
		}
		if len(longest.segments) == 1 {
			return
		}
		w.dropOldest(longest)
	}
}

func (w *Writer) countBytes() (byteCount int64) {
	for _, rendition := range w.renditions {
		for _, spooled := range rendition.segments {
			byteCount += spooled.FrameSize()
		}
	}
	return byteCount
}

// ExpireSpool deletes the renditions that received nothing since cutoff. It reports whether the whole
// stream has been idle since then, in which case the owner may discard the Writer.
func (w *Writer) ExpireSpool(cutoff time.Time) (isIdle bool) {
	for name, rendition := range replication.IterateSorted(w.renditions) {
		if rendition.appendedAt.Before(cutoff) {
			rendition.segments.Remove(w.options.Disk, func(*segment.Segment) bool { return true })
			delete(w.renditions, name)
		}
	}
	return len(w.renditions) == 0 && w.demandUntil.Before(cutoff) && w.forcedUntil.Before(cutoff)
}

// ObserveInventory replaces what the writer knows about an origin. Calls for one origin are made in the
// order in which that origin built the inventories.
func (w *Writer) ObserveInventory(originName, incarnation string, inventory replication.Inventory) {
	origin := w.getOrigin(originName)
	origin.isReachable, origin.incarnation, origin.inventory = true, incarnation, inventory
	for _, queue := range origin.queues {
		queue.isEmpty = false
	}
	w.mergeProgress(inventory.Progress)
	w.updateStatus()
}

// MarkUnreachable suspends the uploads to an origin, and stops counting its copies, until its next inventory.
func (w *Writer) MarkUnreachable(originName string) { w.getOrigin(originName).isReachable = false }

// StartUploads returns the uploads to start now.
func (w *Writer) StartUploads(now time.Time) []Upload {
	if w.isFenced() {
		return nil
	}
	var uploads []Upload
	for _, origin := range w.origins {
		maps.DeleteFunc(origin.queues, func(name string, queue *uploadQueue) bool { return w.renditions[name] == nil && !queue.isUploading })
		for name, rendition := range replication.IterateSorted(w.renditions) {
			queue := origin.queues[name]
			if queue == nil {
				queue = &uploadQueue{answeredBy: map[segment.Digest]string{}}
				origin.queues[name] = queue
			}
			if !origin.isReachable || queue.isUploading || queue.isEmpty || now.Before(queue.retryAt) {
				continue
			}
			next := origin.findNextUpload(name, rendition)
			if queue.isEmpty = next == nil; !queue.isEmpty {
				queue.isUploading = true
				uploads = append(uploads, Upload{Origin: origin.name, Epoch: w.epoch, Segment: next})
			}
		}
	}
	return uploads
}

func (o *originView) findNextUpload(renditionName string, rendition *spooledRendition) *segment.Segment {
	inventory, queue := o.inventory.Renditions[renditionName], o.queues[renditionName]
	for spooled := range rendition.segments.IterateCurrent() {
		entry := replication.DescribeSegment(spooled)
		if _, isHeld := inventory.Find(entry); !isHeld && entry.MSN >= inventory.Floor &&
			queue.answeredBy[spooled.Digest] != o.incarnation && !inventory.Supersedes(entry) {
			return spooled
		}
	}
	return nil
}

// FinishUpload applies an origin's answer to upload. response is nil if the request failed.
func (w *Writer) FinishUpload(upload Upload, response *replication.UploadResponse, now time.Time) {
	origin, rendition := w.getOrigin(upload.Origin), w.renditions[upload.Segment.Rendition]
	queue := origin.queues[upload.Segment.Rendition]
	queue.isUploading = false
	if response != nil {
		w.mergeProgress(replication.Progress{Epoch: response.Epoch})
	}
	if rendition == nil {
		return
	}
	if response == nil || response.Outcome == replication.OutcomeUnavailable || response.Outcome == replication.OutcomeFenced {
		queue.retryAt = now.Add(replication.RetryDelay)
		return
	}
	if response.Incarnation != origin.incarnation {
		// The origin restarted. Its inventory decides what it lacks.
		queue.retryAt = now.Add(replication.RetryDelay)
	}
	queue.answeredBy[upload.Segment.Digest] = response.Incarnation
	if len(queue.answeredBy) > 2*w.options.RetainedSegments {
		maps.DeleteFunc(queue.answeredBy, func(digest segment.Digest, _ string) bool { return !rendition.holds(digest) })
	}
	if response.Outcome == replication.OutcomeStored {
		rendition.markPublished(upload.Segment.MSN)
	}
}

func (s *spooledRendition) holds(digest segment.Digest) bool {
	return slices.ContainsFunc(s.segments, func(spooled *segment.Segment) bool { return spooled.Digest == digest })
}
