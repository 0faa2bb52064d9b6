package writer

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// A Writer sends each part to the origins at once, and spools only the segment that it assembles from them. It closes
// a segment with its last part, when a later MSN begins, and when a grant shows that an earlier writer left it open.

// partQueue is the state of the uploads of one rendition's parts to one origin.
type partQueue struct {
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
			if queue == nil || !origin.isReachable || origin.isOverdue || w.isClosing(origin) || queue.isUploading || !queue.isEmpty || queue.skippedPartName == open[0].FileName() {
				continue
			}
			if unsent := open.ListPartsAfter(queue.heldPartName); len(unsent) > 0 {
				queue.isUploading, queue.sentPart = true, unsent[len(unsent)-1]
				uploads = append(uploads, PartUpload{origin.name, unsent, w.isSoleOrigin(origin)})
			}
		}
	}
	return uploads
}

// FinishPartUpload applies an origin's answer to upload. response is nil if the request failed.
func (w *Writer) FinishPartUpload(upload PartUpload, response *replication.UploadResponse) {
	last := upload.Parts[len(upload.Parts)-1]
	queue := w.getOrigin(upload.Origin).queues[last.Rendition]
	queue.isUploading = false
	if response != nil {
		w.mergeProgress(replication.Progress{Epoch: response.Epoch})
	}
	if response != nil && response.Outcome == replication.OutcomeStored {
		queue.heldPartName = last.FileName()
	} else {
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
