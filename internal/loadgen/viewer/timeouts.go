package viewer

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/httpclient"
)

// The timeouts of players with default settings, for every kind of request and whether or not there is a backup.
// journal/design/testing/viewer-timeouts.md lists each player's values.
const (
	// defaultIdleTimeout is maxTimeToFirstByteMs of hls.js 1.7 and connectionTimeout of Shaka Player 5.3.
	defaultIdleTimeout = 10 * time.Second
	// playlistLoadTimeout and mediaLoadTimeout are maxLoadTimeMs of hls.js.
	playlistLoadTimeout = 20 * time.Second
	mediaLoadTimeout    = 120 * time.Second
)

// joinTimeouts apply to a join and to a steering request.
var joinTimeouts = httpclient.Timeouts{Idle: defaultIdleTimeout, Total: playlistLoadTimeout}

// getPlaylistTimeouts returns the timeouts of a media playlist.
func (o *Options) getPlaylistTimeouts() httpclient.Timeouts {
	return httpclient.Timeouts{Idle: cmp.Or(o.PlaylistTimeout, defaultIdleTimeout), Total: max(o.PlaylistTimeout, playlistLoadTimeout)}
}

// getMediaTimeouts returns the timeouts of a segment, a part, an initialization section or a key.
func (o *Options) getMediaTimeouts() httpclient.Timeouts {
	return httpclient.Timeouts{Idle: cmp.Or(o.SegmentTimeout, defaultIdleTimeout), Total: max(o.SegmentTimeout, mediaLoadTimeout)}
}
