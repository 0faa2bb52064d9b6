package packager

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const defaultVariantName = "video"

// getVariantName returns the name of the first video rendition of s.
func (s *Source) getVariantName() string { return cmp.Or(s.label, defaultVariantName) }

// countVideoTracks requires the order of compareTracks.
func countVideoTracks(tracks []*track) (videoCount int) {
	for videoCount < len(tracks) && tracks[videoCount].isVideo() {
		videoCount++
	}
	return videoCount
}

// chooseRenditionName returns the name for the rendition of main, one of s.tracks. Renditions are named by index and
// not by resolution, so that viewers stay on their playlists when the encoder returns with other settings.
func (s *Source) chooseRenditionName(main *track) string {
	base, index, videoCount := cmp.Or(s.label, "audio"), slices.Index(s.tracks, main), countVideoTracks(s.tracks)
	switch {
	case main.renditionName != "":
		return main.renditionName
	case main.isVideo():
		base = s.getVariantName()
	case videoCount > 0:
		base, index = strings.TrimPrefix(s.label+"-audio", "-"), index-videoCount
	}
	for slices.ContainsFunc(s.tracks, func(other *track) bool { return other.renditionName == formatName(base, index) }) {
		index++
	}
	return formatName(base, index)
}

// predictRenditionName returns, for messages, the name of the rendition of the track with the ID and kind of main. It is
// empty for multiplexed audio.
func (s *Source) predictRenditionName(main *track) string {
	index, isFound := slices.BinarySearchFunc(s.tracks, main, compareTracks)
	if !isFound {
		return ""
	}
	isOnlyAudio := index > 0 && index == countVideoTracks(s.tracks) && index == len(s.tracks)-1
	if main = s.tracks[index]; main == s.multiplexed || isOnlyAudio && main.renditionName == "" {
		return ""
	}
	return s.chooseRenditionName(main)
}

func formatName(base string, index int) string {
	if index == 0 {
		return base
	}
	return fmt.Sprintf("%s-%d", base, index+1)
}
