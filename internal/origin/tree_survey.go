package origin

import (
	"context"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
)

// handshakeDuration extends a tier's timeout for each of its nodes, to which the origin usually has no connection yet.
const handshakeDuration = time.Millisecond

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
	isCovering := !slices.ContainsFunc(tier, func(other *neighbor) bool { return slices.Contains(unreachable, other.Name) })
	if isCovering {
		_, isCovering = o.surveyTier(ctx, stream, tier)
	}
	for tierCount := 1; !isCovering && len(o.listNeighbors(tierCount)) > 0; tierCount++ {
		var tierHolders []*neighbor
		tierHolders, isCovering = o.surveyTier(ctx, stream, o.listNeighbors(tierCount))
		o.surveyNeighbors(ctx, tierHolders, replica.ClaimSurveyTimeout, func(ctx context.Context, asked *neighbor) error {
			return o.askInventory(ctx, asked, stream)
		})
		holders = append(holders, tierHolders...)
	}
	return holders
}

// surveyTier returns the result of replica.Replica.EvaluateTier for the nodes of tier.
func (o *Origin) surveyTier(ctx context.Context, stream string, tier []*neighbor) (holders []*neighbor, isCovering bool) {
	answers := map[string]peer.Heads{} // guarded by o.mu
	unreachable := o.surveyNeighbors(ctx, tier, replica.ClaimSurveyTimeout+time.Duration(len(tier))*handshakeDuration, func(ctx context.Context, asked *neighbor) error {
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
	if len(unreachable) > 0 {
		o.options.Logger.Warn("nodes did not answer before a grant; an MSN that only they list may get a second entry",
			"stream", stream, "node_count", len(unreachable), "tier_size", len(tier), "example", unreachable[0])
	}
	var names []string
	o.update(func(now time.Time) { names, isCovering = o.replica.EvaluateTier(stream, answers, len(tier), now) })
	return slices.DeleteFunc(slices.Clone(tier), func(other *neighbor) bool { return !slices.Contains(names, other.Name) }), isCovering
}
