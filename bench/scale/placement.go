package main

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/config"
)

// placeNodes divides each tier of cluster among its hosts, in order and in proportion to their cores.
// It also divides each tier below the origins into zoneCount consecutive zones.
func placeNodes(cluster *config.Cluster, hosts []hostPlan, zoneCount int) error {
	nodes := cluster.Nodes
	for _, tier := range config.ListTiers() {
		// coreHosts has one entry for each core.
		var coreHosts []*hostPlan
		for index, host := range hosts {
			if slices.Contains(host.Tiers, string(tier)) {
				coreHosts = append(coreHosts, slices.Repeat([]*hostPlan{&hosts[index]}, host.Cores)...)
			}
		}
		tierSize := len(cluster.ListEnabledNodes(tier))
		if tierSize > 0 && coreHosts == nil {
			return fmt.Errorf("expected a host with the tier %s", tier)
		}
		for index := range tierSize {
			assignHost(&nodes[index], coreHosts[(2*index+1)*len(coreHosts)/(2*tierSize)])
			if tier != config.TierOrigin {
				nodes[index].Zone = formatZoneName(index * zoneCount / tierSize)
			}
		}
		nodes = nodes[tierSize:]
	}
	return nil
}

// assignHost keeps node's ports, which are unique in the cluster, and moves its
// viewer and peer listeners to host.
func assignHost(node *config.Node, host *hostPlan) {
	host.Nodes = append(host.Nodes, node.Name)
	_, viewerPort, _ := net.SplitHostPort(node.Listen)
	_, peerPort, _ := net.SplitHostPort(node.PeerListen)
	listenHost := getListenHost(host.Name)
	if node.Tier == config.TierEdge {
		node.Listen, node.URL = net.JoinHostPort(listenHost, viewerPort), "https://"+net.JoinHostPort(host.Name, viewerPort)
	}
	node.PeerListen, node.PeerAddress = net.JoinHostPort(listenHost, peerPort), net.JoinHostPort(host.Name, peerPort)
}

// getListenHost keeps a rehearsal on loopback addresses off the network.
func getListenHost(hostName string) string {
	if net.ParseIP(hostName).IsLoopback() {
		return hostName
	}
	return "0.0.0.0"
}

// placeViewers gives every edge a generator of each kind, and an equal share of the requests for /join.
func placeViewers(p *plan, cluster *config.Cluster, partShare float64) {
	edges := cluster.ListEnabledNodes(config.TierEdge)
	for index, edge := range edges {
		first, end := index*p.Viewers/len(edges), (index+1)*p.Viewers/len(edges)
		partCount := int(partShare*float64(end)) - int(partShare*float64(first))
		address := strings.TrimPrefix(edge.URL, "https://")
		hostName, _, _ := net.SplitHostPort(address)
		host := &p.Hosts[findHost(p.Hosts, hostName)]
		host.Generators = append(host.Generators,
			generatorPlan{generatorID{address, kindSegments}, edge.Name, first, end - first - partCount},
			generatorPlan{generatorID{address, kindParts}, edge.Name, end - partCount, partCount})
	}
}
