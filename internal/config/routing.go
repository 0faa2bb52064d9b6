package config

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// The values of Routing.Reserve.
const (
	ReserveEdge = "edge"
	ReserveZone = "zone"
)

// Routing configures how viewers are assigned to zones, and how much room the edges keep for failures.
type Routing struct {
	// Reserve is the failure whose viewers must fit elsewhere: one edge of each zone, or the largest zone.
	Reserve string `yaml:"reserve"`
	// FallbackURL, if set, has a host name that always resolves to running edges. Players turn to it when their own edges have left.
	FallbackURL string `yaml:"fallback_url"`
	// TrustedProxies lists the peers whose X-Forwarded-For header names the viewer.
	TrustedProxies []Network `yaml:"trusted_proxies"`
	// GeoIPDatabase is a file in the MaxMind DB format.
	GeoIPDatabase Path       `yaml:"geoip_database"`
	Zones         []ZoneRule `yaml:"zones"`
}

// ZoneRule lists the viewers that belong to Zone. All keys but networks need Routing.GeoIPDatabase.
type ZoneRule struct {
	Zone              string    `yaml:"zone"`
	Networks          []Network `yaml:"networks"`
	AutonomousSystems []int     `yaml:"autonomous_systems"`
	Subdivisions      []string  `yaml:"subdivisions"`
	Countries         []string  `yaml:"countries"`
	Continents        []string  `yaml:"continents"`
}

// Network is an address range in CIDR notation.
type Network string

// UnmarshalText implements encoding.TextUnmarshaler. It also accepts a single address.
func (n *Network) UnmarshalText(text []byte) error {
	prefix, err := netip.ParsePrefix(string(text))
	if address, addressError := netip.ParseAddr(string(text)); addressError == nil {
		prefix, err = address.Prefix(address.BitLen())
	}
	if err != nil || prefix.Addr().Is4In6() {
		return fmt.Errorf("expected an address or a range such as 192.0.2.0/24 or 2001:db8::/32, got %q", text)
	}
	*n = Network(prefix.Masked().String())
	return nil
}

// ParseNetworks returns the ranges of networks, which come from a validated cluster file.
func ParseNetworks(networks []Network) []netip.Prefix {
	prefixes := make([]netip.Prefix, len(networks))
	for index, network := range networks {
		prefixes[index] = netip.MustParsePrefix(string(network))
	}
	return prefixes
}

var (
	countryPattern     = regexp.MustCompile(`^[A-Z]{2}$`)
	subdivisionPattern = regexp.MustCompile(`^[A-Z]{2}-[A-Z0-9]{1,3}$`)
	continentPattern   = regexp.MustCompile(`^(AF|AN|AS|EU|NA|OC|SA)$`)
)

func (c *Cluster) validateRouting(report *errorReport) {
	if reserve := c.Routing.Reserve; reserve != ReserveEdge && reserve != ReserveZone {
		report.add(keyPath{"routing", "reserve"}, "expected edge or zone, got %q", reserve)
	}
	if c.Routing.FallbackURL = strings.TrimSuffix(c.Routing.FallbackURL, "/"); c.Routing.FallbackURL != "" {
		if err := validateBaseURL(c.Routing.FallbackURL); err != nil {
			report.add(keyPath{"routing", "fallback_url"}, "%v", err)
		}
	}
	firstKeys := map[string]keyPath{}
	for ruleIndex, rule := range c.Routing.Zones {
		key := keyPath{"routing", "zones", ruleIndex}
		root, _, _ := strings.Cut(rule.Zone, "/")
		isNear := func(node Node) bool { return node.Zone == root || strings.HasPrefix(node.Zone, root+"/") }
		if rule.Zone == "" || !zonePattern.MatchString(rule.Zone) || !slices.ContainsFunc(c.Nodes, isNear) {
			report.add(key.join("zone"), "expected a zone whose first part is that of a node's zone, got %q", rule.Zone)
		}
		requireUnique := func(name string, index int, value any) {
			identity := fmt.Sprint(name, " ", value)
			if firstKey, exists := firstKeys[identity]; exists {
				report.add(key.join(name, index), "duplicate %v; first listed on line %d", value, report.findLine(firstKey))
			} else {
				firstKeys[identity] = key.join(name, index)
			}
			if name != "networks" && index == 0 && c.Routing.GeoIPDatabase == "" {
				report.add(key.join(name), "requires routing.geoip_database")
			}
		}
		validateCodes := func(name string, codes []string, pattern *regexp.Regexp, expected string) {
			for index, code := range codes {
				if requireUnique(name, index, code); !pattern.MatchString(code) {
					report.add(key.join(name, index), "expected %s, got %q", expected, code)
				}
			}
		}
		for index, network := range rule.Networks {
			requireUnique("networks", index, network)
		}
		for index, number := range rule.AutonomousSystems {
			requireUnique("autonomous_systems", index, number)
		}
		validateCodes("subdivisions", rule.Subdivisions, subdivisionPattern, "an ISO 3166-2 code such as US-CA")
		validateCodes("countries", rule.Countries, countryPattern, "an ISO 3166-1 code such as FR")
		validateCodes("continents", rule.Continents, continentPattern, "AF, AN, AS, EU, NA, OC or SA")
	}
}
