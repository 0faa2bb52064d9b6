package config

import (
	"net"
	"net/netip"
	"slices"
)

// FindNeighbor returns the neighbor of node, and false if it has none.
func (c *Cluster) FindNeighbor(node Node) (Node, bool) { return c.FindNode(node.Neighbor) }

// ListFloatingAddresses returns the FloatingAddresses of a validated node.
func (n Node) ListFloatingAddresses() (addresses []netip.Addr) {
	for _, text := range n.FloatingAddresses {
		addresses = append(addresses, netip.MustParseAddr(text))
	}
	return addresses
}

// validateNeighbors requires that either edge of a pair can serve the floating addresses of both.
func (c *Cluster) validateNeighbors(report *errorReport) {
	nodesByName, owners := make(map[string]Node, len(c.Nodes)), map[netip.Addr]string{}
	for _, node := range c.Nodes {
		nodesByName[node.Name] = node
	}
	for index, node := range c.Nodes {
		if node.Neighbor == "" && len(node.FloatingAddresses) == 0 {
			continue
		}
		key := keyPath{"nodes", index}
		neighbor, host, port := nodesByName[node.Neighbor], getHost(node.Listen), getPort(node.Listen)
		switch {
		case node.Tier != TierEdge:
			report.add(key.join("tier"), "expected edge for a node with neighbor or floating_addresses, got %s", node.Tier)
		case neighbor.Neighbor != node.Name || node.Neighbor == node.Name:
			report.add(key.join("neighbor"), "expected the name of another edge whose neighbor is %s, got %q", node.Name, node.Neighbor)
		case len(node.FloatingAddresses) == 0:
			report.add(key.join("floating_addresses"), "expected at least one IP address, because neighbor is set")
		case !IsWildcardHost(host) || port != getPort(neighbor.Listen):
			report.add(key.join("listen"), "expected every interface and the port of the neighbor %s, such as \":%s\", got %q", neighbor.Name, getPort(neighbor.Listen), node.Listen)
		}
		for _, text := range node.FloatingAddresses {
			address, err := netip.ParseAddr(text)
			switch {
			case err != nil || address.Zone() != "" || address.Is4In6() || address.IsUnspecified() || address.IsMulticast():
				report.add(key.join("floating_addresses"), "expected an IP address such as 203.0.113.11, got %q", text)
			case owners[address] != "":
				report.add(key.join("floating_addresses"), "%s is already a floating address of %s", text, owners[address])
			case slices.Contains([]string{getHost(node.PeerAddress), getHost(neighbor.PeerAddress)}, address.String()):
				report.add(key.join("floating_addresses"), "expected an address other than those of peer_address, which must not move, got %s", text)
			}
			owners[address] = node.Name
		}
	}
}

// describePair returns the values of the node called name and of its neighbor that apply only at a start.
func (c *Cluster) describePair(name string) []string {
	node, _ := c.FindNode(name)
	neighbor, _ := c.FindNeighbor(node)
	return slices.Concat([]string{neighbor.Name, neighbor.PeerAddress}, node.FloatingAddresses, neighbor.FloatingAddresses)
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func getPort(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}
