package route

import (
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/transport"
)

// A browser reuses an HTTP/2 connection for every name that has the same address and certificate (RFC 9113, section 9.1.1). Behind a
// proxy that routes by the TLS server name, requests for another edge then arrive here. After 421 the browser opens a new connection.

// listOtherHosts returns the normalized hosts of the other edges' URLs.
func (s *Settings) listOtherHosts() map[string]bool {
	hosts := map[string]bool{}
	for _, edge := range slices.Concat(s.OtherEdges, s.DisabledEdges) {
		if _, host, _ := strings.Cut(edge.URL, "://"); edge.URL != s.Self.URL {
			hosts[normalizeHost(host)] = true
		}
	}
	return hosts
}

func normalizeHost(host string) string { return strings.ToLower(strings.TrimSuffix(host, ":443")) }

// IsMisdirected reports whether request names another edge, on a connection that was opened for a different name.
// A connection that was opened for that edge's name has reached this one on purpose, as after a takeover of its address.
func (s *Stage) IsMisdirected(request *transport.Request) bool {
	if name, _, _ := strings.Cut(request.Host, ":"); request.ServerName == "" || strings.EqualFold(name, request.ServerName) {
		return false
	}
	return (*s.otherHosts.Load())[normalizeHost(request.Host)]
}
