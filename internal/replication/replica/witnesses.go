package replica

import (
	"maps"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// An origin that hears neither the writer nor its peer cannot tell whether both have failed or it is cut off itself. The tier below can.
// If all of it answers and gets nothing new either, the writer reaches no viewer, whatever it does on the other origin. Those nodes
// then replace the peer's consent, and a cache.Fence keeps them from listing what that origin may yet send.
// See journal/design/storage/takeover-beside-hung-nodes.md.

// WitnessDelay is how long a claim waits for its peer's consent before it asks the tier below, and between two such surveys.
const WitnessDelay = 100 * time.Millisecond

// earlySurveyLead is the time before the end of a lease at which a survey starts. A punctual writer has at least 1 s left.
const earlySurveyLead = 900 * time.Millisecond

// witnessedEnds holds the furthest that the tier below has held each rendition since since.
type witnessedEnds struct {
	ends  map[string]cache.End
	since time.Time
}

func getEnd(held peer.Range) cache.End { return cache.End{MSN: held.Last, PartCount: held.PartCount} }

// ObserveWitnesses reports whether tiers, the result of a survey for claim, show that the present writer reaches no relay.
func (r *Replica) ObserveWitnesses(streamName string, claim replication.Claim, tiers []TierHeads, now time.Time) bool {
	stream, fence := r.streams[streamName], r.BuildFence(streamName, claim.Epoch)
	if fence == nil || len(tiers) == 0 || !r.HasCoveringTier(streamName, tiers[:1], now) {
		return false
	}
	ends := maps.Clone(fence.Ends)
	for _, heads := range tiers[0].Answers {
		for name, held := range heads.Renditions {
			if own, isHeld := ends[name]; isHeld && getEnd(held).Compare(own) > 0 {
				ends[name] = getEnd(held)
			}
		}
	}
	if !maps.Equal(ends, stream.witnessed.ends) {
		stream.witnessed = witnessedEnds{ends, now}
	}
	// The lease may have ended for a deficit or a broken connection of this origin alone, between two punctual deliveries.
	if !stream.lease.IsPartOverdue(now) && now.Sub(stream.deliveredAt) < stream.lease.GetSilenceTimeout()*3/4 {
		return false
	}
	// The writer's last part may have reached the other origin alone. The next one is then overdue too if the tier stands still.
	partTarget := stream.lease.GetPartTarget()
	return maps.Equal(ends, fence.Ends) || partTarget > 0 && now.Sub(stream.witnessed.since) > partTarget
}

// BuildFence returns the fence for a grant of epoch. It is nil unless the newest media of the earlier epochs is another publisher's:
// the spool of a restarted one may hold more.
func (r *Replica) BuildFence(streamName string, epoch segment.Epoch) *cache.Fence {
	stream, fence := r.streams[streamName], &cache.Fence{Epoch: epoch, Ends: map[string]cache.End{}}
	if stream == nil {
		return nil
	}
	var previous segment.Epoch
	for name, rendition := range stream.renditions {
		for record := range rendition.segments.IterateCurrent() {
			if record.Epoch.Compare(epoch) >= 0 {
				break
			}
			if fence.Ends[name] = (cache.End{MSN: record.MSN}); record.Epoch.Compare(previous) > 0 {
				previous = record.Epoch
			}
		}
		if open := r.GetOpenSegment(streamName, name); len(open) > 0 && open[0].Epoch.Compare(epoch) < 0 {
			fence.Ends[name] = cache.End{MSN: open[0].MSN - 1, PartCount: len(open)}
		}
	}
	if len(fence.Ends) == 0 || previous.GetPublisherID() == epoch.GetPublisherID() {
		return nil
	}
	return fence
}

// GetEarlySurveyDelay returns when the owner calls NeedsEarlySurvey after refusal. isDue is false if another claim arrives before that.
func GetEarlySurveyDelay(refusal replication.ClaimResponse) (delay time.Duration, isDue bool) {
	const maxClaimInterval = 500 * time.Millisecond
	delay = max(refusal.SilentAfter-earlySurveyLead, 0)
	return delay, refusal.RetryAfter > 0 && delay < maxClaimInterval
}

// NeedsEarlySurvey reports whether the owner should survey the tree now, although the lease has not expired: the writer and a peer
// are both overdue. The claim that follows the expiry then need not wait for the nodes that hang with them.
func (r *Replica) NeedsEarlySurvey(streamName string, now time.Time) bool {
	stream := r.streams[streamName]
	if stream == nil || stream.lease.GetSilenceDeadline().Sub(now) > earlySurveyLead || now.Sub(stream.surveyedAt) < 2*earlySurveyLead {
		return false
	}
	for _, updatedAt := range r.peerUpdatedAt {
		if now.Sub(updatedAt) > MaxPeerUpdateInterval+WitnessDelay {
			stream.surveyedAt = now
		}
	}
	return stream.surveyedAt.Equal(now)
}
