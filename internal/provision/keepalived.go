package provision

import (
	_ "embed"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path"
	"regexp"
	"text/template"

	"github.com/segrelay/segrelay/internal/config"
)

//go:embed keepalived.conf.tmpl
var keepalivedTemplate string

// These patterns exclude the characters that have a meaning in keepalived.conf.
var (
	interfaceNamePattern = regexp.MustCompile(`^[\w.@-]{1,15}$`)
	trackFilePattern     = regexp.MustCompile(`^/[\w .@/-]*$`)
)

// firstRouterID and the next number identify a pair's two instances. Pairs use unicast, so all can use the same.
const firstRouterID = 201

// vrrpInstance moves the floating addresses of one edge.
type vrrpInstance struct {
	Owner    string
	RouterID int
	// AddressesByKeyword separates the addresses that VRRP advertises from those of the other IP version.
	AddressesByKeyword map[string][]netip.Addr
}

// WriteKeepalivedConfig writes keepalived.conf for the machine of the edge called name, whose peer address and
// floating addresses are on the network interface interfaceName. trackFile is the absolute path of
// neighbor.TrackFileName on that machine.
func WriteKeepalivedConfig(writer io.Writer, cluster *config.Cluster, name, interfaceName, trackFile string) error {
	self, _ := cluster.FindNode(name)
	neighbor, found := cluster.FindNeighbor(self)
	if !found {
		return fmt.Errorf("expected the name of an edge that has a neighbor in the cluster file, got %q", name)
	} else if !interfaceNamePattern.MatchString(interfaceName) {
		return fmt.Errorf("expected the name of a network interface, such as eth0, got %q", interfaceName)
	} else if !trackFilePattern.MatchString(trackFile) {
		return fmt.Errorf("expected an absolute data directory of letters, digits, spaces and the characters ._@/-, got %q", path.Dir(trackFile))
	}
	source, sourceError := netip.ParseAddrPort(self.PeerAddress)
	peer, peerError := netip.ParseAddrPort(neighbor.PeerAddress)
	if sourceError != nil || peerError != nil || source.Addr().Is4() != peer.Addr().Is4() {
		return fmt.Errorf("peer_address of %s and %s: expected IP addresses of one version for VRRP, got %s and %s", name, neighbor.Name, self.PeerAddress, neighbor.PeerAddress)
	}
	var instances []vrrpInstance
	for _, owner := range []config.Node{self, neighbor} {
		instance := vrrpInstance{Owner: owner.Name, RouterID: firstRouterID, AddressesByKeyword: map[string][]netip.Addr{}}
		if owner.Name > owner.Neighbor {
			instance.RouterID++
		}
		for _, address := range owner.ListFloatingAddresses() {
			keyword := "virtual_ipaddress"
			if address.Is4() != source.Addr().Is4() {
				keyword = "virtual_ipaddress_excluded"
			}
			instance.AddressesByKeyword[keyword] = append(instance.AddressesByKeyword[keyword], address)
		}
		if instance.AddressesByKeyword["virtual_ipaddress"] == nil {
			return fmt.Errorf("floating_addresses of %s: expected one with the IP version of peer_address %s, got %v", owner.Name, owner.PeerAddress, owner.FloatingAddresses)
		}
		instances = append(instances, instance)
	}
	adminHost, adminPort, _ := net.SplitHostPort(self.AdminListen) // The cluster file is validated.
	if config.IsWildcardHost(adminHost) {
		adminHost = "localhost"
	}
	return template.Must(template.New("keepalived").Parse(keepalivedTemplate)).Execute(writer, map[string]any{
		"Self": name, "Interface": interfaceName, "SourceAddress": source.Addr(), "PeerAddress": peer.Addr(), "TrackFile": trackFile, "Instances": instances,
		"AdminHost": adminHost, "AdminPort": adminPort,
	})
}
