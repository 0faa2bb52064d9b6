package config

import (
	"net/url"
	"strings"
)

// CDN configures /cdn/, from which downstream caches fetch, and the overflow to one of them.
type CDN struct {
	// TokenSHA256 lists the hexadecimal SHA-256 digests of the Bearer tokens that /cdn/ accepts.
	TokenSHA256 []string `yaml:"token_sha256"`
	// URL, if set, is the CDN's base URL, without a trailing slash. Viewers for whom no edge has room go there.
	URL string `yaml:"url"`
	// Copies is the bandwidth that each edge reserves for /cdn/, as a multiple of each stream's rate.
	Copies int `yaml:"copies"`
	// VerifiedStreams lists the streams that require a JWT and whose viewers the CDN verifies itself.
	VerifiedStreams []string `yaml:"verified_streams"`
}

// AcceptsToken reports whether the digest of token is in TokenSHA256.
func (c CDN) AcceptsToken(token string) bool { return containsDigest(c.TokenSHA256, token) }

func (c *Cluster) validateCDN(report *errorReport) {
	key := keyPath{"cdn"}
	validateDigests(report, key.join("token_sha256"), c.CDN.TokenSHA256)
	if c.CDN.Copies < 1 || c.CDN.Copies > 1000 {
		report.add(key.join("copies"), "expected 1 to 1000, got %d", c.CDN.Copies)
	}
	if c.CDN.URL = strings.TrimRight(c.CDN.URL, "/"); c.CDN.URL != "" {
		parsed, err := url.Parse(c.CDN.URL)
		if err != nil || !hasHTTPScheme(parsed) || parsed.Host == "" || strings.ContainsAny(c.CDN.URL, "?#@ ") {
			report.add(key.join("url"), "expected a base URL such as https://cdn.example.com, without credentials or a query")
		}
	}
	if len(c.CDN.TokenSHA256) == 0 && (c.CDN.URL != "" || len(c.CDN.VerifiedStreams) > 0) {
		report.add(key, "expected token_sha256, without which the CDN cannot fetch; segrelay token prints a digest")
	}
	for index, name := range c.CDN.VerifiedStreams {
		if c.GetStream(name).JWT == nil {
			report.add(key.join("verified_streams", index), "expected the name of a stream that has a jwt key, got %q", name)
		}
	}
}
