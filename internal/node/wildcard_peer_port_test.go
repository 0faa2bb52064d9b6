package node

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

func dialAddress(address string) error {
	connection, err := net.DialTimeout("tcp", address, time.Second)
	if err == nil {
		connection.Close()
	}
	return err
}

func reloadPeerListen(t *testing.T, files *localcluster.Cluster, origin *Node, listen, address string) {
	t.Helper()
	testutil.Must(t, files.EditConfig(func(settings *config.Cluster) {
		settings.Nodes[0].PeerListen, settings.Nodes[0].PeerAddress = listen, address
	}))
	testutil.Must(t, origin.Reload())
}

func TestReloadedWildcardPeerListenAnswersAtThePresentPort(t *testing.T) {
	if t.Parallel(); runtime.GOOS != "linux" {
		t.Skip("127.0.0.2 is a local address only on Linux")
	}
	files := createClusterFiles(t, config.TierSizes{Origins: 1})
	origin := startNodeInProcess(t, files, "origin-1", t.TempDir())
	_, port, err := net.SplitHostPort(origin.self.PeerListen)
	testutil.Must(t, err)
	address := net.JoinHostPort("127.0.0.2", port)
	reloadPeerListen(t, files, origin, net.JoinHostPort("0.0.0.0", port), address)
	testutil.Must(t, dialAddress(address))
	testutil.Must(t, revokeSubject(t, files, "pirate"))
	if second, err := net.Listen("tcp", address); err == nil {
		second.Close()
		t.Errorf("expected %s to be in use", address)
	}
	reloadPeerListen(t, files, origin, origin.self.PeerListen, "")
	testutil.Must(t, dialAddress(origin.self.PeerListen))
	if dialAddress(address) == nil {
		t.Errorf("expected %s to be closed after the reload of the first peer_listen", address)
	}
}

func TestReloadedPeerListenOpensWhenItsPortIsReleased(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 1})
	origin, address := startNodeInProcess(t, files, "origin-1", t.TempDir()), files.AllocateAddress()
	occupied, err := net.Listen("tcp", address)
	testutil.Must(t, err)
	reloadPeerListen(t, files, origin, address, "")
	occupied.Close()
	testutil.WaitUntil(t, revocationTimeout, func() error { return revokeSubject(t, files, "pirate") })
}
