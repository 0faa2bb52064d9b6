package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
)

// Nodes list records before any disk has them, so the only copy of a listed record can be anywhere in the tree. A new
// writer would give its MSN to another record. But every record came through each tier above its holder. A tier
// therefore covers the tiers below it if all its nodes answer, and none has restarted since the previous writer was
// last live. A claim descends the tree to the first such tier, and copies what it finds. See journal/design/storage/listed-numbers.md.

// holdersPerRendition bounds the nodes from which a claim copies one rendition. A tier may have thousands.
const holdersPerRendition = 2

// TierHeads is the result of asking one tier for its heads.
type TierHeads struct {
	// Answers is keyed by node name.
	Answers map[string]peer.Heads
	// AwaitedCount of the tier's NodeCount nodes may yet answer.
	NodeCount, AwaitedCount int
	// UnreachableCount excludes the nodes that refused the connection, which serve no viewer on either side.
	UnreachableCount int
}

// NeedsTreeSurvey reports whether a node below the origins may hold records that neither origin has. consents holds the
// answers to AcceptClaim of those among peerCount other origins that gave one.
func (r *Replica) NeedsTreeSurvey(streamName string, consents []replication.ClaimResponse, peerCount int) bool {
	stream := r.streams[streamName]
	// Without a head to continue, numbering starts above the nodes' summaries or from the clock.
	if stream == nil || !stream.hasSegments() && r.HasNewestRecords(streamName) {
		return false
	}
	return stream.liveAt.IsZero() || len(consents) < peerCount ||
		slices.ContainsFunc(consents, func(consent replication.ClaimResponse) bool { return !consent.HasSeenLiveWriter })
}

// AreConsentsSufficient reports whether a claim need not wait for the tier below, because one of consents refuses it or
// the origins hold everything. A hung node of that tier would delay a takeover by ClaimSurveyTimeout.
func (r *Replica) AreConsentsSufficient(streamName string, consents []replication.ClaimResponse, peerCount int) bool {
	stream := r.streams[streamName]
	return slices.ContainsFunc(consents, func(consent replication.ClaimResponse) bool { return consent.Refusal != "" }) ||
		r.stage == StageCaughtUp && stream != nil && stream.hasSegments() && !r.NeedsTreeSurvey(streamName, consents, peerCount)
}

// EvaluateTier returns the names of the nodes to copy from, and whether their tier covers the tiers below it. answers
// holds, by name, the heads of those among the tier's nodeCount nodes that answered.
func (r *Replica) EvaluateTier(streamName string, answers map[string]peer.Heads, nodeCount int, now time.Time) (holders []string, isCovering bool) {
	stream := r.ensureStream(streamName, now)
	if stream == nil {
		return nil, true
	}
	ownRanges, candidates := peer.DescribeStream(r.options.Cache.Stream(streamName)), map[string][]string{}
	for name, heads := range replication.IterateSorted(answers) {
		for renditionName, held := range heads.Renditions {
			if order := compareHeads(held, ownRanges[renditionName]); order > 0 {
				candidates[renditionName] = append(candidates[renditionName], name)
			} else if order == 0 && held.Last > 0 {
				stream.observeRelay(heads.HeldDuration, now)
			}
		}
	}
	for renditionName, names := range candidates {
		slices.SortStableFunc(names, func(a, b string) int {
			return compareHeads(answers[b].Renditions[renditionName], answers[a].Renditions[renditionName])
		})
		holders = append(holders, names[:min(len(names), holdersPerRendition)]...)
	}
	slices.Sort(holders)
	return slices.Compact(holders), stream.isCoveredBy(answers, nodeCount, now)
}

// HasCoveringTier reports whether one of tiers covers those below it, and no node above it is awaited.
func (r *Replica) HasCoveringTier(streamName string, tiers []TierHeads, now time.Time) bool {
	for _, tier := range tiers {
		if stream := r.streams[streamName]; stream == nil || tier.AwaitedCount > 0 {
			return false
		} else if stream.isCoveredBy(tier.Answers, tier.NodeCount, now) {
			return true
		}
	}
	return false
}

func (s *replicaStream) isCoveredBy(answers map[string]peer.Heads, nodeCount int, now time.Time) bool {
	if len(answers) != nodeCount || s.liveAt.IsZero() {
		return false
	}
	for _, heads := range answers {
		if heads.Uptime <= now.Sub(s.liveAt) {
			return false
		}
	}
	return true
}

func compareHeads(a, b peer.Range) int {
	return cmp.Or(a.Epoch.Compare(b.Epoch), cmp.Compare(a.Last, b.Last), cmp.Compare(a.PartCount, b.PartCount))
}
