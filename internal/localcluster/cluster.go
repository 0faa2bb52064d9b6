// Package localcluster runs a cluster on one machine, one process per node and publisher,
// and injects process faults. It backs segrelay up, the benchmarks and the process tests.
package localcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/provision"
)

// sparePortCount is the number of ports that Create reserves for publishers and AllocateAddress.
const sparePortCount = 20

// Options describes a loopback cluster for Create.
type Options struct {
	// Binary is the path of the segrelay executable.
	Binary string
	// Directory receives cluster.yaml, the credentials, data/NAME and logs/NAME.log.
	Directory string
	Sizes     config.TierSizes
	// BasePort is the first port. Zero reserves a free range until Close.
	BasePort int
	// Configure, if not nil, edits the cluster file before it is written.
	Configure func(*config.Cluster)
}

// Cluster is a set of processes that share one cluster file. It is safe for concurrent use.
type Cluster struct {
	// ConfigPath is the shared cluster file.
	ConfigPath string
	// DataDirectory and LogDirectory hold one entry per process.
	DataDirectory, LogDirectory string

	binary       string
	releasePorts func()

	mutex      sync.Mutex
	config     *config.Cluster
	nodes      []*Node
	publishers []*Publisher
	nextPort   int
}

// Node is a node's process and its entry in the cluster file when it was added.
type Node struct {
	config.Node
	*Process
}

// Create writes the files of a new cluster. It starts no process.
func Create(options Options) (*Cluster, error) {
	nodePortCount := options.Sizes.CountNodes() * config.LocalPortsPerNode
	basePort, releasePorts := options.BasePort, func() {}
	if basePort == 0 {
		var err error
		if basePort, releasePorts, err = ReservePorts(nodePortCount + sparePortCount); err != nil {
			return nil, err
		}
	}
	settings := config.NewDefaultCluster()
	settings.Nodes = config.NewLocalNodes(options.Sizes, basePort)
	if options.Configure != nil {
		options.Configure(settings)
	}
	settings, err := provision.Create(options.Directory, settings)
	if err != nil {
		releasePorts()
		return nil, err
	}
	cluster := Open(options.Binary, options.Directory, settings, basePort+nodePortCount)
	cluster.releasePorts = releasePorts
	return cluster, nil
}

// Open returns the cluster whose files are in directory and whose loaded cluster file is settings.
// AllocateAddress counts up from firstSparePort. It starts no process.
func Open(binary, directory string, settings *config.Cluster, firstSparePort int) *Cluster {
	cluster := &Cluster{
		ConfigPath:    filepath.Join(directory, provision.ClusterFileName),
		DataDirectory: filepath.Join(directory, "data"),
		LogDirectory:  filepath.Join(directory, "logs"),
		binary:        binary,
		releasePorts:  func() {},
		nextPort:      firstSparePort,
	}
	cluster.applyConfig(settings)
	return cluster
}

// applyConfig stores settings and adds a stopped process for each new node.
func (c *Cluster) applyConfig(settings *config.Cluster) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.config = settings
	hasProcess := map[string]bool{}
	for _, node := range c.nodes {
		hasProcess[node.Name] = true
	}
	for _, node := range settings.Nodes {
		if !hasProcess[node.Name] {
			process := c.newProcess(node.Name, node.AdminURL+"/readyz", "node", "--name", node.Name)
			process.IsSupervised = node.Tier == config.TierEdge
			c.nodes = append(c.nodes, &Node{Node: node, Process: process})
		}
	}
}

// Config returns the shared cluster file as it was last written. The caller must not modify it.
func (c *Cluster) Config() *config.Cluster {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.config
}

// EditConfig rewrites the shared cluster file, and issues bundles and adds stopped processes
// for new nodes. Running processes see the change after their Reload.
func (c *Cluster) EditConfig(edit func(*config.Cluster)) error {
	settings, err := c.writeEditedConfig(c.ConfigPath, edit)
	if err != nil {
		return err
	}
	authority, err := credentials.LoadAuthority(filepath.Join(filepath.Dir(c.ConfigPath), credentials.AuthorityFileName))
	if err != nil {
		return err
	}
	if _, err := provision.IssueMissingBundles(authority, settings); err != nil {
		return err
	}
	c.applyConfig(settings)
	return nil
}

// OverrideConfig gives process its own edited copy of the shared cluster file, from its next Start.
// The copy's addresses are explicit, so an edit of peer_address or url leaves the listeners alone.
func (c *Cluster) OverrideConfig(process *Process, edit func(*config.Cluster)) error {
	process.ConfigPath = filepath.Join(filepath.Dir(c.ConfigPath), "cluster."+process.name+".yaml")
	_, err := c.writeEditedConfig(process.ConfigPath, edit)
	return err
}

func (c *Cluster) writeEditedConfig(path string, edit func(*config.Cluster)) (*config.Cluster, error) {
	settings, err := config.Load(c.ConfigPath)
	if err != nil {
		return nil, err
	}
	edit(settings)
	return provision.WriteClusterFile(path, settings)
}

// GetNode returns the node called name, or nil.
func (c *Cluster) GetNode(name string) *Node {
	for _, node := range c.ListNodes() {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// ListNodes returns the nodes of the given tiers, or of all tiers, in file order.
func (c *Cluster) ListNodes(tiers ...config.Tier) []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *Node) bool {
		return len(tiers) > 0 && !slices.Contains(tiers, node.Tier)
	})
}

// AllocateAddress returns an unused loopback address after the nodes' ports.
// A cluster with a reserved range has 20 of them.
func (c *Cluster) AllocateAddress() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nextPort++
	return fmt.Sprintf("127.0.0.1:%d", c.nextPort-1)
}

// StartNodes starts every stopped node, origins first, and waits until the enabled ones are ready.
func (c *Cluster) StartNodes(ctx context.Context) error {
	for _, tier := range config.ListTiers() {
		nodes := c.ListNodes(tier)
		for _, node := range nodes {
			if node.GetState() != StateStopped {
				continue
			}
			if err := node.Start(); err != nil {
				return err
			}
		}
		for _, node := range nodes {
			if node.Disabled {
				continue
			}
			if err := node.WaitUntilReady(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListProcesses returns the processes of all nodes and publishers.
func (c *Cluster) ListProcesses() []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var processes []*Process
	for _, node := range c.nodes {
		processes = append(processes, node.Process)
	}
	for _, publisher := range c.publishers {
		processes = append(processes, publisher.Process)
	}
	return processes
}

// Close kills every process, waits for them to exit, and releases the ports. The files stay.
func (c *Cluster) Close() {
	var group sync.WaitGroup
	for _, process := range c.ListProcesses() {
		group.Go(process.Kill)
	}
	group.Wait()
	c.releasePorts()
}

func (c *Cluster) newProcess(name, readyURL string, arguments ...string) *Process {
	return &Process{
		ConfigPath:    c.ConfigPath,
		DataDirectory: filepath.Join(c.DataDirectory, name),
		LogPath:       filepath.Join(c.LogDirectory, name+".log"),
		Binary:        c.binary,
		Arguments:     arguments,
		Environment:   os.Environ(),
		name:          name,
		readyURL:      readyURL,
	}
}
