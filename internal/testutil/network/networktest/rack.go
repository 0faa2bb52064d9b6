package networktest

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// Rack is a network.Rack that ends with its test.
type Rack struct {
	*network.Rack
}

// RunWithRack calls body with a rack of machineCount machines behind a new Path. It executes the test again, as Run does.
func RunWithRack(t *testing.T, machineCount int, body func(rack Rack)) {
	t.Helper()
	Run(t, network.Options{Edges: make([]network.EdgeOptions, machineCount)}, func(path *network.Path) { body(StartRack(t, path)) })
}

// StartRack is network.StartRack.
func StartRack(t *testing.T, path *network.Path) Rack {
	t.Helper()
	testutil.RequireProgram(t, "keepalived")
	testutil.RequireProgram(t, "nft")
	rack, err := network.StartRack(path, t.TempDir())
	testutil.Must(t, err)
	t.Cleanup(func() { testutil.Must(t, rack.Close()) })
	return Rack{rack}
}

// Install is network.Rack.Install with the packaged kernel settings.
func (r Rack) Install(t *testing.T, testCluster *localcluster.Cluster) {
	t.Helper()
	testutil.Must(t, r.Rack.Install(testCluster, filepath.Join(cluster.FindModuleRoot(t), network.KernelSettingsPath)))
}

// StartCluster is cluster.Start with one edge on each machine. options.Configure runs before the nodes get their addresses.
func (r Rack) StartCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	configure := options.Configure
	options.Sizes.Edges, options.Configure = len(r.Machines), func(settings *config.Cluster) {
		if configure != nil {
			configure(settings)
		}
		r.ConfigureNodes(settings)
	}
	testCluster := cluster.Create(t, options)
	r.Install(t, testCluster)
	cluster.StartNodes(t, testCluster)
	for _, edge := range testCluster.ListNodes(config.TierEdge) {
		cluster.WaitForMetric(t, startTimeout, edge, "segrelay_neighbor_unreachable", func(value float64) bool { return value == 0 })
	}
	return testCluster
}

const startTimeout = time.Minute
