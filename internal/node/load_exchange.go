package node

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadexchange"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/routing"
)

// newLoadExchange mounts its route on n.peers.
func (n *Node) newLoadExchange(cluster *config.Cluster) *loadexchange.Exchange {
	tiers := config.ListTiers()
	n.routingTable.Reports.IsOrigin = n.self.Tier == config.TierOrigin
	options := loadexchange.Options{
		Table: &n.routingTable.Reports, Server: n.peers, Height: len(tiers) - 1 - slices.Index(tiers, n.self.Tier),
		IsDraining: n.isDraining.Load, Logger: n.logger,
		ReportTopics: func(topics peer.Topics) { n.upstream.Report(topics) },
	}
	if n.IsEdge() {
		n.setRoutingNetwork(cluster)
		options.ExchangeOwnLoad = func(now time.Time) { n.viewer.handler.ExchangeLoads(&n.routingTable, now) }
	}
	return loadexchange.New(options)
}

// setRoutingNetwork does nothing above the edges, which pass on the reports of any edge.
func (n *Node) setRoutingNetwork(cluster *config.Cluster) {
	if n.IsEdge() {
		n.routingTable.SetNetwork(routing.NewNetwork(listEdges(cluster)))
	}
}
