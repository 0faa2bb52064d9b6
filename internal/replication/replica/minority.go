package replica

import (
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
)

// A congested link to an origin's site drops the consent requests and the writer's segments for seconds, as a split network does. But it still
// carries a new epoch, which fences the writer. An origin that reaches only a minority of the relays therefore keeps a writer behind such a link.

const (
	// slowLinkRetention is how long the link to the writer counts as slow after the last evidence.
	slowLinkRetention = 30 * time.Second
	// slowLinkSilenceTimeout is the time without a message from the writer after which a slow link counts as a split network.
	slowLinkSilenceTimeout = 10 * time.Second
)

// writerLink is the evidence on the link between an origin and the present writer.
type writerLink struct {
	// heardAt is the time of the last message that showed the writer running. slowAt is the time of the last evidence of a slow link.
	heardAt, slowAt time.Time
	// isEncoderFailing is true if the writer's last report lacked the stream, or had an encoder that is behind.
	isEncoderFailing bool
}

// isPeerOverdue reports whether a peer has missed an update while this origin was running. Without that, a late
// or replaced writer is no evidence on the link: its source may have paused, or an operator may have replaced it.
func (r *Replica) isPeerOverdue(now time.Time) bool {
	for _, updatedAt := range r.peerUpdatedAt {
		if now.Sub(updatedAt) > 2*MaxPeerUpdateInterval {
			return now.Sub(r.tickedAt) <= pauseThreshold
		}
	}
	return false
}

// observeRunningWriter records a report, record or announcement of the present writer. It precedes the renewal of the leases.
func (s *replicaStream) observeRunningWriter(isPeerOverdue bool, now time.Time) {
	if s.link.heardAt = now; isPeerOverdue && !s.link.isEncoderFailing && s.receivedLease.HasBegun() && s.receivedLease.GetRemaining(lease.Deficit{}, now) == 0 {
		s.link.slowAt = now
	}
}

// MayLinkHideWriter reports whether a slow link can explain the expiry of the lease that claim needs. If no peer
// answers, the owner then calls IsInMinority. A publisher that was replaced for its link claims as behind.
func (r *Replica) MayLinkHideWriter(streamName string, claim replication.Claim, now time.Time) bool {
	stream := r.streams[streamName]
	return stream != nil && needsExpiry(claim, stream.progress.Epoch) && !stream.isSoleOrigin && !stream.link.isEncoderFailing && !claim.IsCorroborated &&
		(now.Sub(stream.link.slowAt) < slowLinkRetention || claim.Deficit.IsBehind) && now.Sub(stream.link.heardAt) < slowLinkSilenceTimeout
}

// IsInMinority reports whether most nodes of tier are unreachable, or keep up with the writer while this origin does not. If exactly half do,
// isTied is true and the owner repeats the call for the next tier. A tie in the last tier permits only a claimant that keeps up.
func (r *Replica) IsInMinority(streamName string, claim replication.Claim, tier TierHeads) (isInMinority, isTied bool) {
	ownRanges, otherSideCount := peer.DescribeStream(r.options.Cache.Stream(streamName)), tier.UnreachableCount
	var announced replication.Position
	if stream := r.streams[streamName]; stream != nil && stream.progress.Current != nil {
		announced = *stream.progress.Current
	}
	for _, heads := range tier.Answers {
		keepsUp, isAhead := true, false
		for name, held := range heads.Renditions {
			own, isHeld := ownRanges[name]
			keepsUp = keepsUp && held.Last+minLagSegments > announced.MSNs[name]
			isAhead = isAhead || isHeld && held.Last >= own.Last+minLagSegments
		}
		if keepsUp && isAhead {
			otherSideCount++
		}
	}
	nodeCount := len(tier.Answers) + tier.UnreachableCount
	isTied = nodeCount > 0 && 2*otherSideCount == nodeCount
	return 2*otherSideCount > nodeCount || isTied && claim.Deficit.IsBehind, isTied
}

// RefuseMinorityClaim returns the answer of an origin that IsInMinority and has no peer's consent.
func (r *Replica) RefuseMinorityClaim(streamName string, claim replication.Claim, now time.Time) replication.ClaimResponse {
	response := r.CheckClaim(streamName, claim, now)
	if response.Refusal == "" {
		response.Refusal, response.IsExpired = "the writer may be running behind a slow link, and most relays are beyond that link too", true
		r.streams[streamName].unconsentedAt = time.Time{}
	}
	return response
}
