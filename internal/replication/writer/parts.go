package writer

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// A Writer sends each part to the origins at once, and spools only the segment that it assembles from them. It closes
// a segment with its last part, when a later MSN begins, and when a grant shows that an earlier writer left it open.

// The uploads of one rendition to one origin are pipelined, because a part may be shorter than the round trip. The owner
// makes the origin handle them in the order of their start, and passes on their results in that order.

// maxPartUploadCount bounds the pipeline. Further parts share one request.
const maxPartUploadCount = 8

// partQueue is the state of the uploads of one rendition's parts to one origin.
type partQueue struct {
	partUploadCount int
	// hasFailedUpload is true from a failure until the uploads behind it have ended. Nothing starts meanwhile.
	hasFailedUpload bool
	// heldPartName names the last part that the origin has confirmed.
	heldPartName string
	// skippedPartName names the first part of a segment whose remaining parts travel with the segment, after a failure.
	skippedPartName string
	// sentPart is the last part whose upload has begun, or nil.
	sentPart *segment.Part
}

// PartUpload is one request with consecutive parts. The owner performs it and calls FinishPartUpload.
type PartUpload struct {
	Origin string
	Parts  []*segment.Part
	// IsSoleOrigin is that of replication.UploadHeader.
	IsSoleOrigin bool
}

// AppendPart queues a newly sealed part for every origin. With isLast it also closes the part's segment.
// An empty part after the first is left out.
func (w *Writer) AppendPart(part *segment.Part, isLast bool, now time.Time) error {
	name := part.Rendition
	if !w.IsActive() || part.Epoch != w.epoch {
		return fmt.Errorf("publish %s/%s/%s in epoch %s: %w", part.Stream, name, part.FileName(), part.Epoch, ErrFenced)
	}
	head, hasHead := w.heads[name]
	startsSegment := part.Index == 0 && (!hasHead || part.MSN > head.MSN)
	if startsSegment {
		w.closeOpenSegment(name, now)
	} else if part.Index == 0 || !w.openSegments[name].Accepts(part) {
		return fmt.Errorf("publish %s/%s/%s: expected the part after %q or an MSN above %d", part.Stream, name, part.FileName(), w.openSegments[name].GetLastName(), head.MSN)
	}
	if startsSegment || len(part.Body) > 0 || part.Duration > 0 {
		w.openSegments[name] = w.openSegments[name].Append(part)
	}
	if w.advanceHead(w.openSegments[name].BuildRecord()); isLast {
		w.closeOpenSegment(name, now)
	}
	return nil
}

// closeOpenSegment assembles and spools the open segment of a rendition, if it has one.
func (w *Writer) closeOpenSegment(renditionName string, now time.Time) {
	open := w.openSegments[renditionName]
	if len(open) == 0 {
		return
	}
	delete(w.openSegments, renditionName)
	closed, err := open.Assemble(w.epoch)
	if err == nil {
		closed, err = closed.Sign(w.options.Signer)
	}
	if err != nil {
		if w.options.ReportLoss != nil {
			w.options.ReportLoss(fmt.Sprintf("rendition %s: %v", renditionName, err))
		}
		return
	}
	w.options.Disk.Put(closed)
	w.advanceHead(open.BuildRecord()) // Its epoch tells the sequencer which writer supplied the media.
	w.spoolSegment(closed, now)
}

// StartPartUploads returns the uploads of parts to start now. The owner calls it after StartUploads, because an
// origin needs the earlier segments first.
func (w *Writer) StartPartUploads() (uploads []PartUpload) {
	if w.isFenced() || len(w.openSegments) == 0 {
		return nil
	}
	for _, origin := range w.origins {
		for name, open := range replication.IterateSorted(w.openSegments) {
			if w.renditions[name] == nil && len(origin.inventory.Renditions[name].Entries) > 0 {
				origin.ensureQueue(name).isEmpty = true // After a takeover, the first parts follow another writer's segments.
			}
			queue := origin.queues[name]
			takesParts := origin.isReachable && !origin.isOverdue && !w.isClosing(origin)
			if queue == nil || !takesParts || !queue.mayStartParts(open, w.renditions[name]) {
				continue
			}
			if unsent := open.ListPartsAfter(queue.getExpectedPartName()); len(unsent) > 0 {
				queue.partUploadCount, queue.sentPart = queue.partUploadCount+1, unsent[len(unsent)-1]
				uploads = append(uploads, PartUpload{origin.name, unsent, w.isSoleOrigin(origin)})
			}
		}
	}
	return uploads
}

