package delivery

import (
	"net/url"
	"strings"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// These functions recognize the players for which the standard answer causes a measured failure. A client
// that none of them recognizes gets the standard answer. docs/http.md lists the differences.

// isChromiumNative recognizes Chromium's built-in player, which unlike a script sends Range for playlists.
func isChromiumNative(request *transport.Request) bool {
	return request.Range != "" && strings.Contains(request.UserAgent, "Chrome/")
}

func isBrowserScript(request *transport.Request) bool {
	return request.Range == "" && strings.HasPrefix(request.UserAgent, "Mozilla/")
}

func isGStreamer(request *transport.Request) bool {
	return strings.HasPrefix(request.UserAgent, "GStreamer")
}

// isBrowserWithoutAVPlayer recognizes the browsers in which only a script can send a blocking reload.
func isBrowserWithoutAVPlayer(request *transport.Request) bool {
	return strings.Contains(request.UserAgent, "Chrome/") || strings.Contains(request.UserAgent, "Firefox/")
}

// canFailOver is false for the players that never use a backup variant and are hurt by a dead one. Chromium's
// player and those built on libavformat, such as mpv, send Range with the join under any User-Agent.
func canFailOver(request *transport.Request) bool {
	agent := request.UserAgent
	usesLibavformat := strings.HasPrefix(agent, "Lavf/") || strings.HasPrefix(strings.TrimPrefix(agent, "lib"), "mpv")
	joinsWithRange := request.Range != "" && !mayBeAVPlayer(request)
	return !usesLibavformat && !joinsWithRange && !isGStreamer(request)
}

func mayBeAVPlayer(request *transport.Request) bool {
	return strings.Contains(request.UserAgent, "Apple") && !isBrowserWithoutAVPlayer(request)
}

// canSteer is false if Shaka Player could not tell the two pathways apart: it bans a failed one by a
// substring match of its host name, without the port.
func canSteer(request *transport.Request, backup routing.Edge) bool {
	backupURL, err := url.Parse(backup.URL)
	homeHost := (&url.URL{Host: request.Host}).Hostname()
	return err == nil && !strings.Contains(homeHost, backupURL.Hostname()) && !strings.Contains(backupURL.Hostname(), homeHost)
}
