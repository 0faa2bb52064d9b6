package playlist

import (
	"slices"
	"strings"
)

// VideoPresence tells whether a variant has video. RESOLUTION and CODECS are both optional.
type VideoPresence int

// The values of VideoPresence.
const (
	VideoUnknown VideoPresence = iota
	VideoPresent
	VideoAbsent
)

// videoCodecNames are the sample entry types of video in CODECS.
var videoCodecNames = []string{"avc1", "avc3", "hvc1", "hev1", "dvh1", "dvhe", "dva1", "dvav", "av01", "dav1", "vp08", "vp09", "vvc1", "vvi1", "mp4v"}

// GetVideoPresence reads the attributes of an EXT-X-STREAM-INF tag.
func (a Attributes) GetVideoPresence() VideoPresence {
	isVideoCodec := func(codec string) bool {
		name, _, _ := strings.Cut(strings.TrimSpace(codec), ".")
		return slices.Contains(videoCodecNames, name)
	}
	switch {
	case a.Has("RESOLUTION") || slices.ContainsFunc(strings.Split(a.Get("CODECS"), ","), isVideoCodec):
		return VideoPresent
	case a.Has("CODECS"):
		return VideoAbsent
	}
	return VideoUnknown
}
