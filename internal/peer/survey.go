package peer

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/credentials"
)

// HeadsGroup lists nodes of one tier that hold a stream equally far.
type HeadsGroup struct {
	Tier  credentials.Role `json:"tier"`
	Names []string         `json:"names"`
	// Heads has the nodes' least Uptime and greatest HeldDuration. Each Range has their common Epoch, Last and PartCount,
	// their greatest Newest and NewestPartCount, and no other field.
	Heads Heads `json:"heads"`
}

type headsQuery struct {
	Stream     string           `json:"stream"`
	Fence      *cache.Fence     `json:"fence,omitempty"`
	LowestTier credentials.Role `json:"lowest_tier"`
}

func (q *headsQuery) isAsked(watcher credentials.Identity) bool {
	return watcher.Role != credentials.RoleOrigin && !isLowerTier(watcher.Role, q.LowestTier)
}

// isLowerTier reports whether the tier a is further from the origins than b.
func isLowerTier(a, b credentials.Role) bool {
	return slices.Index(NodeRoles, a) > slices.Index(NodeRoles, b)
}

// isBelow reports whether the node sender may speak for g, which it may only for itself and for lower tiers.
func (g HeadsGroup) isBelow(sender credentials.Identity) bool {
	return isLowerTier(g.Tier, sender.Role) || g.Tier == sender.Role && slices.Equal(g.Names, []string{sender.Name})
}

// SurveyHeads yields the heads of stream on the nodes below this one, down to lowestTier, as they arrive. Each node first sets
// fence, unless that is nil, and appears at most once. The sequence ends with ctx, or when all connected nodes have answered.
// A node that does not appear is down, cut off or of an earlier release. The heads are claims: only proofs show that they are true.
func (s *Server) SurveyHeads(ctx context.Context, stream string, fence *cache.Fence, lowestTier credentials.Role) iter.Seq[HeadsGroup] {
	return func(yield func(HeadsGroup) bool) {
		request, hasAppeared := &headsQuery{stream, fence, lowestTier}, map[[2]string]bool{}
		for batch := range s.queries.run(ctx, newQuery(request), answer{}, request.isAsked) {
			for _, group := range batch.Groups {
				group.Names = slices.DeleteFunc(group.Names, func(name string) bool {
					key := [2]string{string(group.Tier), name}
					isRepeated := hasAppeared[key]
					hasAppeared[key] = true
					return isRepeated
				})
				if len(group.Names) > 0 && !yield(group) {
					return
				}
			}
		}
	}
}

// readHeadsGroup returns the group of this node alone.
func (s *Server) readHeadsGroup(request headsQuery, self credentials.Identity) HeadsGroup {
	if request.Fence != nil {
		s.store.SetFence(request.Stream, *request.Fence)
	}
	stream := s.store.Stream(request.Stream)
	heads := Heads{Uptime: time.Since(s.startedAt), HeldDuration: getHeldDuration(stream), Renditions: DescribeStream(stream)}
	for name, held := range heads.Renditions {
		heads.Renditions[name] = Range{Epoch: held.Epoch, Last: held.Last, PartCount: held.PartCount, Newest: held.Newest, NewestPartCount: held.NewestPartCount}
	}
	return HeadsGroup{Tier: self.Role, Names: []string{self.Name}, Heads: heads}
}

// mergeHeadsGroups joins the groups with equal heads. It drops none, so a node that claims too much hides no other.
func mergeHeadsGroups(groups []HeadsGroup) (merged []HeadsGroup) {
	isSameHead := func(a, b Range) bool { return a.Epoch == b.Epoch && a.Last == b.Last && a.PartCount == b.PartCount }
	for _, group := range groups {
		index := slices.IndexFunc(merged, func(other HeadsGroup) bool {
			return other.Tier == group.Tier && maps.EqualFunc(other.Heads.Renditions, group.Heads.Renditions, isSameHead)
		})
		if index < 0 {
			merged = append(merged, group)
			continue
		}
		heads := &merged[index].Heads
		merged[index].Names = append(merged[index].Names, group.Names...)
		heads.Uptime, heads.HeldDuration = min(heads.Uptime, group.Heads.Uptime), max(heads.HeldDuration, group.Heads.HeldDuration)
		for name, held := range heads.Renditions {
			held.MergeNews(group.Heads.Renditions[name])
			heads.Renditions[name] = held
		}
	}
	return merged
}
