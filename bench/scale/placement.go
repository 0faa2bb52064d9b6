package main

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/segrelay/segrelay/internal/config"
)

// placeNodes divides each tier of cluster among its hosts, in order and in proportion to their cores.
// It also divides each tier below the origins into zoneCount consecutive zones.
func placeNodes(cluster *config.Cluster, hosts []hostPlan, zoneCount, firstPort int) error {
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
			assignHost(&nodes[index], coreHosts[(2*index+1)*len(coreHosts)/(2*tierSize)], firstPort)
			if tier != config.TierOrigin {
				nodes[index].Zone = formatZoneName(index * zoneCount / tierSize)
			}
		}
		nodes = nodes[tierSize:]
	}
	return nil
}

// assignHost moves node to host, where the nodes take consecutive ports from firstPort on.
func assignHost(node *config.Node, host *hostPlan, firstPort int) {
	port := firstPort + config.LocalPortsPerNode*len(host.Nodes)
	host.Nodes = append(host.Nodes, node.Name)
	formatAddress := func(name string, offset int) string { return net.JoinHostPort(name, strconv.Itoa(port+offset)) }
	listenHost, loopbackHost := getListenHost(host.Name), "127.0.0.1"
	if listenHost == host.Name {
		loopbackHost = host.Name
	}
	node.Listen, node.AdminListen = formatAddress(loopbackHost, 0), formatAddress(loopbackHost, 2)
	if node.Tier == config.TierEdge {
		node.Listen, node.URL = formatAddress(listenHost, 0), "https://"+formatAddress(host.Name, 0)
	}
	node.PeerListen, node.PeerAddress = formatAddress(listenHost, 1), formatAddress(host.Name, 1)
}

// getListenHost keeps a rehearsal on loopback addresses off the network.
func getListenHost(hostName string) string {
	if net.ParseIP(hostName).IsLoopback() {
		return hostName
	}
	return "0.0.0.0"
}

// placeViewers gives every edge a generator of each kind that p uses, and an equal share of the requests for /join.
func placeViewers(p *plan, cluster *config.Cluster, excessCount int) {
	edges, joinStart := cluster.ListEnabledNodes(config.TierEdge), p.Phases[p.findPhase(phaseJoin)].Start
	for index, edge := range edges {
		address := strings.TrimPrefix(edge.URL, "https://")
		hostName, _, _ := net.SplitHostPort(address)
		host := &p.Hosts[findHost(p.Hosts, hostName)]
		addGenerator := func(added generatorPlan, kind viewerKind, totalCount int) {
			added.generatorID, added.Edge = generatorID{address, kind}, edge.Name
			added.JoinRate = p.JoinRate * float64(added.ViewerCount) / float64(totalCount)
			host.Generators = append(host.Generators, added)
		}
		first, end := index*p.Viewers/len(edges), (index+1)*p.Viewers/len(edges)
		partCount := int(p.PartShare*float64(end)) - int(p.PartShare*float64(first))
		addGenerator(generatorPlan{FirstViewer: first, ViewerCount: end - first - partCount, Start: joinStart, End: p.getEnd()}, kindSegments, p.Viewers)
		if p.PartShare > 0 {
			addGenerator(generatorPlan{FirstViewer: end - partCount, ViewerCount: partCount, Start: joinStart, End: p.getEnd()}, kindParts, p.Viewers)
		}
		if phaseIndex := p.findPhase(phaseDemand); phaseIndex >= 0 {
			demand := p.Phases[phaseIndex]
			first, end := index*excessCount/len(edges), (index+1)*excessCount/len(edges)
			excess := generatorPlan{FirstViewer: p.Viewers + first, ViewerCount: end - first, Start: demand.FaultStart, End: demand.FaultEnd}
			addGenerator(excess, kindExcess, excessCount)
		}
	}
}

// divideCores sets each host's NodeCores. A host with edges keeps at least one core for its generators, unless it has only one.
func divideCores(hosts []hostPlan, edgeCoreShare float64) {
	for index := range hosts {
		host := &hosts[index]
		if host.NodeCores = host.Cores; host.runsEdges() {
			host.NodeCores = max(min(int(edgeCoreShare*float64(host.Cores)+0.5), host.Cores-1), 1)
		}
	}
}
