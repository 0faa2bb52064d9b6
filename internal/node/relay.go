package node

import (
	"context"
	"encoding/json"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/topology"
	"github.com/segrelay/segrelay/internal/upstream"
)

func (n *Node) newUpstream(cluster *config.Cluster) *upstream.Upstream {
	return upstream.New(upstream.Options{
		Settings: n.buildUpstreamSettings(cluster), Store: n.store, Arrivals: &n.peers.Arrivals, ClientTLS: n.bundle.ClientTLS,
		Fetches: n.counters.fetches, Failovers: n.counters.failovers, Registerer: n.registry, Logger: n.logger,
		OnPublished:         n.receiveTopic,
		ComputeTopicDigests: n.audience.ComputeTopicDigests,
		BuildSummaries:      n.buildSummaries,
		OnConnect: func(ctx context.Context, name string, conn *peer.Conn) {
			go n.answerQueries(ctx, conn)
			n.loads.ConnectParent(ctx, name, conn)
		},
		OnWatchesChange: n.loads.SetParents,
		Control:         n.peers.Control,
		OnProgress:      n.peers.AnnounceProgress,
		OnMargin:        n.peers.SetFailoverMargin,
		OnOriginContact: func(lacksOrigin, isUnconfirmed bool) {
			n.audience.SetLacksOrigin(lacksOrigin)
			n.peers.SetOriginContact(lacksOrigin, isUnconfirmed)
		},
		OnCoverage:      n.peers.SetCoversUpperTier,
		OnCatalogChange: n.peers.Refresh,
	})
}

func (n *Node) buildUpstreamSettings(cluster *config.Cluster) upstream.Settings {
	settings := upstream.Settings{CutThrough: cluster.CutThrough}
	for _, name := range topology.RankNodeParents(cluster, n.self.Name) {
		parent, _ := cluster.FindNode(name)
		settings.Parents = append(settings.Parents, upstream.Parent{Name: name, Address: parent.PeerAddress})
	}
	for tier, found := topology.FindParentTier(cluster, n.self.Tier); found; tier, found = topology.FindParentTier(cluster, tier) {
		settings.Depth++
	}
	for _, stream := range cluster.Streams {
		if stream.Prewarm {
			settings.Prewarm = append(settings.Prewarm, stream.Name)
		}
	}
	return settings
}

func (n *Node) receiveTopic(topic string, value json.RawMessage) {
	n.loads.ReceiveTopic(topic, value)
	n.receiveRules(topic, value)
}
