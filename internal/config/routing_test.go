package config

import (
	"reflect"
	"strings"
	"testing"
)

const zonedNodes = "nodes: [{name: origin-1, tier: origin, zone: eu/paris, listen: '127.0.0.1:1', peer_listen: '127.0.0.1:2', admin_listen: '127.0.0.1:3'}]\n"

func TestRoutingAndCDNMistakesNameTheirKey(t *testing.T) {
	for section, expected := range map[string]string{
		"routing: {reserve: rack}":                                               "routing.reserve: expected edge or zone",
		"routing: {trusted_proxies: [10.0.0.0/33]}":                              "routing.trusted_proxies[0]: expected an address",
		"routing: {zones: [{zone: ue/paris}]}":                                   "routing.zones[0].zone: expected a zone",
		"routing: {zones: [{zone: eu, countries: [FR]}]}":                        "countries: requires routing.geoip_database",
		"routing: {geoip_database: a, zones: [{zone: eu, countries: [France]}]}": "countries[0]: expected an ISO 3166-1 code",
		"routing: {zones: [{zone: eu, networks: [10.0.0.0/8, 10.0.0.1/8]}]}":     "networks[1]: duplicate 10.0.0.0/8",
		"cdn: {url: 'https://cdn.example.com'}":                                  "cdn: expected token_sha256",
		"cdn: {url: cdn.example.com}":                                            "cdn.url: expected a base URL",
		"cdn: {token_sha256: [token]}":                                           "cdn.token_sha256[0]: expected the 64 hexadecimal digits",
		"cdn: {verified_streams: [final]}":                                       "cdn.verified_streams[0]: expected the name of a stream",
	} {
		if _, err := Parse("cluster.yaml", []byte(zonedNodes+section)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: expected %q, got %v", section, expected, err)
		}
	}
}

func TestRoutingAndCDNSurviveRendering(t *testing.T) {
	expected, err := Parse("cluster.yaml", []byte(zonedNodes+`
routing: {reserve: zone, trusted_proxies: ['::1'], geoip_database: a.mmdb, zones: [{zone: eu, networks: ['2001:db8::/32'], countries: [NO], autonomous_systems: [64496]}]}
cdn: {url: 'https://cdn.example.com/', copies: 2, token_sha256: [`+HashIngestToken("token")+`]}`))
	if err != nil {
		t.Fatal(err)
	}
	content, _ := Render(expected) // Parse fails for the empty result of an error.
	if actual, err := Parse("cluster.yaml", content); err != nil || !reflect.DeepEqual(actual.Routing, expected.Routing) || !reflect.DeepEqual(actual.CDN, expected.CDN) {
		t.Errorf("expected %+v and %+v, got %v from\n%s", expected.Routing, expected.CDN, err, content)
	}
}
