package routing

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/oschwald/maxminddb-golang/v2"
)

// ZoneRule assigns viewers to Zone by their address.
type ZoneRule struct {
	Zone     string
	Networks []netip.Prefix
	// The remaining fields match a record of the database. A subdivision has the form US-CA.
	AutonomousSystems                   []int
	Subdivisions, Countries, Continents []string
}

// Locator finds the zone of a viewer's address. It is immutable. The zero value knows no address.
type Locator struct {
	trustedProxies []netip.Prefix
	networks       map[netip.Prefix]string
	// prefixLengths lists the lengths in networks, the longest first.
	prefixLengths []int
	database      *maxminddb.Reader
	regions       map[region]string
}

// region is the value of one field of a database record.
type region struct {
	kind regionKind
	code string
}

type regionKind int

const (
	kindAutonomousSystem regionKind = iota
	kindSubdivision
	kindCountry
	kindContinent
)

// databaseRecord holds the fields of GeoIP2 and GeoLite2 databases that rules match. A custom database may name the zone.
type databaseRecord struct {
	Zone             string `maxminddb:"zone"`
	AutonomousSystem int    `maxminddb:"autonomous_system_number"`
	Subdivisions     []struct {
		Code string `maxminddb:"iso_code"`
	} `maxminddb:"subdivisions"`
	Country struct {
		Code string `maxminddb:"iso_code"`
	} `maxminddb:"country"`
	Continent struct {
		Code string `maxminddb:"code"`
	} `maxminddb:"continent"`
}

// NewLocator returns a locator for rules. database is the content of a MaxMind DB file, or nil.
func NewLocator(rules []ZoneRule, database []byte, trustedProxies []netip.Prefix) (Locator, error) {
	l := Locator{trustedProxies: trustedProxies, networks: map[netip.Prefix]string{}, regions: map[region]string{}}
	for _, rule := range rules {
		for _, network := range rule.Networks {
			l.networks[network.Masked()], l.prefixLengths = rule.Zone, append(l.prefixLengths, network.Bits())
		}
		for _, number := range rule.AutonomousSystems {
			l.regions[region{kindAutonomousSystem, strconv.Itoa(number)}] = rule.Zone
		}
		for kind, codes := range map[regionKind][]string{kindSubdivision: rule.Subdivisions, kindCountry: rule.Countries, kindContinent: rule.Continents} {
			for _, code := range codes {
				l.regions[region{kind, code}] = rule.Zone
			}
		}
	}
	slices.SortFunc(l.prefixLengths, func(a, b int) int { return cmp.Compare(b, a) })
	l.prefixLengths = slices.Compact(l.prefixLengths)
	if database != nil {
		var err error
		if l.database, err = maxminddb.OpenBytes(database); err != nil {
			return Locator{}, fmt.Errorf("expected a MaxMind DB file: %w", err)
		}
	}
	return l, nil
}

// FindZone returns the zone of address, or "". The most specific rule wins: the longest network, and then
// the database's zone, autonomous system, subdivision, country and continent.
func (l *Locator) FindZone(address netip.Addr) string {
	for _, length := range l.prefixLengths {
		if network, err := address.Prefix(length); err == nil && l.networks[network] != "" {
			return l.networks[network]
		}
	}
	var found databaseRecord
	if l.database == nil || !address.IsValid() || l.database.Lookup(address).Decode(&found) != nil {
		return ""
	}
	zone := cmp.Or(found.Zone, l.regions[region{kindAutonomousSystem, strconv.Itoa(found.AutonomousSystem)}])
	for _, subdivision := range slices.Backward(found.Subdivisions) {
		zone = cmp.Or(zone, l.regions[region{kindSubdivision, found.Country.Code + "-" + subdivision.Code}])
	}
	return cmp.Or(zone, l.regions[region{kindCountry, found.Country.Code}], l.regions[region{kindContinent, found.Continent.Code}])
}

// FindViewerAddress returns the address of the viewer behind a connection from peer. forwardedFor is the
// X-Forwarded-For header. Each proxy appends its own peer, so the list is read from the right, and only as far as
// trusted proxies wrote it. The result is invalid if one of them wrote something other than an address.
func (l *Locator) FindViewerAddress(peer netip.Addr, forwardedFor string) netip.Addr {
	address := peer.Unmap().WithZone("")
	for forwardedFor != "" && slices.ContainsFunc(l.trustedProxies, func(proxies netip.Prefix) bool { return proxies.Contains(address) }) {
		commaIndex := strings.LastIndexByte(forwardedFor, ',')
		element := strings.TrimSpace(forwardedFor[commaIndex+1:])
		forwarded, err := netip.ParseAddr(element)
		if err != nil {
			withPort, _ := netip.ParseAddrPort(element)
			forwarded = withPort.Addr()
		}
		address, forwardedFor = forwarded.Unmap().WithZone(""), forwardedFor[:max(commaIndex, 0)]
	}
	return address
}
