package main

import (
	"fmt"
	"math"
	"net"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/config"
)

// placeNodes assigns every node of cluster to one of hosts and sets its
// addresses. With upstreamCount above 0, only the first upstreamCount hosts get
// origins, shields and regionals, and only the others get edges. hosts[0]
// already sends publisherCopyCount copies of the stream.
func placeNodes(cluster *config.Cluster, hosts []hostPlan, upstreamCount, publisherCopyCount int) {
	upstreamHosts, edgeHosts := hosts, hosts
	if upstreamCount > 0 {
		upstreamHosts, edgeHosts = hosts[:upstreamCount], hosts[upstreamCount:]
	}
	// A host's link is the limit above the edges, so those nodes are balanced by
	// the copies of the stream that they send.
	copyCounts := make([]float64, len(upstreamHosts))
	copyCounts[0] = float64(publisherCopyCount)
	tiers := config.ListTiers()
	var totalCores, edgeIndex int
	for _, host := range edgeHosts {
		totalCores += host.Cores
	}
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		tierSize := len(cluster.ListEnabledNodes(node.Tier))
		if node.Tier != config.TierEdge {
			hostIndex := slices.Index(copyCounts, slices.Min(copyCounts))
			if node.Tier == config.TierOrigin {
				// The origins take the last hosts, one each.
				hostIndex = max(len(upstreamHosts)-1-index, 0)
			}
			childCount := len(cluster.ListEnabledNodes(tiers[slices.Index(tiers, node.Tier)+1]))
			copyCounts[hostIndex] += max(1, float64(childCount)/float64(tierSize))
			assignHost(node, &upstreamHosts[hostIndex])
			continue
		}
		hostIndex, core := 0, (2*edgeIndex+1)*totalCores/(2*tierSize)
		for ; core >= edgeHosts[hostIndex].Cores; hostIndex++ {
			core -= edgeHosts[hostIndex].Cores
		}
		assignHost(node, &edgeHosts[hostIndex])
		// Backup edges come from the nearest zone, so the viewers of a failed
		// edge stay on their host, as their generator does.
		node.Zone = fmt.Sprintf("host-%d", hostIndex+1)
		edgeIndex++
	}
}

// assignHost keeps node's ports, which are unique in the cluster, and moves its
// viewer and peer listeners to host.
func assignHost(node *config.Node, host *hostPlan) {
	host.Nodes = append(host.Nodes, node.Name)
	_, viewerPort, _ := net.SplitHostPort(node.Listen)
	_, peerPort, _ := net.SplitHostPort(node.PeerListen)
	listenHost := getListenHost(host.Name)
	node.Listen, node.URL = net.JoinHostPort(listenHost, viewerPort), "http://"+net.JoinHostPort(host.Name, viewerPort)
	node.PeerListen, node.PeerAddress = net.JoinHostPort(listenHost, peerPort), net.JoinHostPort(host.Name, peerPort)
}

// getListenHost keeps a rehearsal on loopback addresses off the network.
func getListenHost(hostName string) string {
	if net.ParseIP(hostName).IsLoopback() {
		return hostName
	}
	return "0.0.0.0"
}

func listTier(host hostPlan, tier config.Tier) []string {
	return slices.DeleteFunc(slices.Clone(host.Nodes), func(name string) bool { return !strings.HasPrefix(name, string(tier)+"-") })
}

// placeViewers gives each host with edges a share of the viewers in proportion
// to its cores, and divides that share among its edges in a geometric series
// from 1 to skew.
func placeViewers(p *plan, skew float64, generatorViewers int) {
	var totalCores, cumulativeShare float64
	for _, host := range p.Hosts {
		if len(listTier(host, config.TierEdge)) > 0 {
			totalCores += float64(host.Cores)
		}
	}
	placedCount := 0
	for hostIndex := range p.Hosts {
		host := &p.Hosts[hostIndex]
		edges := listTier(*host, config.TierEdge)
		weights, totalWeight := make([]float64, len(edges)), 0.0
		for index := range edges {
			// The rotation gives a host's first edge, a possible fault target, the median load.
			weights[index] = math.Pow(skew, float64((index+len(edges)/2)%len(edges))/float64(max(len(edges)-1, 1)))
			totalWeight += weights[index]
		}
		for index, edge := range edges {
			cumulativeShare += weights[index] / totalWeight * float64(host.Cores) / totalCores
			count := int(math.Round(cumulativeShare*float64(p.Viewers))) - placedCount
			if placedCount += count; count > 0 {
				host.addViewers(p.classifyEdge(host.Name, edge), edge, count, generatorViewers)
			}
		}
	}
}

func (p *plan) classifyEdge(hostName, edge string) audience {
	class := healthyEdges
	for _, current := range p.Phases {
		if current.Name == phaseCutOff && slices.Contains(current.Victims, hostName) {
			return cutOffEdges
		}
		if slices.Contains(current.Victims, edge) {
			class = failedEdges
		}
	}
	return class
}

// addViewers adds count viewers of edge to a generator of class that has room for them.
func (h *hostPlan) addViewers(class audience, edge string, count, generatorViewers int) {
	index := slices.IndexFunc(h.Generators, func(generator generatorPlan) bool {
		return generator.Audience == class && generator.countViewers()+count <= generatorViewers
	})
	if index < 0 {
		index, h.Generators = len(h.Generators), append(h.Generators, generatorPlan{Audience: class})
	}
	generator := &h.Generators[index]
	generator.Edges, generator.ViewerCounts = append(generator.Edges, edge), append(generator.ViewerCounts, count)
}
