package operations

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

var upgradeZones = []string{"a", "b"}

// upgrade is a broadcast whose edges are probed with joins.
type upgrade struct {
	broadcast
	// localJoinCount counts the probes that started a session.
	localJoinCount int
}

// findJoinTarget returns the edge that entry chooses for a join from zone.
func (b *upgrade) findJoinTarget(entry *localcluster.Node, zone string) (*localcluster.Node, error) {
	client := hlsclient.Client{Timeout: waitTimeout, ReturnsRedirects: true}
	response, err := client.SendRequest(http.MethodGet, entry.URL+"/join/"+streamName+".m3u8?zone="+zone, nil)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		b.localJoinCount++
		return entry, nil
	}
	for _, edge := range b.ListNodes(config.TierEdge) {
		if strings.HasPrefix(response.Header.Get("Location"), edge.URL+"/") {
			return edge, nil
		}
	}
	return nil, hlsclient.StatusError{Response: response}
}

// checkJoins requests a join for each zone from each edge but skipped. It fails the test if one is refused, and returns an error
// if one goes to another zone or to skipped.
func (b *upgrade) checkJoins(skipped *localcluster.Node) (misrouted error) {
	for _, entry := range b.ListNodes(config.TierEdge) {
		for _, zone := range upgradeZones {
			if entry == skipped {
				continue
			}
			if target, err := b.findJoinTarget(entry, zone); err != nil {
				b.t.Errorf("%s: expected no refusal of a join from zone %s, got %v", entry.Name, zone, err)
			} else if target.Zone != zone || target == skipped {
				misrouted = fmt.Errorf("%s: expected a join in zone %s, got %s in %s", entry.Name, zone, target.Name, target.Zone)
			}
		}
	}
	return misrouted
}

// upgradeNode replaces the process of node, while the other edges route joins.
func (b *upgrade) upgradeNode(node *localcluster.Node) {
	isUpgraded := make(chan error)
	go func() {
		err := node.Terminate(b.t.Context())
		if node.Binary = cluster.BuildBinary(b.t); err == nil {
			err = node.Restart(b.t.Context())
		}
		isUpgraded <- err
	}()
	for {
		// Only an edge's own restart may make the others choose differently for a moment.
		if err := b.checkJoins(node); err != nil && node.Tier != config.TierEdge {
			b.t.Errorf("during the upgrade of %s: %v", node.Name, err)
		}
		select {
		case err := <-isUpgraded:
			testutil.Must(b.t, err)
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// The environment variable SEGRELAY_PREVIOUS_BINARY names the previous release's executable.
func TestUpgradeFromThePreviousReleaseStallsNobodyAndRefusesNoJoin(t *testing.T) {
	const viewerCount = 40
	previousBinary := os.Getenv("SEGRELAY_PREVIOUS_BINARY")
	if previousBinary == "" {
		t.Skip("SEGRELAY_PREVIOUS_BINARY is not set")
	}
	sizes := config.TierSizes{Origins: 2, Shields: 2, Regionals: 4, Edges: 4}
	b := &upgrade{broadcast: broadcast{t: t, Cluster: cluster.CreateWithRelease(t, previousBinary, sizes, upgradeZones)}}
	cluster.StartNodes(t, b.Cluster)
	b.publisher, b.encoder = b.startEncoder()
	waitForTree(t, b.ConfigPath, func(tree *status.Tree) bool { return len(tree.Streams) == 1 })
	load := b.startViewers(viewerCount)
	for _, node := range slices.Backward(b.ListNodes()) {
		b.upgradeNode(node)
		waitForTree(t, b.ConfigPath, func(tree *status.Tree) bool {
			return !slices.ContainsFunc(tree.Nodes, func(node status.Node) bool { return !node.Reporting || node.NotReady != "" })
		})
		testutil.WaitUntil(t, waitTimeout, func() error { return b.checkJoins(nil) })
		for range 15 { // The previous tables would time out within this time.
			time.Sleep(100 * time.Millisecond)
			testutil.Must(t, b.checkJoins(nil))
		}
	}
	requireUninterruptedPlayback(t, load)
	testutil.WaitUntil(t, waitTimeout, func() error {
		output := mustRunCommand(t, "audience", "--config", b.ConfigPath, "--stream", streamName, "--json")
		if !strings.Contains(strings.ReplaceAll(output, " ", ""), `"sessions":`+strconv.Itoa(viewerCount+b.localJoinCount)+",") {
			return fmt.Errorf("expected %d sessions, got %.300s", viewerCount+b.localJoinCount, output)
		}
		return nil
	})
}
