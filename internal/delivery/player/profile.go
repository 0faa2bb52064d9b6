// Package player recognizes the players for which the standard answer causes a measured failure, and holds their workarounds.
package player

import (
	"net/url"
	"strings"

	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/transport"
)

// Kind is a kind of client for which the standard answer causes a measured failure. docs/http.md lists the differences.
type Kind int

const (
	// Standard is every client that Identify does not recognize, such as Safari, ExoPlayer or a television.
	Standard Kind = iota
	// Script is a script in any browser, such as hls.js, Shaka Player or video.js.
	Script
	Chromium
	GStreamer
	// Libavformat is ffmpeg or mpv.
	Libavformat
)

// ChromiumAcceptEncoding ends the Accept-Encoding of Chromium's media loader. A browser's User-Agent identifies no
// player, because televisions and Safari send it from their native players too.
const ChromiumAcceptEncoding = "identity;q=1, *;q=0"

// Identify recognizes a client only by a header field that the player's own HTTP code sends.
func Identify(request *transport.Request) Kind {
	switch agent := request.UserAgent; {
	case request.FetchDestination == "empty": // fetch or XMLHttpRequest, to HTTPS or loopback
		return Script
	case strings.HasSuffix(request.AcceptEncoding, ChromiumAcceptEncoding):
		return Chromium
	case strings.HasPrefix(agent, "GStreamer"):
		return GStreamer
	case strings.HasPrefix(agent, "Lavf/"), strings.HasPrefix(strings.TrimPrefix(agent, "lib"), "mpv"):
		return Libavformat
	}
	return Standard
}

func IsBrowserScript(request *transport.Request) bool { return Identify(request) == Script }

// CanFailOver is false for the players that never use a backup variant and are hurt by a dead one.
func CanFailOver(request *transport.Request) bool {
	kind := Identify(request)
	return kind == Standard || kind == Script
}

// HaveDistinctHosts is false if Shaka Player could not tell the pathways to two URLs apart: it bans a failed one by a
// substring match of its host name, without the port.
func HaveDistinctHosts(firstURL, secondURL string) bool {
	first, firstError := url.Parse(firstURL)
	second, secondError := url.Parse(secondURL)
	if firstError != nil || secondError != nil {
		return false
	}
	return !strings.Contains(first.Hostname(), second.Hostname()) && !strings.Contains(second.Hostname(), first.Hostname())
}

// IsSingleVariant is true for the players that do not change the variant after an error.
func IsSingleVariant(kind Kind) bool { return kind != Standard && kind != Script }

// GetToleratedGapLevel returns the highest level that the player of request survives. Chromium's player and GStreamer fail at any gap.
func GetToleratedGapLevel(request *transport.Request) ladder.GapLevel {
	if kind := IdentifyRecipient(request); kind == Chromium || kind == GStreamer {
		return ladder.NoGap
	}
	return ladder.RecentGap
}
