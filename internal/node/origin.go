package node

import (
	"path/filepath"
	"sync"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/origin"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/topology"
	"github.com/segrelay/segrelay/internal/upstream"
)

// originRole fills an origin's store from its disk, the publishers and its neighbors.
type originRole struct {
	*origin.Origin
	node *Node

	mu sync.Mutex
	// summaryLinks send this origin's summaries to the other origins, so that each one can show the whole tree.
	summaryLinks map[summaryTarget]*peer.Link
}

type summaryTarget struct{ name, address string }

// newOriginRole mounts its routes on n.peers and registers its shutdown with n.onClose.
func (n *Node) newOriginRole(cluster *config.Cluster) (*originRole, error) {
	opened, err := origin.Open(origin.Options{
		Directory: filepath.Join(n.options.DataDirectory, "origin"), Store: n.store, Server: n.peers,
		Neighbors: n.listOriginNeighbors(cluster), Fetches: n.counters.fetches, IngestDelay: upstream.RegisterIngestDelay(n.registry),
		Verifier: n.bundle, Logger: n.logger, Registerer: n.registry,
	})
	if err != nil {
		return nil, err
	}
	role := &originRole{Origin: opened, node: n}
	n.onClose(func() {
		role.setSummaryLinks(nil)
		opened.Close()
	})
	return role, nil
}

// start is called once every other part of the node exists.
func (o *originRole) start() { o.reload(o.node.cluster.Load()) }

func (o *originRole) reload(cluster *config.Cluster) {
	neighbors := o.node.listOriginNeighbors(cluster)
	o.SetNeighbors(neighbors)
	o.setSummaryLinks(neighbors)
}

func (o *originRole) setSummaryLinks(neighbors []origin.Neighbor) {
	o.mu.Lock()
	defer o.mu.Unlock()
	previous := o.summaryLinks
	o.summaryLinks = map[summaryTarget]*peer.Link{}
	for _, neighbor := range neighbors {
		target := summaryTarget{neighbor.Name, neighbor.Address}
		if link := previous[target]; link != nil {
			o.summaryLinks[target] = link
			delete(previous, target)
		} else if neighbor.IsOrigin {
			o.summaryLinks[target] = peer.OpenLink(peer.LinkOptions{
				Address: neighbor.Address, TLS: neighbor.TLS, Control: o.node.peers.Control, OnConnect: o.node.answerQueries,
				BuildReport: func() peer.Report { return peer.Report{} }, BuildSummaries: o.node.buildSummaries, OnPublished: o.node.receiveRules,
			})
		}
	}
	for _, link := range previous {
		link.Close()
	}
}

// listOriginNeighbors returns all other enabled nodes.
func (n *Node) listOriginNeighbors(cluster *config.Cluster) []origin.Neighbor {
	var neighbors []origin.Neighbor
	for depth, tier, isFound := 0, config.TierOrigin, true; isFound; depth++ {
		for _, node := range cluster.ListEnabledNodes(tier) {
			if node.Name != n.self.Name {
				neighbors = append(neighbors, origin.Neighbor{
					Neighbor: replica.Neighbor{Name: node.Name, IsOrigin: tier == config.TierOrigin}, IntermediateTierCount: max(depth-1, 0),
					Address: node.PeerAddress, TLS: n.bundle.ClientTLS(node.Name),
				})
			}
		}
		tier, isFound = topology.FindChildTier(cluster, tier)
	}
	return neighbors
}
