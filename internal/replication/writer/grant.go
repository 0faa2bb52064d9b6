package writer

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// shouldDeferGrant adds a grant's heads to w.grantedHeads, and reports whether to wait for another grant of epoch.
// An origin that does not reach its peer grants from its own records, and the writer would supersede the peer's
// newer ones. A late writer can add to those until the peer has fenced it.
func (w *Writer) shouldDeferGrant(epoch segment.Epoch, response *replication.ClaimResponse, now time.Time) bool {
	if w.deferredEpoch != epoch {
		w.deferredEpoch, w.deferredAt, w.grantedHeads = epoch, now, map[string]segment.Record{}
	}
	for name, head := range response.Heads {
		if isNewer(head.Epoch, head.MSN, w.grantedHeads[name]) {
			w.grantedHeads[name] = head
		}
	}
	return now.Sub(w.deferredAt) < maxGrantDeferral && slices.ContainsFunc(w.origins, func(origin *originView) bool {
		mayReceiveMore := response.LateEpoch != segment.Epoch{} && origin.inventory.Epoch != epoch
		return origin.isReachable && (mayReceiveMore || w.hasNewerRecord(origin.inventory))
	})
}

func isNewer(epoch segment.Epoch, msn uint64, other segment.Record) bool {
	return cmp.Or(epoch.Compare(other.Epoch), cmp.Compare(msn, other.MSN)) > 0
}

// hasNewerRecord reports whether inventory has a record that is newer than both w.grantedHeads and the spool.
func (w *Writer) hasNewerRecord(inventory replication.Inventory) bool {
	for name, rendition := range inventory.Renditions {
		if len(rendition.Entries) == 0 {
			continue
		}
		entry, own := rendition.Entries[len(rendition.Entries)-1], w.renditions[name]
		if isNewer(entry.Epoch, entry.MSN, w.grantedHeads[name]) && (own == nil || isNewer(entry.Epoch, entry.MSN, own.segments.GetNewest().Record)) {
			return true
		}
	}
	return false
}

func (w *Writer) acceptGrant(epoch segment.Epoch, response *replication.ClaimResponse, now time.Time) {
	w.heads = w.grantedHeads
	// An epoch above the spool's continued from the origins' heads in every rendition, even if it delivered only some.
	hasSuccessor, spoolEpoch := false, w.getSpoolEpoch()
	for _, head := range w.heads {
		hasSuccessor = hasSuccessor || head.Epoch.Compare(spoolEpoch) > 0
	}
	// The spool confirms an origin's old disk only if this publisher was the last to write.
	isConfirmed := !response.IsUnconfirmed
	for name, rendition := range replication.IterateSorted(w.renditions) {
		w.removeSegments(name, func(spooled *segment.Segment) bool {
			return hasSuccessor && spooled.MSN > w.heads[name].MSN || response.Inventory.Renditions[name].Supersedes(replication.DescribeSegment(spooled))
		})
		newest := rendition.segments.GetNewest()
		if newest == nil {
			continue
		}
		if rendition.publishedMSN != nil && *rendition.publishedMSN > newest.MSN {
			rendition.publishedMSN, rendition.savedMSN = nil, nil // They covered superseded records.
		}
		rendition.nextLossMSN = 0
		w.progress.ObservePosition(newest.Epoch, *replication.DescribeSegment(newest).GetPosition(name))
		if head := w.heads[name]; !isNewer(head.Epoch, head.MSN, newest.Record) {
			w.heads[name], isConfirmed = newest.Record, true
		}
	}
	w.epoch, w.isGranted, w.forcedUntil, w.standbyReason = epoch, true, time.Time{}, ""
	w.sealed, w.clockMSN = replication.Position{}, 0
	if w.progress.Earlier == nil || !isConfirmed {
		w.clockMSN = w.getClockMSN(now)
	}
	if w.progress.Earlier != nil {
		w.sealed = *w.progress.Earlier
	}
	for _, origin := range w.origins {
		origin.isExpired = false
	}
	w.minimums = replication.Position{MSN: w.clockMSN}
	w.raiseMinimums()
	w.updateStatus()
}

// getSpoolEpoch returns the highest epoch in the spool.
func (w *Writer) getSpoolEpoch() (highest segment.Epoch) {
	for _, rendition := range w.renditions {
		if newest := rendition.segments.GetNewest(); newest.Epoch.Compare(highest) > 0 {
			highest = newest.Epoch
		}
	}
	return highest
}
