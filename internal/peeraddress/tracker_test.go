package peeraddress

import (
	"crypto/tls"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
)

func TestReloadDefersOnlyAnAddressThatChangesWithPeerListen(t *testing.T) {
	buildCluster := func(listen, address string) *config.Cluster {
		return &config.Cluster{Nodes: []config.Node{{Name: "origin-1", PeerListen: listen, PeerAddress: address}}}
	}
	// The addresses have an invalid port, so a probe fails without opening a socket.
	var actual string
	tracker := NewTracker(buildCluster("127.0.0.1:-1", "127.0.0.1:-1"), func(string) *tls.Config { return newProbeTLS() },
		func(applied *config.Cluster) { actual = applied.Nodes[0].PeerAddress })
	defer tracker.Close()
	for _, step := range []struct{ listen, address, expected string }{
		{"127.0.0.1:-2", "127.0.0.1:-2", "127.0.0.1:-1"},
		{"127.0.0.1:-2", "127.0.0.1:-2", "127.0.0.1:-1"},
		{"127.0.0.1:-3", "127.0.0.1:-3", "127.0.0.1:-1"},
		{"127.0.0.1:-1", "127.0.0.1:-1", "127.0.0.1:-1"},
		{"127.0.0.1:-1", "127.0.0.1:-4", "127.0.0.1:-4"},
	} {
		cluster := buildCluster(step.listen, step.address)
		if tracker.Reload(cluster, cluster.Nodes); actual != step.expected || cluster.Nodes[0].PeerAddress != step.address {
			t.Errorf("%+v: got the applied address %q and the file's address %q", step, actual, cluster.Nodes[0].PeerAddress)
		}
	}
}

func newProbeTLS() *tls.Config {
	return &tls.Config{GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &tls.Certificate{}, nil }}
}
