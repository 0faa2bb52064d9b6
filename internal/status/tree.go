package status

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/config"
)

// Health is the most severe problem of a node.
type Health string

// The values of Health. HealthWarning and HealthCritical are also the severities of problems.
const (
	HealthOK       Health = "ok"
	HealthWarning  Health = "warning"
	HealthCritical Health = "critical"
	HealthDisabled Health = "disabled"
)

// Tree is the state of a cluster at one moment.
type Tree struct {
	// Problems is sorted with critical ones first.
	Problems []Problem `json:"problems"`
	// Tiers omits tiers without nodes.
	Tiers           []Tier   `json:"tiers"`
	Streams         []Stream `json:"streams"`
	UnsavedSegments int      `json:"unsaved_segments"`
	RejectedUploads uint64   `json:"rejected_uploads"`
	// Zones lists the zones that have edges, by name. It is empty unless there are several.
	Zones []Zone `json:"zones"`
	// CanAbsorbLargestZone tells whether the viewers of any one zone fit in the others. It is nil if that is unknown.
	CanAbsorbLargestZone *bool         `json:"can_absorb_largest_zone"`
	Audience             []AudienceRow `json:"audience"`
	// Nodes has the order of the cluster file.
	Nodes []Node `json:"nodes"`
}

// Node is one node of the cluster file and its newest report.
type Node struct {
	Name   string      `json:"name"`
	Tier   config.Tier `json:"tier"`
	Zone   string      `json:"zone,omitempty"`
	Health Health      `json:"health"`
	// URL and PeerAddress are those of the cluster file.
	URL         string `json:"url"`
	PeerAddress string `json:"peer_address"`
	// PreferredParent is the first of the node's ranking.
	PreferredParent string `json:"preferred_parent,omitempty"`
	// Reporting is false if no report arrived, in which case Report is nil.
	Reporting bool `json:"reporting"`
	*Report
	hasDisabledNeighbor bool
}

// Tier sums the reports of one tier.
type Tier struct {
	Tier config.Tier `json:"tier"`
	// NodeCount counts the enabled nodes, and ReadyCount those of them that report ready.
	NodeCount  int `json:"node_count"`
	ReadyCount int `json:"ready_count"`
	Viewers    int `json:"viewers"`
	// Headroom sums the ready nodes that know theirs. It is nil if none does.
	Headroom   *int  `json:"headroom"`
	EgressKbps int64 `json:"egress_kbps"`
	// MedianDelayMilliseconds and MaxDelayMilliseconds are taken over the nodes that report a delay.
	MedianDelayMilliseconds *int64 `json:"median_delay_ms"`
	MaxDelayMilliseconds    *int64 `json:"max_delay_ms"`
	// OnFallbackCount counts the nodes whose parent is not their preferred one.
	OnFallbackCount int `json:"on_fallback_count"`
}

// BuildTree combines cluster, its topology.RankParents, and the newest report of each node by name.
func BuildTree(cluster *config.Cluster, rankings map[string][]string, reports map[string]*Report) *Tree {
	tree := &Tree{Streams: []Stream{}}
	for _, entry := range cluster.Nodes {
		node := Node{Name: entry.Name, Tier: entry.Tier, Zone: entry.Zone, URL: entry.URL, PeerAddress: entry.PeerAddress, Health: HealthOK, Report: reports[entry.Name]}
		node.Reporting = node.Report != nil
		if entry.Disabled {
			node.Health = HealthDisabled
		}
		if entry.Neighbor != "" {
			neighbor, _ := cluster.FindNeighbor(entry)
			node.hasDisabledNeighbor = neighbor.Disabled
		}
		if parents := rankings[entry.Name]; len(parents) > 0 {
			node.PreferredParent = parents[0]
		}
		tree.Nodes = append(tree.Nodes, node)
	}
	for _, tier := range config.ListTiers() {
		if sum := sumTier(tier, tree.Nodes); sum.NodeCount > 0 {
			tree.Tiers = append(tree.Tiers, sum)
		}
	}
	tree.sumZones()
	tree.sumAudience()
	hasRecentRejections := tree.mergeIngest()
	tree.findProblems(cluster, reports, hasRecentRejections)
	return tree
}

// HasCriticalProblem reports whether any problem is critical.
func (t *Tree) HasCriticalProblem() bool {
	return len(t.Problems) > 0 && t.Problems[0].Severity == HealthCritical
}

func (n Node) isOnFallback() bool {
	return n.Reporting && n.Parent != "" && n.Parent != n.PreferredParent
}

func sumTier(tier config.Tier, nodes []Node) Tier {
	sum := Tier{Tier: tier}
	var delays []int64
	var headroom int
	for _, node := range nodes {
		isEnabled := node.Health != HealthDisabled
		if node.Tier == tier && isEnabled {
			sum.NodeCount++
		}
		if node.Tier != tier || !node.Reporting {
			continue
		}
		sum.Viewers += node.Viewers
		sum.EgressKbps += node.EgressKbps
		if isEnabled && node.NotReady == "" {
			sum.ReadyCount++
			if node.Headroom != nil {
				headroom += *node.Headroom
				sum.Headroom = &headroom
			}
		}
		if node.isOnFallback() {
			sum.OnFallbackCount++
		}
		if node.DelayMilliseconds != nil {
			delays = append(delays, *node.DelayMilliseconds)
		}
	}
	if slices.Sort(delays); len(delays) > 0 {
		sum.MedianDelayMilliseconds, sum.MaxDelayMilliseconds = &delays[len(delays)/2], &delays[len(delays)-1]
	}
	return sum
}

// mergeIngest takes each stream from the origin that is further ahead.
// Both origins hear from the same publishers, so their counts are not added.
func (t *Tree) mergeIngest() (hasRecentRejections bool) {
	streams := map[string]Stream{}
	for _, node := range t.Nodes {
		if !node.Reporting || node.Ingest == nil {
			continue
		}
		t.UnsavedSegments = max(t.UnsavedSegments, node.Ingest.UnsavedSegments)
		t.RejectedUploads = max(t.RejectedUploads, node.Ingest.RejectedUploads)
		hasRecentRejections = hasRecentRejections || node.Ingest.HasRecentRejections
		for _, stream := range node.Ingest.Streams {
			other, found := streams[stream.Name]
			if !found || cmp.Or(cmp.Compare(stream.NewestMSN, other.NewestMSN), cmp.Compare(stream.IdleSeconds, other.IdleSeconds)) > 0 {
				streams[stream.Name] = stream
			}
		}
	}
	t.Streams = slices.AppendSeq(t.Streams, maps.Values(streams))
	slices.SortFunc(t.Streams, func(a, b Stream) int { return strings.Compare(a.Name, b.Name) })
	return hasRecentRejections
}
