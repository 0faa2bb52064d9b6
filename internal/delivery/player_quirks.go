package delivery

import (
	"strings"

	"github.com/segrelay/segrelay/internal/transport"
)

// These functions recognize the players for which the standard answer causes a measured failure. A client
// that none of them recognizes gets the standard answer. docs/http.md lists the differences.

// isChromiumNative recognizes Chromium's built-in player, which unlike a script sends Range for playlists.
func isChromiumNative(request *transport.Request) bool {
	return request.Range != "" && strings.Contains(request.UserAgent, "Chrome/")
}

func isGStreamer(request *transport.Request) bool {
	return strings.HasPrefix(request.UserAgent, "GStreamer")
}

// isBrowserWithoutAVPlayer recognizes the browsers in which only a script can send a blocking reload.
func isBrowserWithoutAVPlayer(request *transport.Request) bool {
	return strings.Contains(request.UserAgent, "Chrome/") || strings.Contains(request.UserAgent, "Firefox/")
}
