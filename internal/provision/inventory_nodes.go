package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"strconv"
	"strings"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
)

// CreateFromInventory is Create with the nodes of inventory. Each host's ports start at basePort.
func CreateFromInventory(directory string, settings *config.Cluster, inventory *Inventory, basePort int) (*config.Cluster, error) {
	settings.Nodes = inventory.buildNodes(settings, basePort)
	cluster, err := Create(directory, settings)
	return cluster, inventory.relocateErrors(err, 0)
}

// AddNodes appends the nodes of inventory to the cluster file at path, issues their bundles,
// and returns them. It changes nothing if the result would be invalid.
func AddNodes(path string, authority *credentials.Authority, inventory *Inventory, basePort int) ([]config.Node, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	existing, err := config.Parse(path, content)
	if err != nil {
		return nil, err
	}
	if content, err = config.AppendNodes(content, inventory.buildNodes(existing, basePort)); err != nil {
		return nil, err
	}
	cluster, err := config.Parse(path, content)
	if err != nil {
		return nil, inventory.relocateErrors(err, len(existing.Nodes))
	}
	added := cluster.Nodes[len(existing.Nodes):]
	for _, node := range added {
		if err := authority.IssueBundles(cluster.CredentialsDirectory, credentials.GetNodeIdentity(node)); err != nil {
			return nil, err
		}
	}
	return added, writeAtomically(path, content)
}

// buildNodes fills in the names and addresses that the rows omit, avoiding those of existing.Nodes.
func (i *Inventory) buildNodes(existing *config.Cluster, basePort int) []config.Node {
	usedNames, usedHostPorts := map[string]bool{}, map[string]bool{}
	markUsed := func(host string, node config.Node) {
		usedNames[node.Name] = true
		for _, address := range []string{node.Listen, node.PeerListen, node.PeerAddress, node.AdminListen} {
			usedHostPorts[net.JoinHostPort(strings.ToLower(host), getPort(address))] = true
		}
	}
	for _, node := range existing.Nodes {
		host, _, _ := net.SplitHostPort(node.PeerAddress)
		markUsed(host, node)
	}
	for _, row := range i.rows {
		markUsed(row.host, row.node)
	}
	lastNumbers := map[config.Tier]int{}
	var nodes []config.Node
	for _, row := range i.rows {
		for row.node.Name == "" {
			lastNumbers[row.node.Tier]++
			if name := fmt.Sprintf("%s-%d", row.node.Tier, lastNumbers[row.node.Tier]); !usedNames[name] {
				row.node.Name = name
			}
		}
		port := basePort
		isUsed := func(cell string, offset int) bool {
			return cell == "" && usedHostPorts[joinHostPort(row.host, port+offset)]
		}
		for isUsed(row.node.Listen+row.node.URL, 0) || isUsed(row.node.PeerListen, 1) || isUsed(row.node.AdminListen, 2) {
			port += config.LocalPortsPerNode
		}
		node := row.buildNode(port, existing.Viewer.TLSCert != "")
		markUsed(row.host, node)
		nodes = append(nodes, node)
	}
	return nodes
}

// buildNode assigns firstPort and the next two ports. By default an edge's viewer port binds every
// interface, the peer port binds the host's address, and all other ports bind loopback.
func (r inventoryRow) buildNode(firstPort int, edgesServeTLS bool) config.Node {
	node := r.node
	if publicURL, err := url.Parse(node.URL); err == nil && publicURL.Host != "" && node.Listen == "" {
		node.Listen = ":" + cmp.Or(publicURL.Port(), map[string]string{"http": "80", "https": "443"}[publicURL.Scheme])
	}
	if node.Tier == config.TierEdge {
		node.Listen = cmp.Or(node.Listen, joinHostPort("", firstPort))
	} else {
		node.Listen = cmp.Or(node.Listen, joinHostPort("127.0.0.1", firstPort))
	}
	if node.URL == "" && node.Tier == config.TierEdge && edgesServeTLS {
		node.URL = "https://" + r.replaceWildcard(node.Listen)
	} else if node.URL == "" {
		node.URL = "http://" + r.replaceWildcard(node.Listen)
	}
	// A DNS name may resolve to another address on its own host, as with Debian's 127.0.1.1.
	bindHost := ""
	if _, err := netip.ParseAddr(r.host); err == nil {
		bindHost = r.host
	}
	node.PeerListen = cmp.Or(node.PeerListen, joinHostPort(bindHost, firstPort+1))
	node.PeerAddress = cmp.Or(node.PeerAddress, net.JoinHostPort(r.host, getPort(node.PeerListen)))
	node.AdminListen = cmp.Or(node.AdminListen, joinHostPort("127.0.0.1", firstPort+2))
	return node
}

func (r inventoryRow) replaceWildcard(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && config.IsWildcardHost(host) {
		return net.JoinHostPort(r.host, port)
	}
	return address
}

// relocateErrors points the validation errors of the generated nodes at their inventory rows.
// firstIndex is the index in the cluster file of the first row's node.
func (i *Inventory) relocateErrors(err error, firstIndex int) error {
	joined, ok := err.(interface{ Unwrap() []error })
	if !ok {
		return err
	}
	var relocated []error
	for _, cause := range joined.Unwrap() {
		if located, ok := cause.(*config.Error); ok && strings.HasPrefix(located.Key, "nodes") {
			cause = fmt.Errorf("%s: %s", i.path, located.Message)
			var index int
			var column string
			if count, _ := fmt.Sscanf(located.Key, "nodes[%d].%s", &index, &column); count == 2 && index >= firstIndex {
				cause = &config.Error{File: i.path, Line: i.rows[index-firstIndex].line, Key: column, Message: located.Message}
			}
		}
		relocated = append(relocated, cause)
	}
	return errors.Join(relocated...)
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func getPort(address string) string { return address[strings.LastIndex(address, ":")+1:] }