// mayStartParts reports whether the parts of open may follow the uploads in flight. spooled may be nil.
func (q *uploadQueue) mayStartParts(open segment.OpenSegment, spooled *spooledRendition) bool {
	// Segments are uploaded oldest first, so nothing is missing before the newest.
	hasSentSegments := q.isEmpty
	if q.uploading != nil {
		hasSentSegments = spooled != nil && q.uploading == spooled.segments.GetNewest()
	}
	hasRoom := !q.hasFailedUpload && q.partUploadCount < maxPartUploadCount
	return hasSentSegments && hasRoom && q.skippedPartName != open[0].FileName()
}

// getExpectedPartName names the last part that the origin holds once the uploads in flight have succeeded.
func (q *uploadQueue) getExpectedPartName() string {
	if q.partUploadCount > 0 {
		return q.sentPart.FileName()
	}
	return q.heldPartName
}

func (q *uploadQueue) isIdle() bool { return q.uploading == nil && q.partUploadCount == 0 }

// recordResult follows the end of any upload.
func (q *uploadQueue) recordResult(response *replication.UploadResponse) {
	isStored := response != nil && response.Outcome == replication.OutcomeStored
	q.hasFailedUpload = (q.hasFailedUpload || !isStored) && !q.isIdle()
}

// FinishPartUpload applies an origin's answer to upload. response is nil if the request failed.
func (w *Writer) FinishPartUpload(upload PartUpload, response *replication.UploadResponse) {
	last := upload.Parts[len(upload.Parts)-1]
	queue := w.getOrigin(upload.Origin).queues[last.Rendition]
	followsFailure := queue.hasFailedUpload
	queue.partUploadCount--
	if queue.recordResult(response); response != nil {
		w.mergeProgress(replication.Progress{Epoch: response.Epoch})
	}
	if response != nil && response.Outcome == replication.OutcomeStored {
		queue.heldPartName = last.FileName()
	} else if !followsFailure {
		queue.skippedPartName = last.FormatPartName(0)
	}
}

// LacksParts reports whether another origin may have listed parts that the named one has not confirmed.
func (w *Writer) LacksParts(originName string) bool {
	target := w.getOrigin(originName)
	for _, other := range w.origins {
		for name, queue := range other.queues {
			sent, own := queue.sentPart, target.queues[name]
			wasSentElsewhere := other != target && sent != nil && sent.Epoch == w.epoch
			if !wasSentElsewhere || own == nil || sent.MSN <= max(own.storedMSN, getNewestMSN(target.inventory.Renditions[name])) {
				continue
			}
			if msn, index, _ := segment.ParsePartName(own.heldPartName); msn < sent.MSN || msn == sent.MSN && index < sent.Index {
				return true
			}
		}
	}
	return false
}

// reportUnconfirmedParts reports the parts of the open segments that no origin has confirmed, after a fence.
func (w *Writer) reportUnconfirmedParts() {
	for name, open := range replication.IterateSorted(w.openSegments) {
		lostCount := len(open)
		for _, origin := range w.origins {
			if queue := origin.queues[name]; queue != nil {
				lostCount = min(lostCount, len(open.ListPartsAfter(queue.heldPartName)))
			}
		}
		if lostCount > 0 && w.options.ReportLoss != nil {
			w.options.ReportLoss(fmt.Sprintf("MSNs %d to %[1]d of rendition %s are lost from part %d on: no origin confirmed those parts, and another publisher took over",
				open[0].MSN, name, len(open)-lostCount))
		}
	}
}
