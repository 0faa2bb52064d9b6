package writer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// StartClaim returns the claim to send to an origin now, if any. The owner calls FinishClaim afterwards.
func (w *Writer) StartClaim(originName string, now time.Time) (replication.Claim, bool) {
	if w.IsActive() {
		return replication.Claim{}, false
	}
	origin, isForced, lateEpoch := w.getOrigin(originName), now.Before(w.forcedUntil), w.updateLateEpoch(now)
	if origin.isClaiming || now.Before(origin.claimAt) || !now.Before(w.demandUntil) && !isForced {
		return replication.Claim{}, false
	}
	if w.proposal.Counter == 0 || w.proposal.Compare(w.progress.Epoch) < 0 {
		w.raiseProposal(now)
	}
	if isForced {
		lateEpoch = segment.Epoch{} // An operator's order needs no consent.
	}
	origin.isClaiming = true
	isContested := !isForced && slices.ContainsFunc(w.origins, func(other *originView) bool {
		return other != origin && other.refusedUntil.Sub(now) > contestMargin
	})
	return replication.Claim{Epoch: w.proposal, IsFirstOfProcess: !w.isGranted, IsContested: isContested, IsForced: isForced, LateEpoch: lateEpoch}, true
}

// raiseProposal proposes an epoch above the previous proposal and every known epoch. The clock only orders epochs
// whose origins could not see each other. A wrong clock costs a retry.
func (w *Writer) raiseProposal(now time.Time) {
	counter := max(w.proposal.Counter+1, w.progress.Epoch.Counter+1, uint64(max(now.UnixMilli(), 0)))
	w.proposal = segment.Epoch{Counter: counter, Publisher: w.options.Publisher}
}

// FinishClaim applies an origin's answer to claim. response is nil if the request failed.
func (w *Writer) FinishClaim(originName string, claim replication.Claim, response *replication.ClaimResponse, now time.Time) {
	origin := w.getOrigin(originName)
	origin.isClaiming, origin.claimAt = false, now.Add(replication.RetryDelay)
	if response == nil {
		w.standbyReason = cmp.Or(w.standbyReason, "no origin has answered the claim")
		return
	}
	w.mergeProgress(response.Inventory.Progress)
	origin.refusedUntil = now.Add(response.RetryAfter)
	switch {
	case response.Refusal != "":
		w.standbyReason = response.Refusal
		origin.claimAt = now.Add(min(max(response.RetryAfter, replication.RetryDelay), maxClaimRetryDelay))
	case claim.Epoch == w.progress.Epoch && claim.Epoch != w.epoch:
		if w.shouldDeferGrant(claim.Epoch, response.Heads, now) {
			w.standbyReason = "the grant lacks segments that another origin holds"
		} else {
			w.acceptGrant(claim.Epoch, response, now)
		}
	}
}

// shouldDeferGrant reports whether to wait for a grant of epoch with newer heads. An origin that does not
// reach its peer grants from its own records, and the writer would supersede the peer's newer ones with gaps.
func (w *Writer) shouldDeferGrant(epoch segment.Epoch, heads map[string]segment.Record, now time.Time) bool {
	if !slices.ContainsFunc(w.origins, func(origin *originView) bool { return origin.isReachable && w.hasNewerRecord(origin.inventory, heads) }) {
		return false
	}
	if w.deferredEpoch != epoch {
		w.deferredEpoch, w.deferredAt = epoch, now
	}
	return now.Sub(w.deferredAt) < maxGrantDeferral
}

// hasNewerRecord reports whether inventory has a record that is newer than both heads and the spool.
func (w *Writer) hasNewerRecord(inventory replication.Inventory, heads map[string]segment.Record) bool {
	for name, rendition := range inventory.Renditions {
		if len(rendition.Entries) == 0 {
			continue
		}
		entry := rendition.Entries[len(rendition.Entries)-1]
		isNewerThan := func(record segment.Record) bool {
			return cmp.Or(entry.Epoch.Compare(record.Epoch), cmp.Compare(entry.MSN, record.MSN)) > 0
		}
		var spooled *segment.Segment
		if own := w.renditions[name]; own != nil {
			spooled = own.segments.GetNewest()
		}
		if isNewerThan(heads[name]) && (spooled == nil || isNewerThan(spooled.Record)) {
			return true
		}
	}
	return false
}

// isSuperseded reports whether a higher epoch has replaced spooled, a record of rendition. Above that rendition's
// head, a record of any rendition counts: an epoch begins at the same MSN in all, and may have delivered only some.
func isSuperseded(r *replication.ClaimResponse, rendition string, spooled replication.Entry) bool {
	isAboveHead := spooled.MSN > r.Heads[rendition].MSN
	for name, inventory := range r.Inventory.Renditions {
		if (name == rendition || isAboveHead) && inventory.Supersedes(spooled) {
			return true
		}
	}
	return false
}

func (w *Writer) acceptGrant(epoch segment.Epoch, response *replication.ClaimResponse, now time.Time) {
	w.heads = map[string]segment.Record{}
	maps.Copy(w.heads, response.Heads)
	// The spool confirms an origin's old disk only if this publisher was the last to write.
	isConfirmed := !response.IsUnconfirmed
	for name, rendition := range replication.IterateSorted(w.renditions) {
		rendition.segments = rendition.segments.Remove(w.options.Disk, func(spooled *segment.Segment) bool {
			return isSuperseded(response, name, replication.DescribeSegment(spooled))
		})
		newest := rendition.segments.GetNewest()
		if newest == nil {
			delete(w.renditions, name)
			continue
		}
		if rendition.publishedMSN != nil && *rendition.publishedMSN > newest.MSN {
			rendition.publishedMSN, rendition.savedMSN = nil, nil // They covered superseded records.
		}
		w.progress.ObservePosition(newest.Epoch, replication.GetPosition(&newest.Record))
		if head, hasHead := w.heads[name]; !hasHead || cmp.Or(newest.Epoch.Compare(head.Epoch), cmp.Compare(newest.MSN, head.MSN)) >= 0 {
			w.heads[name], isConfirmed = newest.Record, true
		}
	}
	w.epoch, w.isGranted, w.forcedUntil, w.standbyReason = epoch, true, time.Time{}, ""
	w.sealed, w.minimums, w.lateEpoch = replication.Position{}, replication.Position{}, segment.Epoch{}
	if w.progress.Earlier == nil || !isConfirmed {
		w.minimums.MSN = uint64(max(now.Unix(), 0))
	}
	if w.progress.Earlier != nil {
		w.sealed = *w.progress.Earlier
	}
	w.raiseMinimums()
	w.updateStatus()
}
