package routing

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
)

// zoneChoice is a zone with its preference. A higher rank is better.
type zoneChoice struct {
	*zoneView
	rank int
	// order is random, and tends to be lower for a zone with more room.
	order float64
}

// rankZones returns the zones for which getRank returns a positive room, the best first. Among those of equal rank, the
// probability that a zone is first is proportional to its room.
func (r *Router) rankZones(s *snapshot, getRank func(*zoneView) (rank, room int)) []zoneChoice {
	choices := make([]zoneChoice, 0, len(s.views))
	for index := range s.views {
		if rank, room := getRank(&s.views[index]); room > 0 {
			choices = append(choices, zoneChoice{&s.views[index], rank, -math.Log(r.drawFraction()) / float64(room)})
		}
	}
	slices.SortFunc(choices, func(a, b zoneChoice) int { return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.order, b.order)) })
	return choices
}

// penalty is a set of reasons against an edge. Each outweighs all earlier ones.
type penalty uint

const (
	// penaltyAboveRate marks an edge that has had this router's share of its arrivals.
	penaltyAboveRate penalty = 1 << iota
	// A session that plays from its alternate, or from that machine, has no backup.
	penaltyAlternateHost
	penaltyAlternate
	penaltyVisited
	// The machine of an overloaded edge is probably overloaded too, and an edge in its reserve has little slack.
	penaltyOwnHost
	penaltyReserve
	penaltySlow
	penaltyIneligible
)

// selectIf returns p if condition is true, and else 0.
func (p penalty) selectIf(condition bool) penalty {
	if condition {
		return p
	}
	return 0
}

// maxCandidateCount bounds the eligible edges that one choice compares.
const maxCandidateCount = 8

// chooseEdge compares other edges of z in random order, until two have no penalty. It returns the emptiest of those with the least
// penalty, or nil and penaltyIneligible. It prefers edges whose loads are exact.
func (r *Router) chooseEdge(s *snapshot, z *zone, computePenalty func(*Edge, Load) penalty) (best *Edge, bestPenalty penalty) {
	bestPenalty = penaltyIneligible
	lists := [][]*Edge{s.sample, z.edges}
	if z != s.self.zone || len(s.sample) == len(z.edges)-1 {
		lists = lists[1:]
	}
	for _, edges := range lists {
		candidateCount, unpenalizedCount := 0, 0
		for edge := range r.shuffleEdges(edges) {
			edgePenalty := computePenalty(edge, s.estimateLoad(edge))
			if edgePenalty >= penaltyIneligible {
				continue
			}
			if edgePenalty < bestPenalty || edgePenalty == bestPenalty && s.estimateFill(edge) < s.estimateFill(best) {
				best, bestPenalty = edge, edgePenalty
			}
			if candidateCount++; edgePenalty == 0 {
				unpenalizedCount++
			}
			if unpenalizedCount == 2 || candidateCount == maxCandidateCount {
				break
			}
		}
		if bestPenalty == 0 {
			break
		}
	}
	return best, bestPenalty
}

// shuffleEdges yields each of edges once, from a random start with a random stride. It takes constant time for each.
func (r *Router) shuffleEdges(edges []*Edge) iter.Seq[*Edge] {
	return func(yield func(*Edge) bool) {
		// An odd stride visits every index below a power of two.
		mask := 1<<bits.Len(uint(len(edges))) - 1
		index, stride := r.drawIndex(max(len(edges), 1)), r.drawIndex(mask+1)|1
		for range mask + 1 {
			if index < len(edges) && !yield(edges[index]) {
				return
			}
			index = (index + stride) & mask
		}
	}
}

// sendViewer counts a viewer on target, and returns the redirect of its request, which came through via.
func (s *snapshot) sendViewer(target *Edge, via Via) Hop {
	s.sent.byEdge[target.index].increment()
	return s.buildHop(target, via)
}

func (s *snapshot) buildHop(target *Edge, via Via) Hop {
	return Hop{Edge: *target, Via: append(slices.Clip(via), s.self.ID)}
}
