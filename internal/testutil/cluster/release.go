package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/provision"
	"github.com/segrelay/segrelay/internal/testutil"
)

// CreateWithRelease is Create for binary, an earlier release, which writes the cluster file itself. The nodes alternate among zones.
func CreateWithRelease(t *testing.T, binary string, sizes config.TierSizes, zones []string) *localcluster.Cluster {
	directory, nodes := t.TempDir(), config.NewLocalNodes(sizes, 1)
	basePort, releasePorts, err := localcluster.ReservePorts(3*len(nodes) + 1)
	testutil.Must(t, err)
	t.Cleanup(releasePorts)
	inventory := "tier,host,zone,name,url,listen,peer_listen,peer_address,admin_listen\n"
	for index, node := range nodes {
		inventory += fmt.Sprintf("%s,127.0.0.1,%s,%s,http://127.0.0.1:%d,127.0.0.1:%[4]d,127.0.0.1:%d,127.0.0.1:%[5]d,127.0.0.1:%d\n",
			node.Tier, zones[index%len(zones)], node.Name, basePort+3*index, basePort+3*index+1, basePort+3*index+2)
	}
	inventoryPath := filepath.Join(t.TempDir(), "inventory.csv")
	testutil.Must(t, os.WriteFile(inventoryPath, []byte(inventory), 0o600))
	if output, err := exec.Command(binary, "init", "--dir", directory, "--inventory", inventoryPath).CombinedOutput(); err != nil {
		t.Fatalf("%s init: %v:\n%s", binary, err, output)
	}
	settings, err := config.Load(filepath.Join(directory, provision.ClusterFileName))
	testutil.Must(t, err)
	created := localcluster.Open(binary, directory, settings, basePort+3*len(nodes))
	t.Cleanup(func() {
		created.Close()
		for _, process := range created.ListProcesses() {
			if t.Failed() {
				t.Logf("end of %s:\n%s", process.LogPath, process.ReadLogTail(10))
			}
		}
	})
	return created
}
