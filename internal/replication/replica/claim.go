package replica

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// An origin handles a publisher's claim in these steps, and stops at the first refusal:
//
//  1. If MayWriterBeUnreachable: ask the tier below for its heads, and call IsWriterUnreachable and IsInMinority.
//     Then BeginClaim and BuildConsentRequest. After a refusal, see GetEarlySurveyDelay.
//  2. In parallel: ask each peer origin to AcceptClaim, for at most GetConsentTimeout, and ask the tier below what it holds,
//     for at most ClaimSurveyTimeout. Pass the answers to ObserveInventory and ObservePosition. Stop once AreConsentsSufficient.
//     Every WitnessDelay without a consent, survey the tree, and stop if ObserveWitnesses is true. That skips the checks of step 3.
//  3. CheckUnansweredClaim if there is a tier below and nobody answered. RefuseMinorityClaim if no peer answered, MayLinkHideWriter and IsInMinority.
//     Then ConcludeClaim. From here on every reachable origin rejects the previous writer. BeginGrant and EndGrant enclose the remaining steps.
//  4. If NeedsTreeSurvey: survey the tree, with BuildFence if a consent is missing, until HasCoveringTier.
//     Call EvaluateTier for each tier down to that one. Pass the inventories of the holders to ObserveInventory. If no tier covers, see ObserveUnreachablePath.
//     Steps 4 to 6 have nothing to wait for once SkipsRecords.
//  5. Wait until the epoch is durable and, for at most GetCopyTimeout, until HasNewestRecords. Then SettleSkip.
//  6. Pass the parts of the neighbors and holders to StorePart.
//  7. BuildGrant.
const (
	// ClaimSurveyTimeout is the time after which a neighbor counts as unreachable during a claim.
	ClaimSurveyTimeout = 600 * time.Millisecond
	// ClaimRepairTimeout bounds the wait for newer records that neighbors hold.
	ClaimRepairTimeout = 600 * time.Millisecond
	// MaxPeerUpdateInterval is the longest time between two ObservePeerUpdate calls for a running peer, less the round trip.
	MaxPeerUpdateInterval = 500 * time.Millisecond

	// minConsentTimeout lets a nearby peer answer that has just resumed.
	minConsentTimeout = 50 * time.Millisecond
	// maxCopyWait bounds the wait for the previous writer's newest records. That writer is fenced meanwhile.
	maxCopyWait = 3 * time.Second
	// maxUnconsentedWait bounds the wait for a live writer's copies of the records on a failed peer. It is one window of
	// 1 s segments, after which no viewer needs them.
	maxUnconsentedWait = 30 * time.Second
	// maxStallingWait replaces it while relays answer this origin, so that a takeover would reach their viewers. It covers
	// the time in which a writer gives up a hung origin and says so.
	maxStallingWait = 1500 * time.Millisecond
	// queuedRequestDuration covers the time that an origin needs to read what was queued during its pause.
	queuedRequestDuration = 2 * time.Second
	// maxRelayAnswerInterval exceeds the interval between the surveys of a standby's repeated claims.
	maxRelayAnswerInterval = 2 * ClaimSurveyTimeout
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
func (r *Replica) CheckClaim(streamName string, claim replication.Claim, now time.Time) replication.ClaimResponse {
	return r.checkClaim(streamName, claim, false, now)
}

// BuildConsentRequest returns the argument of a peer's AcceptClaim for a claim that BeginClaim has just permitted.
func (r *Replica) BuildConsentRequest(streamName string, claim replication.Claim, now time.Time) replication.Claim {
	stream := r.streams[streamName]
	claim.IsWriterLate, claim.LastDelivery = stream != nil && stream.isWriterLate(now), nil
	if stream != nil && (stream.lease.IsSilent(now) || stream.lease.IsPartOverdue(now)) {
		claim.LastDelivery = r.describeDelivery(streamName)
	}
	return claim
}

func (r *Replica) describeDelivery(streamName string) *replication.Delivery {
	stream := r.streams[streamName]
	delivery := &replication.Delivery{Epoch: stream.progress.Epoch, Ends: map[string]replication.RenditionEnd{}}
	for name, rendition := range stream.renditions {
		if newest := rendition.segments.GetNewest(); newest != nil {
			delivery.Ends[name] = replication.RenditionEnd{MSN: newest.MSN, PartCount: len(r.GetOpenSegment(streamName, name))}
		}
	}
	return delivery
}

// GetConsentTimeout returns how long a claim waits for the consent of the origin peerName. The time for which that
// peer's next update has been overdue counts towards ClaimSurveyTimeout, so a paused peer does not delay a takeover.
func (r *Replica) GetConsentTimeout(peerName string, now time.Time) time.Duration {
	updatedAt, hasAnswered := r.peerUpdatedAt[peerName]
	if !hasAnswered {
		return ClaimSurveyTimeout
	}
	overdue := min(now.Sub(updatedAt)-MaxPeerUpdateInterval, now.Sub(r.observingSince))
	return max(ClaimSurveyTimeout-max(overdue, 0), minConsentTimeout)
}

// checkClaim implements CheckClaim. isChecked is true if either origin's CheckClaim has just permitted claim.
func (r *Replica) checkClaim(streamName string, claim replication.Claim, isChecked bool, now time.Time) replication.ClaimResponse {
	r.detectPause(now)
	r.detectIsolation(now)
	stream := r.ensureStream(streamName, now)
	if stream == nil {
		return replication.ClaimResponse{Refusal: streamLimitRefusal, IsAtStreamLimit: true}
	}
	if stream.pendingGrantCount > 0 {
		stream.lease.PostponeStart(now)
	}
	response := replication.ClaimResponse{
		Inventory: replication.Inventory{Progress: stream.progress},
		LateEpoch: stream.lateEpoch, IsWriterBehind: stream.lease.GetCondition(now).IsBehind(), WriterEncoder: stream.writerEncoder,
	}
	present, remaining := stream.progress.Epoch, stream.lease.GetRemaining(claim.Deficit, now)
	switch {
	case claim.Epoch.Compare(present) < 0:
		response.Refusal = fmt.Sprintf("epoch %s is lower than the present epoch %s", claim.Epoch, present)
	case !r.IsRecovered():
		// A recovering origin accepts no upload, so it has no evidence of a live writer. It still adopts
		// the epoch, or it could accept the previous writer's uploads a moment later.
	case isChecked && !stream.lease.CanRefute(claim.IsWriterLate):
		// The peer has observed the writer while this origin was stopped, paused or isolated.
	case isChecked && stream.lease.HasBegun() && claim.LastDelivery.Covers(r.describeDelivery(streamName)):
		// The peer has waited in vain since it received all that this origin has, which may have queued during a pause.
	case needsExpiry(claim, present) && remaining > 0:
		response.Refusal, response.RetryAfter = fmt.Sprintf("the writer of epoch %s is active", present), remaining
		response.SilentAfter, stream.unconsentedAt = stream.lease.GetSilenceDeadline().Sub(now), time.Time{}
	}
	return response
}

// needsExpiry reports whether claim must wait until the lease of the epoch present has expired. A claim
// that either origin has adopted has already fenced that writer.
func needsExpiry(claim replication.Claim, present segment.Epoch) bool {
	isRestart := claim.IsFirstOfProcess && claim.Epoch.GetPublisherID() == present.GetPublisherID()
	isAdopted := claim.Epoch == present || claim.Epoch == claim.Progress.Epoch
	return !claim.IsForced && !claim.IsWriterUnreachable && !isRestart && !isAdopted && present != segment.Epoch{}
}

// MayRequestBeStale reports whether a request for consent that is read at now may have been queued during a pause. The owner
// then calls AcceptClaim only if the sender still waits: it may have found the writer active since, and otherwise asks again.
// It is false if the link had failed before the pause, because the next request may then arrive too late to prevent a skip.
func (r *Replica) MayRequestBeStale(now time.Time) bool {
	r.detectPause(now)
	return now.Sub(r.connectedPauseEndedAt) < queuedRequestDuration
}

// AcceptClaim adopts an epoch that either origin's CheckClaim has permitted, unless this origin objects. The inventory in its answer is taken
// after the previous writer has been fenced.
func (r *Replica) AcceptClaim(streamName string, claim replication.Claim, now time.Time) replication.ClaimResponse {
	response := r.checkClaim(streamName, claim, true, now)
	if response.Refusal != "" {
		return response
	}
	stream := r.streams[streamName]
	previous := stream.progress.Epoch
	r.mergeProgress(streamName, stream, replication.Progress{Epoch: claim.Epoch}, now)
	if claim.IsWriterUnreachable && previous != claim.Epoch {
		stream.lateEpoch = previous
	}
	if claim.IsWriterUnreachable {
		stream.link.slowAt = now
	}
	return replication.ClaimResponse{Inventory: r.BuildInventory(streamName), LateEpoch: stream.lateEpoch, HasSeenLiveWriter: !stream.liveAt.IsZero(), IsRestored: r.isRestored(stream)}
}

// CheckUnansweredClaim is CheckClaim for an origin that neither its peer nor any node of the tier below has answered.
// That origin is slow or cut off itself, so it cannot tell whether the writer runs, and its grant would reach no viewer. If hasChildren,
// relays do fetch from it, and it refuses only for maxUnconsentedWait.
func (r *Replica) CheckUnansweredClaim(streamName string, claim replication.Claim, hasChildren bool, now time.Time) replication.ClaimResponse {
	response, stream := r.CheckClaim(streamName, claim, now), r.streams[streamName]
	if response.Refusal == "" && needsExpiry(claim, stream.progress.Epoch) && (stream.awaitConsent(maxUnconsentedWait, now) || !hasChildren) {
		response.Refusal = "the writer may be running, and no other node has answered this origin"
	}
	return response
}

func (s *replicaStream) isWriterRunning(now time.Time) bool {
	return now.Sub(s.reportedAt) < s.lease.GetSilenceTimeout()
}

// awaitConsent starts the wait if necessary, and reports whether it has lasted less than timeout.
func (s *replicaStream) awaitConsent(timeout time.Duration, now time.Time) bool {
	if s.unconsentedAt.IsZero() {
		s.unconsentedAt = now
	}
	return now.Sub(s.unconsentedAt) < timeout
}

// ConcludeClaim adopts the claimed epoch unless a peer refused or the survey revealed a live writer.
// peerResponses has one element for each peer that answered. isWitnessed is the result of ObserveWitnesses.
func (r *Replica) ConcludeClaim(streamName string, claim replication.Claim, peerResponses []replication.ClaimResponse, isWitnessed bool, now time.Time) replication.ClaimResponse {
	for _, response := range peerResponses {
		if response.Refusal != "" {
			return response
		}
	}
	response := r.CheckClaim(streamName, claim, now)
	if response.Refusal != "" {
		return response
	}
	stream, mayBeAhead := r.streams[streamName], false
	for _, consent := range peerResponses {
		stream.hasPeerSeenWriter, stream.isPeerRestored = consent.HasSeenLiveWriter, consent.IsRestored
	}
	if len(peerResponses) == 0 && !claim.IsWriterUnreachable && !isWitnessed {
		if response.Refusal = stream.checkWithoutConsent(claim, now); response.Refusal != "" {
			response.IsExpired = true
			return response
		}
		mayBeAhead = stream.mayWriterBeAhead(claim, now)
	}
	if response = r.AcceptClaim(streamName, claim, now); mayBeAhead || claim.IsWriterUnreachable {
		stream.skip.cause, stream.skip.needsFence = &claim, len(peerResponses) == 0
	}
	return response
}

// BeginGrant suspends the lease of the epoch that ConcludeClaim has just adopted, because its writer cannot deliver before
// its grant. Until EndGrant, this origin refuses other publishers' claims, and its consent to them.
func (r *Replica) BeginGrant(streamName string) { r.streams[streamName].pendingGrantCount++ }

// EndGrant follows every BeginGrant. The claimant gets a whole silence timeout to deliver, or to repeat its claim.
func (r *Replica) EndGrant(streamName string, claim replication.Claim, now time.Time) {
	if stream := r.streams[streamName]; stream != nil && stream.progress.Epoch == claim.Epoch {
		stream.pendingGrantCount = max(stream.pendingGrantCount-1, 0) // ensureStream may have replaced the stream since BeginGrant.
		stream.lease.PostponeStart(now)
	}
}

// checkWithoutConsent returns why an origin that does not reach its peer refuses claim although the lease has expired, or "".
func (s *replicaStream) checkWithoutConsent(claim replication.Claim, now time.Time) string {
	timeout := maxUnconsentedWait
	// A writer that has stopped becomes silent soon, and no MSN need be skipped then.
	if claim.AcceptsSkips && s.reportedAt.After(s.unconsentedAt) && now.Sub(s.relayAnsweredAt) <= maxRelayAnswerInterval && now.Sub(s.relaysAnswerSince) >= maxStallingWait {
		timeout = maxStallingWait
	}
	switch isWaiting := s.mayWriterBeAhead(claim, now) && s.awaitConsent(timeout, now); {
	case claim.IsContested:
		return "the publisher reaches an origin that sees an active writer, and this origin does not reach it"
	case isWaiting:
		return "the writer may be further ahead on the other origin, which this origin does not reach"
	}
	return ""
}

// mayWriterBeAhead reports whether a running writer may have delivered more to the peer that has not answered claim.
func (s *replicaStream) mayWriterBeAhead(claim replication.Claim, now time.Time) bool {
	if !needsExpiry(claim, s.progress.Epoch) || s.isSoleOrigin || claim.IsCorroborated {
		return false
	}
	if s.lease.IsPartOverdue(now) && min(now.Sub(s.deliveredAt), now.Sub(s.uploadedAt), now.Sub(s.reportedAt)) >= replication.PartSilenceTimeout {
		return false
	}
	// The slow link may be this origin's own. The writer then has the only reachable copies of what the peer listed.
	timeout := s.lease.GetSilenceTimeout()
	isDelivering := !s.lease.IsSilent(now) || now.Sub(s.uploadedAt) < timeout
	hasOnlyCopy := s.isWriterRunning(now) && (s.lacksParts || s.lacksRecordOf(s.progress) || s.lacksRecordOf(claim.Progress))
	return isDelivering || hasOnlyCopy
}

// lacksRecordOf reports whether the present writer's position in knownProgress is above a rendition's newest record.
func (s *replicaStream) lacksRecordOf(knownProgress replication.Progress) bool {
	if knownProgress.Current == nil || knownProgress.Epoch != s.progress.Epoch {
		return false
	}
	for name, msn := range knownProgress.Current.MSNs {
		if rendition := s.renditions[name]; rendition != nil && len(rendition.segments) > 0 && rendition.segments.GetNewest().MSN < msn {
			return true
		}
	}
	return false
}

// BuildGrant returns the final answer to a concluded claim, or a refusal if a higher epoch has appeared since.
// It also refuses before HasNewestRecords, for at most maxCopyWait: the new writer would supersede those records.
func (r *Replica) BuildGrant(streamName string, claim replication.Claim, now time.Time) replication.ClaimResponse {
	response := r.AcceptClaim(streamName, claim, now)
	if response.Refusal != "" {
		return response
	}
	stream := r.streams[streamName]
	if now.Sub(stream.activeAt) < maxCopyWait && !r.SkipsRecords(streamName) && !r.HasNewestRecords(streamName) {
		return replication.ClaimResponse{Refusal: "the origin is copying the previous writer's newest segments", Inventory: replication.Inventory{Progress: stream.progress}}
	}
	response.IsUnconfirmed, response.PublishedMSNs = !r.isConfirmed(stream), stream.receipts.getPublishedMSNs(claim.Epoch)
	response.IsRestored = r.areOriginsRestored(stream)
	if !stream.deliveredAt.IsZero() {
		response.Silence = now.Sub(stream.deliveredAt)
	}
	response.Heads, response.Skipped, response.IsWriterUnreachable = map[string]segment.Record{}, stream.skip.position, stream.skip.isWriterUnreachable
	response.OpenSegments, response.Arrivals = r.listOpenSegments(streamName), map[string][]replication.Arrival{}
	for name, rendition := range stream.renditions {
		if newest := rendition.segments.GetNewest(); newest != nil {
			response.Heads[name], response.Arrivals[name] = newest.Record, rendition.segments.ListArrivals()
		}
	}
	return response
}
