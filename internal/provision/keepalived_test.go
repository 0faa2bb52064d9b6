package provision

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

const pairInventory = `tier,host,url,floating_addresses,neighbor
origin,10.0.0.9,,,
edge,10.0.0.1,http://e1.example,192.0.2.1 2001:db8::1,edge-2
edge,10.0.0.2,http://e2.example,192.0.2.2,edge-1
`

func renderKeepalivedConfig(t *testing.T, inventoryText, name, interfaceName string) (string, error) {
	inventory, err := parseInventory("hosts.csv", []byte(inventoryText))
	testutil.Must(t, err)
	cluster, err := CreateFromInventory(t.TempDir(), config.NewDefaultCluster(), inventory, 8400)
	testutil.Must(t, err)
	var content strings.Builder
	err = WriteKeepalivedConfig(&content, cluster, name, interfaceName, "/var/lib/segrelay/edge/unavailable")
	return content.String(), err
}

func TestKeepalivedConfigRaisesTheRealTimeLimit(t *testing.T) {
	content, err := renderKeepalivedConfig(t, pairInventory, "edge-1", "eth0")
	testutil.Must(t, err)
	if expected := "vrrp_rlimit_rttime 1000000\n"; !strings.Contains(content, expected) {
		t.Errorf("expected %q in\n%s", expected, content)
	}
}

// test/silentedge runs keepalived with the result.
func TestKeepalivedConfigHasTheAddressesOfTheInventory(t *testing.T) {
	content, err := renderKeepalivedConfig(t, pairInventory, "edge-2", "eth0")
	testutil.Must(t, err)
	for _, expected := range []string{"virtual_ipaddress { 192.0.2.1 } virtual_ipaddress_excluded { 2001:db8::1 }", "unicast_src_ip 10.0.0.2 unicast_peer { 10.0.0.1 "} {
		if !strings.Contains(strings.Join(strings.Fields(content), " "), expected) {
			t.Errorf("expected %q in\n%s", expected, content)
		}
	}
}

func TestKeepalivedErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct{ inventory, name, interfaceName, expected string }{
		{pairInventory, "origin-1", "eth0", `an edge that has a neighbor in the cluster file, got "origin-1"`},
		{pairInventory, "edge-1", "eth0\n}", "expected the name of a network interface"},
		{strings.Replace(pairInventory, "10.0.0.2", "e2.internal", 1), "edge-1", "eth0", "expected IP addresses of one version"},
		{strings.Replace(pairInventory, "192.0.2.1 ", "", 1), "edge-2", "eth0", "floating_addresses of edge-1: expected one with the IP version"},
	} {
		if _, err := renderKeepalivedConfig(t, test.inventory, test.name, test.interfaceName); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("expected an error with %q, got %v", test.expected, err)
		}
	}
}
