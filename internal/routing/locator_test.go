package routing

import (
	"net/netip"
	"os/exec"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

// databaseScript prints a database with MaxMind's own writer.
const databaseScript = `
my %types = (country => 'map', continent => 'map', subdivisions => ['array', 'map'], autonomous_system_number => 'uint32');
my $tree = MaxMind::DB::Writer::Tree->new(ip_version => 6, record_size => 24, database_type => 'Test', languages => ['en'],
	description => {en => 'Test'}, remove_reserved_networks => 0, map_key_type_callback => sub { $types{$_[0]} // 'utf8_string' });
my %america = (country => {iso_code => 'US'}, continent => {code => 'NA'});
$tree->insert_network('192.0.2.0/26', {%america, subdivisions => [{iso_code => 'CA'}]});
$tree->insert_network('192.0.2.64/26', {%america, subdivisions => [{iso_code => 'NY'}]});
$tree->insert_network('192.0.2.128/26', {%america, autonomous_system_number => 64496});
$tree->insert_network('192.0.2.192/26', {%america, zone => 'custom'});
$tree->insert_network('2001:db8::/32', {country => {iso_code => 'IT'}, continent => {code => 'EU'}});
binmode STDOUT;
$tree->write_tree(\*STDOUT);`

func parsePrefixes(texts ...string) (prefixes []netip.Prefix) {
	for _, text := range texts {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	return prefixes
}

func TestMostSpecificRuleGivesTheZone(t *testing.T) {
	database, err := exec.Command("perl", "-MMaxMind::DB::Writer::Tree", "-e", databaseScript).Output()
	if err != nil {
		testutil.SkipMissing(t, "libmaxmind-db-writer-perl")
	}
	locator, err := NewLocator([]ZoneRule{
		{Zone: "us/east", Countries: []string{"US"}, Networks: parsePrefixes("198.51.100.0/24")},
		{Zone: "us/west", Subdivisions: []string{"US-CA"}, Networks: parsePrefixes("198.51.100.128/25", "2001:db8:1::/48")},
		{Zone: "provider", AutonomousSystems: []int{64496}},
		{Zone: "eu", Continents: []string{"EU", "NA"}},
	}, database, nil)
	testutil.Must(t, err)
	for text, expected := range map[string]string{
		"192.0.2.1": "us/west", "192.0.2.65": "us/east", "192.0.2.129": "provider", "192.0.2.193": "custom", "2001:db8::1": "eu",
		"198.51.100.1": "us/east", "198.51.100.200": "us/west", "2001:db8:1::1": "us/west", "203.0.113.1": "", "invalid": "",
	} {
		address, _ := netip.ParseAddr(text)
		if actual := locator.FindZone(address); actual != expected {
			t.Errorf("%s: expected zone %q, got %q", text, expected, actual)
		}
	}
	for _, invalid := range [][]byte{{}, database[:len(database)/2]} {
		if _, err := NewLocator(nil, invalid, nil); err == nil {
			t.Errorf("expected an error for the first %d bytes of a database", len(invalid))
		}
	}
}

func TestForwardedAddressIsReadOnlyThroughTrustedProxies(t *testing.T) {
	locator, _ := NewLocator(nil, nil, parsePrefixes("10.0.0.0/8"))
	for _, test := range []struct{ peer, forwardedFor, expected string }{
		{"192.0.2.1", "198.51.100.1", "192.0.2.1"},
		{"10.0.0.1", "", "10.0.0.1"},
		{"::ffff:10.0.0.1", "198.51.100.1,192.0.2.1:443 , 10.0.0.2", "192.0.2.1"},
		{"10.0.0.1", "[2001:db8::1]:443", "2001:db8::1"},
		{"10.0.0.1", "192.0.2.1, unknown", "invalid IP"},
	} {
		if actual := locator.FindViewerAddress(netip.MustParseAddr(test.peer), test.forwardedFor); actual.String() != test.expected {
			t.Errorf("expected %+v, got %s", test, actual)
		}
	}
}

func FuzzViewerCannotChooseItsAddress(f *testing.F) {
	f.Add("198.51.100.1, 10.0.0.2")
	locator, _ := NewLocator(nil, nil, parsePrefixes("10.0.0.0/8"))
	proxy := netip.MustParseAddr("10.0.0.1")
	f.Fuzz(func(t *testing.T, sentHeader string) {
		locator.FindViewerAddress(proxy, sentHeader)
		if actual := locator.FindViewerAddress(proxy, sentHeader+", 192.0.2.1"); actual.String() != "192.0.2.1" {
			t.Errorf("expected the address that the proxy appended, got %s", actual)
		}
	})
}
