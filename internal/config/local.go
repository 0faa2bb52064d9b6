package config

import "fmt"

// LocalPortsPerNode is the number of consecutive ports that a node of a loopback cluster uses.
const LocalPortsPerNode = 3

// TierSizes is the number of nodes in each tier.
type TierSizes struct {
	Origins, Shields, Regionals, Edges int
}

// CountNodes returns the number of nodes in all tiers.
func (s TierSizes) CountNodes() int { return s.Origins + s.Shields + s.Regionals + s.Edges }

// NewLocalNodes returns nodes named origin-1, shield-1 and so on, on 127.0.0.1, with
// LocalPortsPerNode ports each from basePort up. Parse derives their URLs.
func NewLocalNodes(sizes TierSizes, basePort int) []Node {
	counts := []int{sizes.Origins, sizes.Shields, sizes.Regionals, sizes.Edges}
	var nodes []Node
	for tierIndex, tier := range ListTiers() {
		for index := range counts[tierIndex] {
			port := basePort + LocalPortsPerNode*len(nodes)
			nodes = append(nodes, Node{
				Name:        fmt.Sprintf("%s-%d", tier, index+1),
				Tier:        tier,
				Listen:      fmt.Sprintf("127.0.0.1:%d", port),
				PeerListen:  fmt.Sprintf("127.0.0.1:%d", port+1),
				AdminListen: fmt.Sprintf("127.0.0.1:%d", port+2),
			})
		}
	}
	return nodes
}
