package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestChildKeepsItsParentUntilANewPeerListenAddressApplies(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 1, Edges: 1})
	dataDirectory := t.TempDir()
	origin, edge := startNodeInProcess(t, files, "origin-1", dataDirectory), startNodeInProcess(t, files, "edge-1", t.TempDir())
	checkChildCount := func() error {
		if actual := origin.peers.CountChildren(); actual != 1 {
			return fmt.Errorf("expected 1 child at %s, got %d", origin.self.PeerListen, actual)
		}
		return nil
	}
	testutil.WaitUntil(t, revocationTimeout, checkChildCount)
	address := files.AllocateAddress()
	testutil.Must(t, files.EditConfig(func(settings *config.Cluster) {
		settings.Nodes[0].PeerListen, settings.Nodes[0].PeerAddress = address, ""
	}))
	for range 2 {
		testutil.Must(t, origin.Reload())
		testutil.Must(t, edge.Reload())
		time.Sleep(300 * time.Millisecond) // The edge applies the settings asynchronously.
		testutil.WaitUntil(t, revocationTimeout, checkChildCount)
	}
	origin.Close()
	origin = startNodeInProcess(t, files, "origin-1", dataDirectory)
	testutil.WaitUntil(t, revocationTimeout, checkChildCount)
}
