package player

import (
	"strings"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/transport"
)

// A cache shares a response among all players, so the URL names the form that a player needs. The edge
// adds FormParameter when it redirects the player.
const FormParameter, ChromiumFormName, GStreamerFormName = "player", "chromium", "gstreamer"

// ffmpegFormName selects the standard playlist, but a redirect from a stopped variant, which ffmpeg and mpv do not leave by themselves.
const ffmpegFormName = "ffmpeg"

// ScriptFormName selects 410 for a stopped variant, because hls.js does not leave gaps in a playlist with parts, and
// that playlist's hls.ScriptWindow.
const ScriptFormName = "script"

// AppendForm returns location with the name of the form that the player of request needs.
func AppendForm(location string, request *transport.Request) string {
	separator := "?"
	if strings.Contains(location, "?") {
		separator = "&"
	}
	switch Identify(request) {
	case Chromium:
		return location + separator + FormParameter + "=" + ChromiumFormName
	case GStreamer:
		return location + separator + FormParameter + "=" + GStreamerFormName
	case Libavformat:
		return location + separator + FormParameter + "=" + ffmpegFormName
	case Script:
		return location + separator + FormParameter + "=" + ScriptFormName
	}
	return location
}

// IdentifyRecipient is Identify for any route. Under /cdn/ only the URL counts.
func IdentifyRecipient(request *transport.Request) Kind {
	if !strings.HasPrefix(request.Path, inbound.CDNDirectory) {
		return Identify(request)
	}
	switch name, _ := inbound.FindQueryValue(request.Query, FormParameter); name {
	case ChromiumFormName:
		return Chromium
	case GStreamerFormName:
		return GStreamer
	case ffmpegFormName:
		return Libavformat
	case ScriptFormName:
		return Script
	}
	return Standard
}
