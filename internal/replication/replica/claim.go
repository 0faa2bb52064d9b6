package replica

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// An origin handles a publisher's claim in these steps, and stops at the first refusal:
//
//  1. BeginClaim.
//  2. For at most ClaimSurveyTimeout, and in parallel: ask each peer origin to AcceptClaim, and ask the
//     tier below what it holds. Pass the answers to ObserveInventory and ObservePosition.
//  3. ConcludeClaim. From here on every reachable origin rejects the previous writer.
//  4. For at most ClaimRepairTimeout, wait until HasNewestRecords and until the epoch is durable.
//  5. BuildGrant.
const (
	// ClaimSurveyTimeout is the time after which a neighbor counts as unreachable during a claim.
	ClaimSurveyTimeout = 600 * time.Millisecond
	// ClaimRepairTimeout bounds the wait for newer records that neighbors hold.
	ClaimRepairTimeout = 600 * time.Millisecond

	// silentTargetDurations is how many target durations a writer may be silent before it can be replaced.
	silentTargetDurations = 2
	minTargetDuration     = time.Second
)

// BeginClaim returns a refusal if CheckClaim does, or if the grant's heads could be below a saved record. The
// writer would supersede that record.
func (r *Replica) BeginClaim(streamName string, claim replication.Claim, now time.Time) replication.ClaimResponse {
	if r.isAwaitingPeer(now) {
		return replication.ClaimResponse{Refusal: "the origin has restarted and waits for its peer's inventory"}
	}
	if r.hasRepair(func(repair *pendingRepair) bool {
		return repair.Stream == streamName && repair.isRecovery && repair.Entry.IsDurable && r.isBeyondNewest(repair)
	}) {
		return replication.ClaimResponse{Refusal: "the origin has restarted and is copying the newest segments"}
	}
	return r.CheckClaim(streamName, claim, now)
}

// CheckClaim returns a refusal unless claim may replace the stream's present writer. It adopts nothing.
// A writer whose highest MSN stands still can be replaced although it uploads, because it is too slow.
func (r *Replica) CheckClaim(streamName string, claim replication.Claim, now time.Time) replication.ClaimResponse {
	return r.checkSilence(streamName, claim, false, now)
}

// checkSilence implements CheckClaim. If countsEveryUpload, any new segment also shows an active writer.
func (r *Replica) checkSilence(streamName string, claim replication.Claim, countsEveryUpload bool, now time.Time) replication.ClaimResponse {
	r.detectPause(now)
	stream := r.ensureStream(streamName, now)
	if stream == nil {
		return replication.ClaimResponse{Refusal: fmt.Sprintf("the origin holds its limit of %d streams", MaxStreams)}
	}
	response := replication.ClaimResponse{Inventory: replication.Inventory{Progress: stream.progress}}
	present := stream.progress.Epoch
	activeAt := stream.activeAt
	if countsEveryUpload && stream.uploadedAt.After(activeAt) {
		activeAt = stream.uploadedAt
	}
	remainingSilence := silentTargetDurations*max(stream.targetDuration, minTargetDuration) - now.Sub(activeAt)
	switch {
	case claim.Epoch.Compare(present) < 0:
		response.Refusal = fmt.Sprintf("epoch %s is lower than the present epoch %s", claim.Epoch, present)
	case claim.Epoch == present, present == segment.Epoch{}, claim.IsForced, claim.LateEpoch == present:
	case claim.IsFirstOfProcess && claim.Epoch.GetPublisherID() == present.GetPublisherID():
	case !r.IsRecovered():
		// A recovering origin accepts no upload, so it has no evidence of a live writer. It still adopts
		// the epoch, or it could accept the previous writer's uploads a moment later.
	case remainingSilence > 0:
		response.Refusal, response.RetryAfter = fmt.Sprintf("the writer of epoch %s is active", present), remainingSilence
	}
	return response
}

// AcceptClaim adopts the claimed epoch if CheckClaim permits it. The inventory in its answer is taken
// after the previous writer has been fenced.
func (r *Replica) AcceptClaim(streamName string, claim replication.Claim, now time.Time) replication.ClaimResponse {
	if response := r.CheckClaim(streamName, claim, now); response.Refusal != "" {
		return response
	}
	r.mergeProgress(streamName, r.streams[streamName], replication.Progress{Epoch: claim.Epoch}, now)
	return replication.ClaimResponse{Inventory: r.BuildInventory(streamName)}
}

// ConcludeClaim adopts the claimed epoch unless a peer refused or the survey revealed a live writer.
// peerResponses has one element for each peer that answered.
func (r *Replica) ConcludeClaim(streamName string, claim replication.Claim, peerResponses []replication.ClaimResponse, now time.Time) replication.ClaimResponse {
	for _, response := range peerResponses {
		if response.Refusal != "" {
			return response
		}
	}
	if claim.ReplacesLateWriter() && len(peerResponses) == 0 && r.hasPeer(streamName) {
		return replication.ClaimResponse{Refusal: "replacing a late writer needs the peer's consent, and this origin does not reach it"}
	}
	if claim.IsContested && len(peerResponses) == 0 {
		return replication.ClaimResponse{Refusal: "the publisher reaches an origin that sees an active writer, and this origin does not reach it"}
	}
	// Without consent, the slow link may be this origin's, and the writer may be further ahead on the peer.
	if response := r.checkSilence(streamName, claim, len(peerResponses) == 0, now); response.Refusal != "" {
		return response
	}
	return r.AcceptClaim(streamName, claim, now)
}

// BuildGrant returns the final answer to a concluded claim, or a refusal if a higher epoch has appeared since.
// It also refuses to replace a late writer before HasNewestRecords: the new writer would supersede those records.
func (r *Replica) BuildGrant(streamName string, claim replication.Claim, now time.Time) replication.ClaimResponse {
	response := r.AcceptClaim(streamName, claim, now)
	if response.Refusal != "" {
		return response
	}
	if claim.ReplacesLateWriter() && !r.HasNewestRecords(streamName) {
		return replication.ClaimResponse{Refusal: "the origin is copying the late writer's newest segments", Inventory: replication.Inventory{Progress: response.Inventory.Progress}}
	}
	stream := r.streams[streamName]
	response.IsUnconfirmed = !stream.isConfirmed
	response.Heads = map[string]segment.Record{}
	for name, rendition := range stream.renditions {
		if newest := rendition.segments.GetNewest(); newest != nil {
			response.Heads[name] = newest.Record
		}
	}
	return response
}
