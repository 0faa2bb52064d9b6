package networktest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// ZoneLink joins the test's network namespace, which has 127.0.0.0/16, to that of one zone, which has 127.1.0.0/16.
type ZoneLink struct {
	t                   *testing.T
	zone, namespacePath string
}

// RunWithZoneLink calls body with the link to a new namespace for zone. It executes the test again, as Run does.
func RunWithZoneLink(t *testing.T, zone string, body func(link *ZoneLink)) {
	t.Helper()
	if !network.IsIsolated() {
		runInNamespace(t)
		return
	}
	link := &ZoneLink{t: t, zone: zone, namespacePath: filepath.Join(t.TempDir(), "zone")}
	testutil.Must(t, os.WriteFile(link.namespacePath, nil, 0o600))
	link.runScript(0, "unshare --net=%[1]s true; ip link add veth0 address 2:0:0:0:0:0 type veth peer name veth0 address 2:0:0:0:0:1 netns %[1]s", link.namespacePath)
	t.Cleanup(func() { link.runScript(0, "umount --lazy %s", link.namespacePath) })
	for side := range 2 {
		link.runScript(side, `ip link set lo up; ip address delete 127.0.0.1/8 dev lo; ip address add 127.%[1]d.0.1/16 dev lo scope global
			echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet; ip link set veth0 up`, side)
	}
	link.SetCut(false)
	body(link)
}

// runScript runs a shell script in the test's namespace if side is 0, and in the zone's if it is 1.
func (l *ZoneLink) runScript(side int, format string, values ...any) {
	l.t.Helper()
	arguments := []string{"sh", "-ec", fmt.Sprintf(format, values...)}
	if side == 1 {
		arguments = append(l.buildCommandPrefix(), arguments...)
	}
	testutil.Must(l.t, network.RunCommand(arguments...))
}

func (l *ZoneLink) buildCommandPrefix() []string {
	return []string{"nsenter", "--net=" + l.namespacePath}
}

// SetCut makes the link lose every packet in both directions, without an error for the sender: frames get
// a destination address that the receiver discards.
func (l *ZoneLink) SetCut(isCut bool) {
	prefix := "2:0"
	if isCut {
		prefix = "2:f"
	}
	for side := range 2 {
		l.runScript(side, "ip neighbour replace 127.%[1]d.0.1 lladdr %[2]s:0:0:0:%[1]d dev veth0; ip route replace 127.%[1]d.0.0/16 via 127.%[1]d.0.1 dev veth0 onlink", 1-side, prefix)
	}
}

// StartCluster is cluster.Start with the zone's nodes behind the link. With a nil link it is cluster.Start.
func (l *ZoneLink) StartCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if l == nil {
		return cluster.Start(t, options)
	}
	configure := options.Configure
	options.Configure = func(settings *config.Cluster) {
		configure(settings)
		for index := range settings.Nodes {
			if node := &settings.Nodes[index]; node.Zone == l.zone {
				for _, address := range []*string{&node.Listen, &node.URL, &node.PeerListen, &node.AdminListen} {
					*address = strings.Replace(*address, "127.0.", "127.1.", 1)
				}
			}
		}
	}
	testCluster := cluster.Create(t, options)
	for _, node := range testCluster.ListNodes() {
		if node.Zone == l.zone {
			node.CommandPrefix = l.buildCommandPrefix()
		}
	}
	cluster.StartNodes(t, testCluster)
	return testCluster
}
