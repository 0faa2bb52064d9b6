package watchpage

import (
	_ "embed"
	"strings"
)

var (
	//go:embed assets/hls.js-LICENSE.txt
	libraryLicense string
	//go:embed player/hls.min.js
	librarySource string
	//go:embed player/part_buffer.js
	partBufferSource string
	//go:embed player/playback_failure.js
	playbackFailureSource string
	//go:embed player/session.js
	sessionSource string
	//go:embed player/player.js
	playerSource string
)

// BuildPlayerScript returns the embeddable player: one classic script that defines the globals SegrelayPlayer and Hls.
func BuildPlayerScript() string {
	return strings.Join([]string{
		"/*! The segrelay player (MIT). It includes hls.js under this licence:\n", libraryLicense, "*/", librarySource,
		";{", partBufferSource, playbackFailureSource, sessionSource, playerSource, "globalThis.SegrelayPlayer = SegrelayPlayer;", "}\n",
	}, "\n")
}
