package node

import (
	"fmt"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/provision"
	"github.com/segrelay/segrelay/internal/testutil"
	"log/slog"
	"path/filepath"
	"testing"
)

// BenchmarkReloadWith10000Nodes repeats nearly all of the work of a start that depends on the size of the cluster file.
func BenchmarkReloadWith10000Nodes(b *testing.B) {
	settings, directory := config.NewDefaultCluster(), b.TempDir()
	settings.Nodes = config.NewLocalNodes(config.TierSizes{Origins: 2, Shields: 20, Regionals: 200, Edges: 10_000}, 20_000)
	for index := range settings.Nodes {
		settings.Nodes[index].Zone = fmt.Sprint("zone-", index%10)
	}
	path := filepath.Join(directory, provision.ClusterFileName)
	cluster, err := provision.WriteClusterFile(path, settings)
	testutil.Must(b, err)
	authority, err := credentials.NewAuthority()
	testutil.Must(b, err)
	for _, name := range []string{"origin-1", "regional-1", "edge-1"} {
		self, _ := cluster.FindNode(name)
		testutil.Must(b, authority.IssueBundles(cluster.CredentialsDirectory, credentials.GetNodeIdentity(self)))
		b.Run(string(self.Tier), func(b *testing.B) {
			node, err := Start(Options{ConfigPath: path, Name: name, DataDirectory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)})
			testutil.Must(b, err)
			defer node.Close()
			for b.ReportAllocs(); b.Loop(); {
				testutil.Must(b, node.Reload())
			}
		})
	}
}
