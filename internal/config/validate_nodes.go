package config

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The identities that have a credential bundle but are not nodes.
const (
	PublisherName = "publisher"
	OperatorName  = "operator"
)

var (
	nodeNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]*$`)
	zonePattern     = regexp.MustCompile(`^([\w.-]+(/[\w.-]+)*)?$`)
	hostNamePattern = regexp.MustCompile(`^[\w.-]*$`)
)

func (c *Cluster) validateNodes(report *errorReport) {
	firstIndexes := make(map[string]int, len(c.Nodes))
	// requireUnique reports a value that an earlier key of any node already uses in namespace.
	requireUnique := func(index int, field, namespace, value string) {
		if firstIndex, found := firstIndexes[namespace+" "+value]; found {
			report.add(keyPath{"nodes", index, field}, "%q is already used by an earlier entry (%s)", value, c.Nodes[firstIndex].Name)
			return
		}
		firstIndexes[namespace+" "+value] = index
	}
	type listener struct{ bindHost, nodeName string }
	listeners := map[string][]listener{} // by host and port
	requireFreePort := func(index int, field, host, address string) {
		bindHost, port, _ := net.SplitHostPort(address)
		key := net.JoinHostPort(host, port)
		for _, earlier := range listeners[key] {
			if earlier.bindHost == bindHost || IsWildcardHost(earlier.bindHost) || IsWildcardHost(bindHost) {
				report.add(keyPath{"nodes", index, field}, "%q is already used by an earlier entry (%s)", address, earlier.nodeName)
				return
			}
		}
		listeners[key] = append(listeners[key], listener{bindHost, c.Nodes[index].Name})
	}
	for index := range c.Nodes {
		node := &c.Nodes[index]
		previousErrorCount := report.errorCount
		node.validate(report, keyPath{"nodes", index}, c.GetViewer(*node).TLSCert != "")
		if report.errorCount > previousErrorCount {
			continue
		}
		requireUnique(index, "name", "name", node.Name)
		requireUnique(index, "peer_address", "peer_address", node.PeerAddress)
		if report.errorCount > previousErrorCount {
			continue
		}
		// Nodes whose peer addresses have the same host share that host's ports.
		host, _, _ := net.SplitHostPort(node.PeerAddress)
		requireFreePort(index, "listen", host, node.Listen)
		requireFreePort(index, "peer_listen", host, node.PeerListen)
		requireFreePort(index, "admin_listen", host, node.AdminListen)
	}
	if report.errorCount == 0 {
		c.validateNeighbors(report)
	}
	if count := len(c.ListEnabledNodes(TierOrigin)); report.errorCount == 0 && (count < 1 || count > MaxOrigins) {
		report.add(keyPath{"nodes"}, "expected 1 or %d enabled nodes with tier origin, got %d", MaxOrigins, count)
	}
}

// validate checks one node and derives URL, PeerAddress and AdminURL where they are omitted.
func (n *Node) validate(report *errorReport, key keyPath, servesTLS bool) {
	if len(n.Name) > 63 || !nodeNamePattern.MatchString(n.Name) {
		report.add(key.join("name"), "expected 1 to 63 lowercase letters, digits, '.' or '-', starting with a letter or digit, got %q", n.Name)
	}
	if n.Name == PublisherName || n.Name == OperatorName {
		report.add(key.join("name"), "%q is reserved for a credential bundle; expected another name", n.Name)
	}
	if !slices.Contains(ListTiers(), n.Tier) {
		report.add(key.join("tier"), "expected origin, shield, regional or edge, got %q", n.Tier)
	}
	if !zonePattern.MatchString(n.Zone) {
		report.add(key.join("zone"), "expected letters, digits, '.', '_' or '-' in parts separated by '/', such as eu/paris, got %q", n.Zone)
	}
	previousErrorCount := report.errorCount
	check := func(field string, err error) {
		if err != nil {
			report.add(key.join(field), "%v", err)
		}
	}
	check("listen", validateListenAddress(n.Listen))
	check("peer_listen", validateListenAddress(n.PeerListen))
	check("admin_listen", validateListenAddress(n.AdminListen))
	if report.errorCount > previousErrorCount {
		return
	}
	if n.URL == "" && servesTLS {
		n.URL = "https://" + n.Listen
	} else if n.URL == "" {
		n.URL = "http://" + n.Listen
	}
	if n.PeerAddress == "" {
		n.PeerAddress = n.PeerListen
	}
	if n.AdminURL == "" {
		host, port, _ := net.SplitHostPort(n.AdminListen)
		if IsWildcardHost(host) {
			host, _, _ = net.SplitHostPort(n.PeerAddress)
		}
		n.AdminURL = "http://" + net.JoinHostPort(host, port)
	}
	n.URL, n.SharedURL, n.AdminURL = strings.TrimSuffix(n.URL, "/"), strings.TrimSuffix(n.SharedURL, "/"), strings.TrimSuffix(n.AdminURL, "/")
	checkViewerURL := func(field, viewerURL string) {
		check(field, validateBaseURL(viewerURL))
		if servesTLS && strings.HasPrefix(viewerURL, "http://") {
			report.add(key.join(field), "expected an https URL because viewer.tls_cert is set, got %q", viewerURL)
		}
	}
	checkViewerURL("url", n.URL)
	if n.SharedURL != "" {
		checkViewerURL("shared_url", n.SharedURL)
	}
	if err := validateDialAddress(n.PeerAddress); err != nil {
		check("peer_address", err)
	} else {
		check("admin_url", validateBaseURL(n.AdminURL))
	}
}

func validateListenAddress(address string) error {
	host, portText, err := net.SplitHostPort(address)
	if err != nil || !IsValidHost(host) || !isValidPort(portText) {
		return fmt.Errorf("expected host:port with a port from 1 to 65535, such as 10.0.0.5:8080, got %q", address)
	}
	return nil
}

func validateDialAddress(address string) error {
	if host, _, err := net.SplitHostPort(address); err == nil && IsWildcardHost(host) {
		return fmt.Errorf("expected the host:port that other nodes dial, got the wildcard address %q", address)
	}
	return validateListenAddress(address)
}

func validateBaseURL(text string) error {
	parsed, err := url.Parse(text)
	if err != nil || !hasHTTPScheme(parsed) || !hasValidHostPort(parsed) || text != parsed.Scheme+"://"+parsed.Host {
		return fmt.Errorf("expected http://host[:port] or https://host[:port] without a path, got %q", text)
	}
	if IsWildcardHost(parsed.Hostname()) {
		return fmt.Errorf("expected the URL that clients use, got the wildcard address %q", text)
	}
	return nil
}

func isValidPort(text string) bool {
	port, err := strconv.ParseUint(text, 10, 16)
	return err == nil && port != 0
}

// IsValidHost reports whether host is an IP address, a DNS name or empty.
func IsValidHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || hostNamePattern.MatchString(host)
}

// IsWildcardHost reports whether a listener on host binds every interface.
func IsWildcardHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "" || (err == nil && address.IsUnspecified())
}

func hasHTTPScheme(parsed *url.URL) bool { return parsed.Scheme == "http" || parsed.Scheme == "https" }

func hasValidHostPort(parsed *url.URL) bool {
	return IsValidHost(parsed.Hostname()) && (parsed.Port() == "" || isValidPort(parsed.Port()))
}
