package delivery

import (
	"net/url"
	"strings"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// canFailOver is false for the players that never use a backup variant and are hurt by a dead one:
// ffmpeg, GStreamer, and Chromium's native player, which unlike a script sends Range with the join.
func canFailOver(request *transport.Request) bool {
	agent := request.UserAgent
	isNativeChromium := request.Range != "" && strings.Contains(agent, "Chrome/")
	return !isNativeChromium && !strings.HasPrefix(agent, "Lavf/") && !strings.HasPrefix(agent, "GStreamer")
}

// canSteer is false if Shaka Player could not tell the two pathways apart: it bans a failed one by a
// substring match of its host name, without the port.
func canSteer(request *transport.Request, backup routing.Edge) bool {
	backupURL, err := url.Parse(backup.URL)
	homeHost := (&url.URL{Host: request.Host}).Hostname()
	return err == nil && !strings.Contains(homeHost, backupURL.Hostname()) && !strings.Contains(backupURL.Hostname(), homeHost)
}
