package writer

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// StartClaim returns the claim to send to an origin now, if any. The owner calls FinishClaim afterwards.
// It may also accept a grant that was pending.
func (w *Writer) StartClaim(originName string, now time.Time) (replication.Claim, bool) {
	if w.resolvePendingGrant(now); w.IsActive() {
		return replication.Claim{}, false
	}
	origin, isForced := w.getOrigin(originName), now.Before(w.forcedUntil)
	if origin.isClaiming || now.Before(origin.claimAt) || !now.Before(w.demandUntil) && !isForced {
		return replication.Claim{}, false
	}
	if w.proposal.Counter == 0 || w.proposal.Compare(w.progress.Epoch) < 0 {
		w.raiseProposal(now)
	}
	origin.isClaiming, origin.claimedAt = true, now
	claim := replication.Claim{
		Epoch: w.proposal, IsFirstOfProcess: !w.isGranted, IsForced: isForced, IsCorroborated: true,
		AcceptsOpenRecords: !w.needsPartBodies, AcceptsSkips: true, IsSoleOrigin: true,
		Progress: w.progress, Deficit: w.getDeficit(origin.writerEncoder, now), SentAt: now,
	}
	for _, other := range w.origins {
		if other != origin {
			endedPause := max(other.pauseAllowance-claim.Deficit.Overdue, 0)
			claim.IsContested = claim.IsContested || !isForced && other.refusedUntil.Sub(now)-endedPause > contestMargin
			claim.IsSoleOrigin = claim.IsSoleOrigin && !other.isTimely()
			claim.IsCorroborated = claim.IsCorroborated && other.isReachable && other.isExpired
		}
	}
	return claim, true
}

// GetNextClaimTime returns the earliest time at which StartClaim returns another claim for an origin.
func (w *Writer) GetNextClaimTime(originName string) time.Time {
	return w.getOrigin(originName).claimAt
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
	if origin.isExpired = response != nil && response.IsExpired; response == nil {
		w.standbyReason = cmp.Or(w.standbyReason, "no origin has answered the claim")
		return
	}
	w.mergeProgress(response.Inventory.Progress)
	w.observeStreamLimit(response, now)
	w.detectSlowLink(response, now)
	silentAfter := response.SilentAfter
	if claim.Deficit.PartInterval > 0 {
		silentAfter = min(silentAfter, replication.PartSilenceTimeout)
	}
	origin.refusedUntil, origin.writerEncoder = now.Add(max(response.RetryAfter, silentAfter)), response.WriterEncoder
	origin.pauseAllowance = min(claim.Deficit.Overdue, max(response.RetryAfter-silentAfter, 0))
	switch {
	case response.Refusal != "":
		w.standbyReason = response.Refusal
		// RetryAfter applies only to an equal deficit. Counted from claimedAt, the next claim arrives as the lease ends.
		if response.RetryAfter > 0 && claim.Deficit.IsBehind == w.getDeficit(origin.writerEncoder, now).IsBehind {
			origin.claimAt = origin.claimedAt.Add(min(max(response.RetryAfter, minClaimInterval), maxClaimRetryDelay))
		}
	case claim.Epoch == w.progress.Epoch && claim.Epoch != w.epoch:
		w.addGrant(origin, claim.Epoch, response, now)
		w.resolvePendingGrant(now)
	}
}
