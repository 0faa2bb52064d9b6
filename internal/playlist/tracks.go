package playlist

import (
	"cmp"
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
	switch {
	case a.Has("RESOLUTION") || len(a.GetCodecs().Video) > 0:
		return VideoPresent
	case a.Has("CODECS"):
		return VideoAbsent
	}
	return VideoUnknown
}

// codecAliases maps a value of CODECS, or its sample entry type, to another name for the same decoder.
var codecAliases = map[string]string{
	"avc3": "avc1", "hev1": "hvc1", "dvhe": "dvh1", "dvav": "dva1", "vvi1": "vvc1",
	"mp4a.40.34": "mp3", "mp4a.69": "mp3", "mp4a.6b": "mp3", "mp4a.a5": "ac-3", "mp4a.a6": "ec-3",
}

// Codecs names the decoders that a variant needs, without profiles and levels. A list is empty if CODECS declares none.
type Codecs struct{ Video, Audio []string }

// GetCodecs reads the attributes of an EXT-X-STREAM-INF tag.
func (a Attributes) GetCodecs() (codecs Codecs) {
	for codec := range strings.SplitSeq(strings.ToLower(a.Get("CODECS")), ",") {
		codec = strings.TrimSpace(codec)
		name, _, _ := strings.Cut(codec, ".")
		switch name = cmp.Or(codecAliases[codec], codecAliases[name], name); {
		case slices.Contains(videoCodecNames, name):
			codecs.Video = append(codecs.Video, name)
		case name != "" && name != "wvtt" && name != "stpp":
			codecs.Audio = append(codecs.Audio, name)
		}
	}
	return codecs
}

// ConflictsWith reports whether c and other both declare video, or both audio, and have no decoder for it in common.
func (c Codecs) ConflictsWith(other Codecs) bool {
	areDisjoint := func(a, b []string) bool {
		return len(a) > 0 && len(b) > 0 && !slices.ContainsFunc(a, func(name string) bool { return slices.Contains(b, name) })
	}
	return areDisjoint(c.Video, other.Video) || areDisjoint(c.Audio, other.Audio)
}
