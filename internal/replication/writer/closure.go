package writer

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// A new writer closes the segments that its predecessor left open. If the grant has no bodies, the origins assemble them,
// and the writer seals nothing until one has. See journal/bugs/storage/n103-open-segments-transferred-twice.md.

// ClosureTimeout is the time after which a writer without a confirmed closure claims again, and asks for the bodies.
const ClosureTimeout = time.Second

// abandonedSegment is an open segment of an earlier epoch. parts is empty if only its record is known.
type abandonedSegment struct {
	record segment.Record
	parts  segment.OpenSegment
	// closedDigest is that of replication.ClaimResponse.ClosedDigests.
	closedDigest segment.Digest
}

// closureState belongs to Writer.epoch. It is the zero value after deadline, and if there is nothing to close.
type closureState struct {
	lastPartNames, signatures map[string]string
	deadline                  time.Time
	// sendAt holds the earliest time of the next request to each origin that has not confirmed one.
	sendAt map[*originView]time.Time
	// isUnconfirmed is true until any origin has stored all the segments.
	isUnconfirmed bool
}

// ClosureRequest is one request to an origin. The owner performs it and calls FinishClosure.
type ClosureRequest struct {
	Origin string
	replication.Closure
}

// closeAbandonedSegments closes, in each rendition, the longest open segment that follows the grant's head. It chooses
// among candidates and those of this writer's earlier epoch.
func (w *Writer) closeAbandonedSegments(candidates []abandonedSegment, now time.Time) {
	for _, own := range replication.IterateSorted(w.openSegments) {
		candidates = append(candidates, abandonedSegment{record: own.BuildRecord(), parts: own})
	}
	clear(w.openSegments)
	longest := map[string]abandonedSegment{}
	for _, candidate := range candidates {
		record := &candidate.record
		head, chosen := w.heads[record.Rendition], longest[record.Rendition]
		isBetter := cmp.Or(record.Epoch.Compare(chosen.record.Epoch), len(record.Parts)-len(chosen.record.Parts), len(candidate.parts)-len(chosen.parts)) > 0
		if isBetter && record.Continues(&head) && record.Epoch.Compare(w.epoch) < 0 {
			longest[record.Rendition] = candidate
		}
	}
	lastPartNames, signatures := map[string]string{}, map[string]string{}
	w.closedMSNs = map[string]uint64{}
	for name, chosen := range replication.IterateSorted(longest) {
		if w.closedMSNs[name] = chosen.record.MSN; len(chosen.parts) == 0 {
			lastPartNames[name] = chosen.record.FormatPartName(len(chosen.record.Parts) - 1)
			closed := chosen.record
			closed.Epoch = w.epoch
			signatures[name], _ = closed.BuildSignature(w.options.Signer, chosen.closedDigest) // After an error, the origins close it unsigned.
			w.advanceHead(chosen.record)
			continue
		}
		w.openSegments[name] = chosen.parts
		if w.closeOpenSegment(name, now); chosen.record.Epoch.Publisher != w.options.Publisher {
			for _, origin := range w.origins {
				origin.ensureQueue(name).heldPartName = chosen.parts.GetLastName() // FinishUpload corrects it.
			}
		}
	}
	if w.closure, w.needsPartBodies = (closureState{}), false; len(lastPartNames) > 0 {
		w.closure = closureState{lastPartNames: lastPartNames, signatures: signatures, deadline: now.Add(ClosureTimeout), sendAt: map[*originView]time.Time{}, isUnconfirmed: true}
		for _, origin := range w.origins {
			w.closure.sendAt[origin] = now
		}
	}
}

// StartClosures returns the closure requests to start now.
func (w *Writer) StartClosures(now time.Time) (requests []ClosureRequest) {
	if !w.IsActive() || !now.Before(w.closure.deadline) {
		if w.IsActive() && w.closure.isUnconfirmed {
			// An origin may have stored the closure, so other segments with those MSNs need another epoch.
			w.isGranted, w.needsPartBodies = false, true
			w.raiseProposal(now)
			w.RecordDemand(now) // An operator's takeover may have no encoder.
		}
		w.closure = closureState{}
	}
	for _, origin := range w.origins {
		if sendAt, isPending := w.closure.sendAt[origin]; isPending && !now.Before(sendAt) && (!origin.isOverdue || !w.closure.isUnconfirmed) {
			w.closure.sendAt[origin] = w.closure.deadline
			requests = append(requests, ClosureRequest{origin.name, replication.Closure{Epoch: w.epoch, IsSoleOrigin: w.isSoleOrigin(origin), LastPartNames: w.closure.lastPartNames, Signatures: w.closure.signatures}})
		}
	}
	return requests
}

// FinishClosure applies an origin's answer to request. response is nil if the request failed.
func (w *Writer) FinishClosure(request ClosureRequest, response *replication.UploadResponse, now time.Time) {
	if response != nil {
		w.mergeProgress(replication.Progress{Epoch: response.Epoch})
	}
	switch origin := w.getOrigin(request.Origin); {
	case request.Epoch != w.epoch || !w.isClosing(origin):
	case response != nil && response.Outcome == replication.OutcomeStored:
		delete(w.closure.sendAt, origin)
		w.closure.isUnconfirmed = false
	default:
		w.closure.sendAt[origin] = now.Add(replication.RetryDelay) // The origin may be copying the parts or the segments.
	}
}

// isClosing reports whether origin has yet to confirm the closure, without which it refuses the next parts.
func (w *Writer) isClosing(origin *originView) bool {
	_, isPending := w.closure.sendAt[origin]
	return isPending
}
