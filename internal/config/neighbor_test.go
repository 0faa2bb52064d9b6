package config

import (
	"slices"
	"strings"
	"testing"
)

const pairFile = minimalFile +
	`  - {name: edge-1, tier: edge, listen: ":443", url: "http://e1", peer_listen: "10.0.0.1:1", admin_listen: ":2", neighbor: edge-2, floating_addresses: [192.0.2.1]}
  - {name: edge-2, tier: edge, listen: ":443", url: "http://e2", peer_listen: "10.0.0.2:1", admin_listen: ":2", neighbor: edge-1, floating_addresses: [192.0.2.2, "2001:db8::2"]}
`

func TestNeighborsMustBeAbleToServeEachOthersAddresses(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"tier: edge", "tier: shield", "7: nodes[1].tier: expected edge"},
		{"neighbor: edge-2", "neighbor: edge-3", `7: nodes[1].neighbor: expected the name of another edge whose neighbor is edge-1, got "edge-3"`},
		{"neighbor: edge-2", "neighbor: edge-1", "7: nodes[1].neighbor: expected the name of another edge"},
		{"neighbor: edge-2, ", "", "7: nodes[1].neighbor: expected the name of another edge"},
		{"[192.0.2.1]", "[]", "7: nodes[1].floating_addresses: expected at least one"},
		{"192.0.2.1", "192.0.2.1/24", `7: nodes[1].floating_addresses: expected an IP address such as 203.0.113.11, got "192.0.2.1/24"`},
		{"192.0.2.1", "192.0.2.2", "8: nodes[2].floating_addresses: 192.0.2.2 is already a floating address of edge-1"},
		{"192.0.2.1", "10.0.0.1", "7: nodes[1].floating_addresses: expected an address other than those of peer_address"},
		{":443", "192.0.2.1:443", "7: nodes[1].listen: expected every interface"},
		{":443", ":8443", `7: nodes[1].listen: expected every interface and the port of the neighbor edge-2, such as ":443"`},
	} {
		if _, err := Parse("c.yaml", []byte(strings.Replace(pairFile, test.old, test.replacement, 1))); err == nil || !strings.Contains(err.Error(), "c.yaml:"+test.expected) {
			t.Errorf("expected c.yaml:%s, got %v", test.expected, err)
		}
	}
}

func TestChangeOfTheNeighborsAddressRequiresARestart(t *testing.T) {
	started := mustParse(t, mustRender(t, mustParse(t, pairFile)))
	if keys := ListRestartKeys(started, mustParse(t, pairFile), "edge-1"); len(keys) > 0 {
		t.Errorf("expected no key for the same pair, got %v", keys)
	}
	if keys := ListRestartKeys(started, mustParse(t, strings.Replace(pairFile, "192.0.2.2", "192.0.2.3", 1)), "edge-1"); !slices.Equal(keys, []string{"neighbor"}) {
		t.Errorf("expected the key neighbor, got %v", keys)
	}
}
