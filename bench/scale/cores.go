package main

import (
	"fmt"

	"github.com/segrelay/segrelay/internal/testutil/network"
)

// hostCPUs is the division of a host's CPUs. The load generators and the host's own process run on generators.
// The two sets are equal on a host without generators, or with one core.
type hostCPUs struct{ nodes, generators network.CPUSet }

func divideCPUs(host hostPlan, allowed network.CPUSet) (hostCPUs, error) {
	if len(allowed) < host.Cores {
		return hostCPUs{}, fmt.Errorf("host %s may run on %d cores: expected the %d of the host list", host.Name, len(allowed), host.Cores)
	}
	divided := hostCPUs{allowed[:host.NodeCores], allowed[host.NodeCores:host.Cores]}
	if len(divided.generators) == 0 {
		divided.generators = divided.nodes
	}
	return divided, nil
}

// selectNodeCPUs returns the CPUs of node number index of host. Edges get their own if there are enough.
// The upper tiers share theirs, because their bursts follow each other.
func (c hostCPUs) selectNodeCPUs(host hostPlan, index int) network.CPUSet {
	cpuCount, nodeCount := len(c.nodes), len(host.Nodes)
	if !host.runsEdges() || cpuCount < nodeCount {
		return c.nodes
	}
	return c.nodes[index*cpuCount/nodeCount : (index+1)*cpuCount/nodeCount]
}
