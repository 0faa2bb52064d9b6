package writer

import (
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// uploadQueue is the state of one rendition's uploads to one origin. The queue itself is derived: it is
// the part of the spool that the origin's inventory lacks. One segment is uploaded at a time, oldest first.
type uploadQueue struct {
	// uploading is the segment in flight, or nil.
	uploading *segment.Segment
	retryAt   time.Time
	// isEmpty is true from a search that found no upload until the spool or the inventory changes.
	isEmpty bool
	// answeredBy holds the incarnation that gave a final answer for a digest. It bridges the time until
	// the inventory lists the record, and stops the retries of a refused one.
	answeredBy map[segment.Digest]string
	// newestSent is the newest record whose upload has begun.
	newestSent replication.Entry
	// storedMSN belongs to the last upload that the origin stored.
	storedMSN uint64
	// isAtLimit is true if the origin's last answer had a replication.UploadResponse.LimitRefusal.
	isAtLimit bool
	partQueue
}

// Upload is one request to an origin. The owner performs it and calls FinishUpload.
type Upload struct {
	Origin string
	replication.UploadHeader
	Segment *segment.Segment
	// HeldPartName is the argument of Segment.EncodeRemainder.
	HeldPartName string
}

// ObserveInventory replaces what the writer knows about an origin. Calls for one origin are made in the
// order in which that origin built the inventories.
func (w *Writer) ObserveInventory(originName, incarnation string, inventory replication.Inventory) {
	origin := w.getOrigin(originName)
	origin.isReachable, origin.incarnation, origin.inventory = true, incarnation, inventory
	if inventory.IsReleased {
		origin.claimAt = time.Time{}
	}
	for _, queue := range origin.queues {
		queue.isEmpty = false
	}
	w.mergeProgress(inventory.Progress)
	w.updateStatus()
	if !w.isGranted {
		w.reportSupersededSpool(inventory)
	}
}

// reportSupersededSpool reports the segments of an earlier process that another epoch in inventory has replaced.
func (w *Writer) reportSupersededSpool(inventory replication.Inventory) {
	for name, rendition := range replication.IterateSorted(w.renditions) {
		index := len(rendition.segments)
		for index > 0 && inventory.Renditions[name].Supersedes(replication.DescribeSegment(rendition.segments[index-1])) {
			index--
		}
		w.reportUnpublished(rendition, rendition.segments[index:], "another publisher took over")
	}
}

// ObserveAnswer records that an origin has answered a request for inventories.
func (w *Writer) ObserveAnswer(originName string, now time.Time) {
	w.getOrigin(originName).answeredAt = now
}

// HasAnswerAfter reports whether any origin's last ObserveAnswer was after since.
func (w *Writer) HasAnswerAfter(since time.Time) bool {
	return slices.ContainsFunc(w.origins, func(origin *originView) bool { return origin.answeredAt.After(since) })
}

// markOverdueOrigins sets isOverdue. Such an origin gets only what another has stored, so that the other can replace
// the writer without its consent.
func (w *Writer) markOverdueOrigins(now time.Time) {
	isAnswering := func(origin *originView) bool { return now.Sub(origin.answeredAt) <= answerTimeout }
	for _, origin := range w.origins {
		origin.isOverdue = !isAnswering(origin) && slices.ContainsFunc(w.origins, isAnswering)
	}
}

// MarkUnreachable suspends the uploads to an origin, and stops counting its copies, until its next inventory.
func (w *Writer) MarkUnreachable(originName string) { w.getOrigin(originName).isReachable = false }

func (o *originView) ensureQueue(renditionName string) *uploadQueue {
	if o.queues[renditionName] == nil {
		o.queues[renditionName] = &uploadQueue{answeredBy: map[segment.Digest]string{}}
	}
	return o.queues[renditionName]
}

// StartUploads returns the uploads to start now.
func (w *Writer) StartUploads(now time.Time) []Upload {
	if w.markOverdueOrigins(now); w.isFenced() {
		return nil
	}
	var uploads []Upload
	for _, origin := range w.origins {
		maps.DeleteFunc(origin.queues, func(name string, queue *uploadQueue) bool {
			return w.renditions[name] == nil && len(w.openSegments[name]) == 0 && queue.isIdle()
		})
		for name, rendition := range replication.IterateSorted(w.renditions) {
			queue := origin.ensureQueue(name)
			isWaiting := queue.uploading != nil || queue.hasFailedUpload || now.Before(queue.retryAt)
			if !origin.isReachable || isWaiting || queue.isEmpty {
				continue
			}
			next := w.findNextUpload(origin, name, rendition)
			if queue.isEmpty = next == nil; !queue.isEmpty && (!origin.isOverdue || rendition.isPublished(next)) {
				queue.uploading = next
				if next.MSN > queue.newestSent.MSN || next.Epoch.Compare(queue.newestSent.Epoch) > 0 {
					queue.newestSent = replication.DescribeSegment(next)
				}
				header := replication.UploadHeader{Epoch: w.epoch, IsSoleOrigin: w.isSoleOrigin(origin)}
				uploads = append(uploads, Upload{Origin: origin.name, UploadHeader: header, Segment: next, HeldPartName: queue.getExpectedPartName()})
			}
		}
	}
	return uploads
}

// isSoleOrigin returns the replication.UploadHeader.IsSoleOrigin of an upload to target.
func (w *Writer) isSoleOrigin(target *originView) bool {
	for _, other := range w.origins {
		if other == target {
			continue
		}
		if other.isReachable && !other.isOverdue {
			return false
		}
		for name, queue := range other.queues {
			if own := target.queues[name]; queue.newestSent.MSN > getNewestMSN(target.inventory.Renditions[name]) && (own == nil || queue.newestSent.MSN > own.storedMSN) {
				return false
			}
		}
	}
	return !w.LacksParts(target.name)
}

func getNewestMSN(inventory replication.RenditionInventory) uint64 {
	if len(inventory.Entries) == 0 {
		return 0
	}
	return inventory.Entries[len(inventory.Entries)-1].MSN
}

// awaitsBacklog reports whether an origin whose newest record is head has listed nothing beyond the grant, and less than a playlist has been
// sealed since. Its viewers then need this epoch from its first segment, however many MSNs the grant has skipped.
func (w *Writer) awaitsBacklog(renditionName string, rendition *spooledRendition, head replication.Entry) bool {
	firstIndex := slices.IndexFunc(rendition.segments, func(spooled *segment.Segment) bool { return spooled.Epoch == w.epoch })
	return head.MSN <= w.grantedHeads[renditionName].MSN && firstIndex >= 0 && len(rendition.segments)-firstIndex <= w.options.ListedSegments
}

func (w *Writer) findNextUpload(o *originView, renditionName string, rendition *spooledRendition) *segment.Segment {
	inventory, queue := o.inventory.Renditions[renditionName], o.queues[renditionName]
	remaining, newest := inventory.Entries, rendition.segments.GetNewest()
	// The last entry may come from an upload that a split network has held up.
	for _, head := range remaining[max(len(remaining)-2, 0):] {
		if replication.DescribeSegment(newest).IsPlaylistAhead(head, w.options.ListedSegments) && newest.MSN > getNewestMSN(inventory) &&
			queue.answeredBy[newest.Digest] != o.incarnation && !w.awaitsBacklog(renditionName, rendition, head) {
			return newest
		}
	}
	for spooled := range rendition.segments.IterateCurrent() {
		for len(remaining) > 0 && remaining[0].MSN < spooled.MSN {
			remaining = remaining[1:]
		}
		entry := replication.DescribeSegment(spooled)
		if isHeld := len(remaining) > 0 && remaining[0].FileName == entry.FileName; !isHeld && entry.MSN >= inventory.Floor &&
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
	queue.uploading = nil
	if queue.recordResult(response); response != nil {
		w.mergeProgress(replication.Progress{Epoch: response.Epoch})
	}
	if rendition == nil {
		return
	}
	if response != nil {
		queue.isAtLimit = response.LimitRefusal != ""
		w.observeUploadLimit(upload.Segment.Rendition, response, now)
	}
	if response != nil && response.Outcome == replication.OutcomeMissingParts {
		queue.heldPartName = ""
		return
	}
	if response == nil || !response.Outcome.IsFinal() {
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
	// A grant may have removed the segment from the spool during its upload. Its MSN then belongs to another record.
	if response.Outcome == replication.OutcomeStored && rendition.holds(upload.Segment.Digest) {
		queue.storedMSN = upload.Segment.MSN
		rendition.markPublished(upload.Segment.MSN)
	}
}

func (s *spooledRendition) holds(digest segment.Digest) bool {
	return slices.ContainsFunc(s.segments, func(spooled *segment.Segment) bool { return spooled.Digest == digest })
}
