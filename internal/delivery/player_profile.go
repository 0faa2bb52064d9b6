package delivery

import (
	"net/url"
	"strings"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// player is a kind of client for which the standard answer causes a measured failure. docs/http.md lists the differences.
type player int

const (
	// standardPlayer is every client that identifyPlayer does not recognize, such as Safari, ExoPlayer or a television.
	standardPlayer player = iota
	// scriptPlayer is a script in any browser, such as hls.js, Shaka Player or video.js.
	scriptPlayer
	chromiumPlayer
	gstreamerPlayer
	// libavformatPlayer is ffmpeg or mpv.
	libavformatPlayer
)

// chromiumAcceptEncoding ends the Accept-Encoding of Chromium's media loader. A browser's User-Agent identifies no
// player, because televisions and Safari send it from their native players too.
const chromiumAcceptEncoding = "identity;q=1, *;q=0"

// identifyPlayer recognizes a client only by a header field that the player's own HTTP code sends.
func identifyPlayer(request *transport.Request) player {
	switch agent := request.UserAgent; {
	case request.FetchDestination == "empty": // fetch or XMLHttpRequest, to HTTPS or loopback
		return scriptPlayer
	case strings.HasSuffix(request.AcceptEncoding, chromiumAcceptEncoding):
		return chromiumPlayer
	case strings.HasPrefix(agent, "GStreamer"):
		return gstreamerPlayer
	case strings.HasPrefix(agent, "Lavf/"), strings.HasPrefix(strings.TrimPrefix(agent, "lib"), "mpv"):
		return libavformatPlayer
	}
	return standardPlayer
}

func isBrowserScript(request *transport.Request) bool { return identifyPlayer(request) == scriptPlayer }

// canFailOver is false for the players that never use a backup variant and are hurt by a dead one.
func canFailOver(request *transport.Request) bool {
	kind := identifyPlayer(request)
	return kind == standardPlayer || kind == scriptPlayer
}

// canSteer is false if Shaka Player could not tell the two pathways apart: it bans a failed one by a
// substring match of its host name, without the port.
func canSteer(request *transport.Request, backup routing.Edge) bool {
	backupURL, err := url.Parse(backup.URL)
	homeHost := (&url.URL{Host: request.Host}).Hostname()
	return err == nil && !strings.Contains(homeHost, backupURL.Hostname()) && !strings.Contains(backupURL.Hostname(), homeHost)
}
