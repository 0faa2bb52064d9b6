package origin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
)

// surveyTree descends the tree to the first tier that covers the rest. It schedules repairs from the nodes that are ahead of this origin,
// and returns them. isFenced is true if that tier refuses whatever the previous writer may yet deliver through another origin.
func (o *Origin) surveyTree(ctx context.Context, stream string, claim replication.Claim, first consultation) (holders []*neighbor, isFenced bool) {
	var needsSurvey bool
	var fence *cache.Fence
	o.update(func(time.Time) {
		needsSurvey = !o.replica.SkipsRecords(stream) && o.replica.NeedsTreeSurvey(stream, first.consents, first.peerCount)
		if !first.hasAllConsents() {
			fence = o.replica.BuildFence(stream, claim.Epoch)
		}
	})
	if !needsSurvey {
		return nil, false
	}
	if fence != nil {
		go o.raiseFence(stream, *fence)
	}
	hasAnswer, isComplete := first.hasRelayAnswered, true
	for nextIndex := 0; len(o.listRelays(nextIndex)) > 0; {
		tiers := o.surveyHeads(ctx, stream, fence, func(tiers []replica.TierHeads) (isEnough bool) {
			o.update(func(now time.Time) {
				isEnough = o.replica.HasCoveringTier(stream, tiers[min(nextIndex, len(tiers)):], now)
			})
			return isEnough
		})
		// A covering tier whose holder fails covers nothing, and the tiers below it have then not been awaited.
		for isCovering := false; !isCovering && nextIndex < len(tiers); nextIndex++ {
			var tierHolders []*neighbor
			tierHolders, isCovering, isComplete = o.copyFromTier(ctx, stream, nextIndex, tiers[nextIndex])
			holders, hasAnswer = append(holders, tierHolders...), hasAnswer || len(tiers[nextIndex].Answers) > 0
			if isCovering && isComplete {
				return holders, fence != nil
			}
		}
	}
	// An origin that no relay answers is cut off itself. Its skip would make all viewers repeat the time until it returns.
	if !isComplete && hasAnswer {
		o.update(func(time.Time) { o.replica.ObserveUnreachablePath(stream, claim, first.hasAllConsents()) })
	}
	return holders, false
}

// copyFromTier schedules repairs from the holders among tier, whose Neighbor.IntermediateTierCount is tierIndex. isComplete is true
// if all its nodes have answered, and all holders have proven their records.
func (o *Origin) copyFromTier(ctx context.Context, stream string, tierIndex int, tier replica.TierHeads) (holders []*neighbor, isCovering, isComplete bool) {
	var names []string
	o.update(func(now time.Time) {
		names, isCovering = o.replica.EvaluateTier(stream, tier.Answers, tier.NodeCount, now)
	})
	nodes := o.listRelays(tierIndex)
	if index := slices.IndexFunc(nodes, func(asked *neighbor) bool { _, hasAnswered := tier.Answers[asked.Name]; return !hasAnswered }); index >= 0 {
		o.options.Logger.Warn("nodes did not answer before a grant", "stream", stream,
			"node_count", tier.NodeCount-len(tier.Answers), "tier_size", tier.NodeCount, "example", nodes[index].Name)
	}
	holders = slices.DeleteFunc(nodes, func(other *neighbor) bool { return !slices.Contains(names, other.Name) })
	failedHolders := o.surveyNeighbors(ctx, holders, replica.ClaimSurveyTimeout, func(ctx context.Context, asked *neighbor) error {
		return o.askInventory(ctx, asked, stream)
	})
	return holders, isCovering, len(tier.Answers) == tier.NodeCount && len(failedHolders) == 0
}

// raiseFence sends the relays a higher fence whenever this origin gets more of the previous writer's media, until sent would expire.
func (o *Origin) raiseFence(stream string, sent cache.Fence) {
	ctx, cancel := context.WithTimeout(o.ctx, cache.FenceDuration)
	defer cancel()
	ticker := time.NewTicker(replication.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		o.mu.Lock()
		current := o.replica.BuildFence(stream, sent.Epoch)
		o.mu.Unlock()
		if current != nil && current.Exceeds(sent) {
			sent = *current
			go o.surveyHeads(o.ctx, stream, current, func([]replica.TierHeads) bool { return false })
		}
	}
}

// listRelays is listNeighbors without the other origins.
func (o *Origin) listRelays(intermediateTierCount int) []*neighbor {
	return slices.DeleteFunc(o.listNeighbors(intermediateTierCount), func(other *neighbor) bool { return other.IsOrigin })
}

// newHeadsSurvey returns a function that asks the relays with a Neighbor.IntermediateTierCount once. It is not safe for concurrent use.
func (o *Origin) newHeadsSurvey(ctx context.Context, stream string) func(tierIndex int) replica.TierHeads {
	var tiers []replica.TierHeads
	return func(tierIndex int) replica.TierHeads {
		isSettled := func(tiers []replica.TierHeads) bool {
			return tierIndex < len(tiers) && tiers[tierIndex].AwaitedCount == 0
		}
		if !isSettled(tiers) && len(o.listRelays(tierIndex)) > 0 {
			tiers = o.surveyHeads(ctx, stream, nil, isSettled)
		}
		if tierIndex >= len(tiers) {
			return replica.TierHeads{}
		}
		return tiers[tierIndex]
	}
}

// checkWriterUnreachable returns the value of claim.IsWriterUnreachable.
func (o *Origin) checkWriterUnreachable(ctx context.Context, stream string, claim replication.Claim) (isUnreachable bool) {
	var needsTier bool
	o.update(func(now time.Time) { needsTier = o.replica.MayWriterBeUnreachable(stream, claim, now) })
	getTier := o.newHeadsSurvey(ctx, stream)
	for tierCount := 0; needsTier; tierCount++ {
		answers := getTier(tierCount).Answers
		o.update(func(now time.Time) {
			isUnreachable, needsTier = o.replica.IsWriterUnreachable(stream, claim, answers, now)
		})
	}
	return isUnreachable && !o.checkMinority(stream, claim, getTier)
}

// checkMinority returns the result of replica.Replica.IsInMinority for the first tier that is not tied, or else for the last.
func (o *Origin) checkMinority(stream string, claim replication.Claim, getTier func(int) replica.TierHeads) (isInMinority bool) {
	for tierCount, isTied := 0, true; isTied && len(o.listRelays(tierCount)) > 0; tierCount++ {
		tier := getTier(tierCount)
		o.update(func(time.Time) { isInMinority, isTied = o.replica.IsInMinority(stream, claim, tier) })
	}
	return isInMinority
}

// startMinorityCheck runs checkMinority in the background if a slow link may hide the writer. The returned function waits for the result.
func (o *Origin) startMinorityCheck(ctx context.Context, stream string, claim replication.Claim) func() bool {
	var needsCheck bool
	o.update(func(now time.Time) { needsCheck = o.replica.MayLinkHideWriter(stream, claim, now) })
	isInMinority := sync.OnceValue(func() bool { return needsCheck && o.checkMinority(stream, claim, o.newHeadsSurvey(ctx, stream)) })
	go isInMinority()
	return isInMinority
}
