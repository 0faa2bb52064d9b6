package node

import (
	"net"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestReloadedWildcardPeerListenAnswersAtThePresentPort(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 1})
	origin := startNodeInProcess(t, files, "origin-1", t.TempDir())
	_, port, err := net.SplitHostPort(origin.self.PeerListen)
	testutil.Must(t, err)
	address := net.JoinHostPort("127.0.0.2", port)
	testutil.Must(t, files.EditConfig(func(settings *config.Cluster) {
		settings.Nodes[0].PeerListen, settings.Nodes[0].PeerAddress = net.JoinHostPort("0.0.0.0", port), address
	}))
	testutil.Must(t, origin.Reload())
	connection, err := net.DialTimeout("tcp", address, time.Second)
	if err == nil {
		connection.Close()
	}
	testutil.ExpectFailure(t, "N201", err)
}
