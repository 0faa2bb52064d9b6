package node

import (
	"net"
	"net/url"
	"os"
	"runtime"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/server"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

// getCipherName returns status.Report.Cipher.
func (n *Node) getCipherName() string {
	switch {
	case n.viewer.certificate.Load() == nil:
		return ""
	case n.viewer.server.Engine() == transport.EnginePortable:
		return "Go"
	}
	return tlsrecord.GetCipherName()
}

// listMissingKernelSettings returns status.Report.MissingKernelSettings. Loopback needs none of them.
func (n *Node) listMissingKernelSettings() []string {
	address, err := url.Parse(n.self.URL)
	if runtime.GOOS != "linux" || err != nil || n.self.Tier != config.TierEdge {
		return nil
	}
	hasLoopbackURL := address.Hostname() == "localhost" || net.ParseIP(address.Hostname()).IsLoopback()
	if hasLoopbackURL || n.viewer.server.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return nil
	}
	return server.ListMissingKernelSettings(os.DirFS("/proc/sys"))
}
