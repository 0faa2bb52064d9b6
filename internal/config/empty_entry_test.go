package config

import (
	"strings"
	"testing"
)

func TestEmptyListEntryNamesItsLineAndKey(t *testing.T) {
	for section, expected := range map[string]string{
		"routing:\n  trusted_proxies:\n    - 10.0.0.0/8\n    - # 10.1.0.0/16\n    - ::1\n": ":5: routing.trusted_proxies[1]",
		"routing: {zones: [{zone: eu, networks: [~]}]}":                                    ":2: routing.zones[0].networks[0]",
		"routing: {geoip_database: a, zones: [{zone: eu, autonomous_systems: [null]}]}":    ":2: routing.zones[0].autonomous_systems[0]",
		"cdn: &empty\nrouting: {trusted_proxies: [*empty]}":                                ":3: routing.trusted_proxies[0]",
		"streams: [{name: final, jwt: {key_files: [~]}}]":                                  ":2: streams[0].jwt.key_files[0]",
	} {
		expected += ": expected a value, got an empty list entry"
		if _, err := Parse("cluster.yaml", []byte(zonedNodes+section)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: expected %q, got %v", section, expected, err)
		}
	}
}
