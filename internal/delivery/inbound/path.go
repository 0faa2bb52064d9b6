// Package inbound parses a viewer's request, and holds what the stages of package delivery remember about it. It defines the URLs.
package inbound

import (
	"strings"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	MultivariantName = "master.m3u8"
	SteeringName     = "steering.json"
	EntryDirectory   = "/join/"
	CDNDirectory     = "/cdn/"
	// sessionDirectory is the path element before the token.
	sessionDirectory = "s/"
)

// RouteKind names a viewer route, and with it the credential that the route requires.
type RouteKind uint8

const (
	// EntryRoute is /join/STREAM.m3u8 and JoinRoute is /live/STREAM/master.m3u8. Both need the stream's JWT, if it has one.
	EntryRoute RouteKind = iota + 1
	JoinRoute
	// SessionRoute is /live/STREAM/s/TOKEN/PATH, which needs a session token.
	SessionRoute
	// CDNRoute is /cdn/STREAM/PATH, which needs the token of a downstream cache.
	CDNRoute
)

// Route is the parsed path of a request for a stream. Its strings belong to the request.
type Route struct {
	Kind                RouteKind
	Stream, Token, Path string

	// authorize sets the remaining fields. subject is that of a join's JWT, or empty if the stream requires none.
	Subject string
	// Session is nil unless the node knows token.
	Session *session.Session
}

// ParseRoute returns false if path is not that of a viewer route.
func ParseRoute(path string) (Route, bool) {
	if rest, isLive := strings.CutPrefix(path, "/live/"); isLive {
		stream, rest, _ := strings.Cut(rest, "/")
		if rest, hasSession := strings.CutPrefix(rest, sessionDirectory); hasSession {
			token, rest, _ := strings.Cut(rest, "/")
			return Route{Kind: SessionRoute, Stream: stream, Token: token, Path: rest}, true
		}
		return Route{Kind: JoinRoute, Stream: stream}, rest == MultivariantName
	}
	if rest, isEntry := strings.CutPrefix(path, EntryDirectory); isEntry {
		stream, isPlaylist := strings.CutSuffix(rest, ".m3u8")
		return Route{Kind: EntryRoute, Stream: stream}, isPlaylist
	}
	rest, isCDN := strings.CutPrefix(path, CDNDirectory)
	stream, rest, _ := strings.Cut(rest, "/")
	return Route{Kind: CDNRoute, Stream: stream, Path: rest}, isCDN
}

// Target is a parsed request for a rendition. Under /cdn/ it has no token and no session. Its strings belong to the request.
type Target struct {
	Stream, Token, Rendition, FileName string
	Session                            *session.Session
}

// IsPlaylist reports whether t names a media playlist.
func (t *Target) IsPlaylist() bool {
	return t.FileName == playlist.MediaPlaylistName || t.FileName == playlist.PartPlaylistName
}

// FormatSessionURL returns the directory of a session on edge.
func FormatSessionURL(edge routing.Edge, stream, token string) string {
	return edge.URL + "/live/" + stream + "/" + sessionDirectory + token + "/"
}

// IsRouted reports whether request is for /join, or for a join URL to which an edge has redirected it.
func IsRouted(request *transport.Request) bool {
	return strings.HasPrefix(request.Path, EntryDirectory) || ReadVia(request) != nil
}

// GetSessionPrefix returns the start of the URIs with which the answer to request, a join, lists this edge.
// Shaka Player sorts redundant URIs as strings, and both forms precede "http".
func GetSessionPrefix(request *transport.Request, stream string) string {
	if strings.HasPrefix(request.Path, EntryDirectory) {
		return "/live/" + stream + "/" + sessionDirectory
	}
	return "./" + sessionDirectory
}

// HasHost reports whether host, a request's Host header, is that of baseURL. Clients may change its case, and omit a default port.
func HasHost(baseURL, host string) bool {
	scheme, expected, _ := strings.Cut(baseURL, "://")
	defaultPort := ":80"
	if scheme == "https" {
		defaultPort = ":443"
	}
	return expected != "" && strings.EqualFold(strings.TrimSuffix(expected, defaultPort), strings.TrimSuffix(host, defaultPort))
}
