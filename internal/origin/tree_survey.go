package origin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
)

// tierOverlapDelay is the time after which the next tier is asked although a tier is still awaited, so that the
// timeouts of one hung node per tier do not add up.
const tierOverlapDelay = 150 * time.Millisecond

// tierSurvey is one tier's request for heads. getHeads starts it unless it has started, and waits for its result.
type tierSurvey struct {
	nodes    []*neighbor
	getHeads func() map[string]peer.Heads
}

// surveyTree descends the tree to the first tier that covers the rest. It schedules repairs from the nodes beyond the
// tier below that are ahead of this origin, and returns them. consents and unreachable are the results of the claim's first survey.
func (o *Origin) surveyTree(ctx context.Context, stream string, claim replication.Claim, consents []replication.ClaimResponse, unreachable []string) (holders []*neighbor) {
	neighbors := o.listNeighbors(0)
	tier := slices.DeleteFunc(slices.Clone(neighbors), func(other *neighbor) bool { return other.IsOrigin })
	var needsSurvey bool
	peerCount := len(neighbors) - len(tier)
	o.update(func(time.Time) {
		needsSurvey = !o.replica.SkipsRecords(stream) && o.replica.NeedsTreeSurvey(stream, consents, peerCount)
	})
	if !needsSurvey {
		return nil
	}
	isComplete := !slices.ContainsFunc(tier, func(other *neighbor) bool { return slices.Contains(unreachable, other.Name) })
	hasAnswer := slices.ContainsFunc(tier, func(other *neighbor) bool { return !slices.Contains(unreachable, other.Name) })
	var answerCount int
	// The first survey has the inventories of the tier below, so only its uptimes matter, and only if all its nodes answered.
	switch {
	case len(o.listNeighbors(1)) == 0:
	case isComplete:
		holders, answerCount, isComplete = o.surveyTiers(ctx, stream, 0)
	default:
		holders, answerCount, isComplete = o.surveyTiers(ctx, stream, 1)
	}
	// An origin that no relay answers is cut off itself. Its skip would make all viewers repeat the time until it returns.
	if !isComplete && (hasAnswer || answerCount > 0) {
		o.update(func(time.Time) { o.replica.ObserveUnreachablePath(stream, claim, len(consents) == peerCount) })
	}
	return holders
}

// surveyTiers implements surveyTree from the Neighbor.IntermediateTierCount firstTierCount on. isComplete is true if every
// node of the last tier that it asked has answered.
func (o *Origin) surveyTiers(ctx context.Context, stream string, firstTierCount int) (holders []*neighbor, answerCount int, isComplete bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var surveys []tierSurvey
	for nodes := o.listRelays(firstTierCount); len(nodes) > 0; nodes = o.listRelays(firstTierCount + len(surveys)) {
		getHeads := sync.OnceValue(func() map[string]peer.Heads { return o.askHeads(ctx, stream, nodes).Answers })
		defer time.AfterFunc(time.Duration(len(surveys))*tierOverlapDelay, func() { getHeads() }).Stop()
		surveys = append(surveys, tierSurvey{nodes, getHeads})
	}
	for _, survey := range surveys {
		var names []string
		answers, isCovering := survey.getHeads(), false
		answerCount += len(answers)
		o.update(func(now time.Time) {
			names, isCovering = o.replica.EvaluateTier(stream, answers, len(survey.nodes), now)
		})
		if index := slices.IndexFunc(survey.nodes, func(asked *neighbor) bool { _, hasAnswered := answers[asked.Name]; return !hasAnswered }); index >= 0 {
			o.options.Logger.Warn("nodes did not answer before a grant", "stream", stream,
				"node_count", len(survey.nodes)-len(answers), "tier_size", len(survey.nodes), "example", survey.nodes[index].Name)
		}
		tierHolders := slices.DeleteFunc(survey.nodes, func(other *neighbor) bool { return !slices.Contains(names, other.Name) })
		failedHolders := o.surveyNeighbors(ctx, tierHolders, replica.ClaimSurveyTimeout, func(ctx context.Context, asked *neighbor) error {
			return o.askInventory(ctx, asked, stream)
		})
		holders = append(holders, slices.DeleteFunc(tierHolders, func(holder *neighbor) bool { return holder.IntermediateTierCount == 0 })...)
		if isComplete = len(answers) == len(survey.nodes) && len(failedHolders) == 0; isCovering && isComplete {
			break
		}
	}
	return holders, answerCount, isComplete
}

// listRelays is listNeighbors without the other origins.
func (o *Origin) listRelays(intermediateTierCount int) []*neighbor {
	return slices.DeleteFunc(o.listNeighbors(intermediateTierCount), func(other *neighbor) bool { return other.IsOrigin })
}

// askHeads returns the heads of the nodes of tier that answer in time.
func (o *Origin) askHeads(ctx context.Context, stream string, tier []*neighbor) replica.TierHeads {
	result := replica.TierHeads{Answers: map[string]peer.Heads{}} // guarded by o.mu
	o.surveyNeighbors(ctx, tier, replica.GetTierTimeout(len(tier)), func(ctx context.Context, asked *neighbor) error {
		var heads peer.Heads
		conn, err := asked.connection.Connect(ctx)
		if err == nil {
			heads, err = conn.GetHeads(ctx, stream)
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		if err == nil {
			result.Answers[asked.Name] = heads
		} else if !errors.Is(err, syscall.ECONNREFUSED) {
			result.UnreachableCount++
		}
		return err
	})
	return result
}

// newHeadsSurvey returns a function that asks the relays with a Neighbor.IntermediateTierCount once. It is not safe for concurrent use.
func (o *Origin) newHeadsSurvey(ctx context.Context, stream string) func(tierCount int) replica.TierHeads {
	tiers := map[int]replica.TierHeads{}
	return func(tierCount int) replica.TierHeads {
		if _, isAsked := tiers[tierCount]; !isAsked {
			tiers[tierCount] = o.askHeads(ctx, stream, o.listRelays(tierCount))
		}
		return tiers[tierCount]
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
