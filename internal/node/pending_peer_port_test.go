package node

import (
	"net"
	"slices"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestReloadedPeerListenAnswersBeforeTheRestart(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 1, Edges: 1})
	origin := startNodeInProcess(t, files, "origin-1", t.TempDir())
	occupied, err := net.Listen("tcp", files.AllocateAddress())
	testutil.Must(t, err)
	defer occupied.Close()
	replaced, final := files.AllocateAddress(), files.AllocateAddress()
	for _, address := range []string{occupied.Addr().String(), replaced, final, final} {
		testutil.Must(t, files.EditConfig(func(settings *config.Cluster) {
			settings.Nodes[0].PeerListen, settings.Nodes[0].PeerAddress = address, ""
		}))
		testutil.Must(t, origin.Reload())
	}
	testutil.Must(t, revokeSubject(t, files, "pirate"))
	testutil.WaitUntil(t, revocationTimeout, startNodeInProcess(t, files, "edge-1", t.TempDir()).CheckReady)
	for address, isExpectedOpen := range map[string]bool{origin.self.PeerListen: true, replaced: false} {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			connection.Close()
		}
		if (err == nil) != isExpectedOpen {
			t.Errorf("expected %s to be open: %t, got the error %v", address, isExpectedOpen, err)
		}
	}
	if keys := origin.buildReport().RestartKeys; !slices.Equal(keys, []string{"peer_listen"}) {
		t.Errorf("expected the restart key peer_listen, got %q", keys)
	}
}
