package viewer

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/segrelay/segrelay/internal/loadgen/httpclient"
)

// location is an absolute URL in the form that a request needs.
type location struct {
	server httpclient.Server
	// target is the escaped path and the query.
	target string
}

func parseLocation(text string) (location, error) {
	parsed, err := url.Parse(text)
	if err != nil {
		return location{}, err
	}
	return convertURL(parsed)
}

func convertURL(parsed *url.URL) (location, error) {
	if parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
		return location{}, fmt.Errorf("URL %q: expected http://HOST/PATH or https://HOST/PATH", parsed.Redacted())
	}
	return location{httpclient.Server{Host: parsed.Host, TLS: parsed.Scheme == "https"}, parsed.RequestURI()}, nil
}

func (l location) getPath() string {
	path, _, _ := strings.Cut(l.target, "?")
	return path
}

// resolveURI resolves reference against l (RFC 3986).
func (l location) resolveURI(reference string) (location, error) {
	if isPlainFileName(reference) {
		path := l.getPath()
		return location{l.server, path[:strings.LastIndexByte(path, '/')+1] + reference}, nil
	}
	scheme := "http://"
	if l.server.TLS {
		scheme = "https://"
	}
	base, err := url.Parse(scheme + l.server.Host + l.target)
	if err != nil {
		return location{}, err
	}
	resolved, err := base.Parse(reference)
	if err != nil {
		return location{}, err
	}
	return convertURL(resolved)
}

// isPlainFileName reports whether reference resolves by concatenation.
func isPlainFileName(reference string) bool {
	for _, character := range []byte(reference) {
		isLetter := 'a' <= character|0x20 && character|0x20 <= 'z'
		if !isLetter && strings.IndexByte("0123456789.-_", character) < 0 {
			return false
		}
	}
	return reference != "" && reference[0] != '.'
}

// getFileName returns the last path element of uri. It is the same on every
// server and for every session, and contains no token.
func getFileName(uri string) string {
	path, _, _ := strings.Cut(uri, "?")
	return path[strings.LastIndexByte(path, '/')+1:]
}

// addQuery returns l with parameters, which may be empty, appended to its query.
func (l location) addQuery(parameters string) location {
	switch {
	case parameters == "":
	case strings.Contains(l.target, "?"):
		l.target += "&" + parameters
	default:
		l.target += "?" + parameters
	}
	return l
}

// removeDirectives returns l without the delivery directives in its query.
func (l location) removeDirectives() location {
	path, query, _ := strings.Cut(l.target, "?")
	l.target = path
	for parameter := range strings.SplitSeq(query, "&") {
		if !strings.HasPrefix(parameter, "_HLS_") {
			l = l.addQuery(parameter)
		}
	}
	return l
}
