package main

import (
	"crypto/tls"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/provision"
)

// clusterFlags describe a new cluster. init and up share them.
type clusterFlags struct {
	Origins    int    `default:"2" help:"Number of origins: 1 or 2."`
	Shields    int    `default:"2" help:"Number of shields."`
	Regionals  int    `default:"3" help:"Number of regionals."`
	Edges      int    `default:"6" help:"Number of edges."`
	BasePort   int    `default:"8400" help:"First port. Each node uses three consecutive ports."`
	MaxViewers int    `placeholder:"N" help:"Each edge's join limit. By default an edge measures its own saturation."`
	TLSCert    string `and:"tls" type:"path" placeholder:"FILE" help:"PEM certificate chain with which edges serve HTTPS."`
	TLSKey     string `and:"tls" type:"path" placeholder:"FILE" help:"PEM private key of --tls-cert."`
}

func (f clusterFlags) getSizes() config.TierSizes {
	return config.TierSizes{Origins: f.Origins, Shields: f.Shields, Regionals: f.Regionals, Edges: f.Edges}
}

// buildLocalCluster returns the loopback cluster that the flags describe.
func (f clusterFlags) buildLocalCluster() (*config.Cluster, error) {
	switch {
	case f.Origins < 1 || f.Origins > config.MaxOrigins:
		return nil, fmt.Errorf("--origins: expected 1 or %d, got %d", config.MaxOrigins, f.Origins)
	case min(f.Shields, f.Regionals, f.Edges) < 0 || max(f.Shields, f.Regionals, f.Edges) > math.MaxUint16:
		return nil, fmt.Errorf("--shields, --regionals and --edges: expected 0 to %d, got %d, %d and %d", math.MaxUint16, f.Shields, f.Regionals, f.Edges)
	}
	if portCount := f.getSizes().CountNodes() * config.LocalPortsPerNode; f.BasePort < 1 || f.BasePort > math.MaxUint16+1-portCount {
		return nil, fmt.Errorf("--base-port: expected %d ports from 1 to %d, got a range that starts at %d", portCount, math.MaxUint16, f.BasePort)
	}
	if f.TLSCert != "" {
		if _, err := tls.LoadX509KeyPair(f.TLSCert, f.TLSKey); err != nil {
			return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	cluster, err := f.buildSettings()
	if err == nil {
		cluster.Nodes = config.NewLocalNodes(f.getSizes(), f.BasePort)
	}
	return cluster, err
}

// buildSettings returns a cluster without nodes.
func (f clusterFlags) buildSettings() (*config.Cluster, error) {
	if f.MaxViewers < 0 {
		return nil, fmt.Errorf("--max-viewers: expected 0 or more, got %d", f.MaxViewers)
	}
	cluster := config.NewDefaultCluster()
	cluster.Viewer.MaxViewers = f.MaxViewers
	cluster.Viewer.TLSCert, cluster.Viewer.TLSKey = config.Path(f.TLSCert), config.Path(f.TLSKey)
	return cluster, nil
}

type initCommand struct {
	Dir       string `required:"" placeholder:"DIR" help:"Directory for cluster.yaml, authority.pem and credentials/."`
	Inventory string `placeholder:"FILE" help:"CSV file of real hosts, with the columns tier and host, and optionally zone, name, url, listen, peer_listen, peer_address, admin_listen, shared_url, floating_addresses and neighbor. It replaces the node counts."`
	clusterFlags
}

func (c *initCommand) Run(command *kong.Context) error {
	for _, parsed := range command.Path {
		if c.Inventory != "" && parsed.Flag != nil && slices.Contains([]string{"origins", "shields", "regionals", "edges"}, parsed.Flag.Name) {
			return fmt.Errorf("--inventory lists the nodes, so it cannot be combined with --%s", parsed.Flag.Name)
		}
	}
	cluster, err := c.createCluster()
	if err != nil {
		return err
	}
	fmt.Printf("%s: %s\n", filepath.Join(c.Dir, provision.ClusterFileName), formatTierSizes(cluster))
	fmt.Printf("%s: one bundle per node, plus publisher.pem and operator.pem\n", filepath.Join(c.Dir, "credentials"))
	fmt.Printf("%s: issues bundles; keep it off the nodes\n", filepath.Join(c.Dir, credentials.AuthorityFileName))
	return nil
}

func (c *initCommand) createCluster() (*config.Cluster, error) {
	if c.Inventory == "" {
		cluster, err := c.buildLocalCluster()
		if err != nil {
			return nil, err
		}
		return provision.Create(c.Dir, cluster)
	}
	settings, err := c.buildSettings()
	if err != nil {
		return nil, err
	}
	inventory, err := provision.ReadInventory(c.Inventory)
	if err != nil {
		return nil, err
	}
	return provision.CreateFromInventory(c.Dir, settings, inventory, c.BasePort)
}
