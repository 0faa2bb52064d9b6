package origin

import (
	"context"
	"slices"
	"sync"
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
func (o *Origin) surveyTree(ctx context.Context, stream string, consents []replication.ClaimResponse, unreachable []string) (holders []*neighbor) {
	neighbors := o.listNeighbors(0)
	tier := slices.DeleteFunc(slices.Clone(neighbors), func(other *neighbor) bool { return other.IsOrigin })
	var needsSurvey bool
	o.update(func(time.Time) { needsSurvey = o.replica.NeedsTreeSurvey(stream, consents, len(neighbors)-len(tier)) })
	if !needsSurvey || len(o.listNeighbors(1)) == 0 {
		return nil
	}
	// The first survey has the inventories of the tier below, so only its uptimes matter, and only if all its nodes answered.
	firstTierCount := 0
	if slices.ContainsFunc(tier, func(other *neighbor) bool { return slices.Contains(unreachable, other.Name) }) {
		firstTierCount = 1
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var surveys []tierSurvey
	for tier = o.listNeighbors(firstTierCount); len(tier) > 0; tier = o.listNeighbors(firstTierCount + len(surveys)) {
		nodes := tier
		getHeads := sync.OnceValue(func() map[string]peer.Heads { return o.askHeads(ctx, stream, nodes) })
		defer time.AfterFunc(time.Duration(len(surveys))*tierOverlapDelay, func() { getHeads() }).Stop()
		surveys = append(surveys, tierSurvey{nodes, getHeads})
	}
	for _, survey := range surveys {
		var names []string
		answers, isCovering := survey.getHeads(), false
		o.update(func(now time.Time) {
			names, isCovering = o.replica.EvaluateTier(stream, answers, len(survey.nodes), now)
		})
		tierHolders := slices.DeleteFunc(survey.nodes, func(other *neighbor) bool { return !slices.Contains(names, other.Name) })
		o.surveyNeighbors(ctx, tierHolders, replica.ClaimSurveyTimeout, func(ctx context.Context, asked *neighbor) error {
			return o.askInventory(ctx, asked, stream)
		})
		holders = append(holders, slices.DeleteFunc(tierHolders, func(holder *neighbor) bool { return holder.IntermediateTierCount == 0 })...)
		if isCovering {
			break
		}
	}
	return holders
}

// askHeads returns, by name, the heads of the nodes of tier that answer in time.
func (o *Origin) askHeads(ctx context.Context, stream string, tier []*neighbor) map[string]peer.Heads {
	answers := map[string]peer.Heads{} // guarded by o.mu
	unreachable := o.surveyNeighbors(ctx, tier, replica.GetTierTimeout(len(tier)), func(ctx context.Context, asked *neighbor) error {
		conn, err := asked.connection.Connect(ctx)
		if err != nil {
			return err
		}
		heads, err := conn.GetHeads(ctx, stream)
		if err == nil {
			o.mu.Lock()
			defer o.mu.Unlock()
			answers[asked.Name] = heads
		}
		return err
	})
	if len(unreachable) > 0 && ctx.Err() == nil {
		o.options.Logger.Warn("nodes did not answer before a grant", "stream", stream, "node_count", len(unreachable), "tier_size", len(tier), "example", unreachable[0])
	}
	return answers
}
