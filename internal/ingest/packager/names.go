package packager

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

func (s *Source) countVideoTracks() (videoCount int) {
	for videoCount < len(s.tracks) && s.tracks[videoCount].isVideo() {
		videoCount++
	}
	return videoCount
}

// findMultiplexedTrack returns the only audio track of a source with video, or nil.
func (s *Source) findMultiplexedTrack() *track {
	if videoCount := s.countVideoTracks(); videoCount > 0 && len(s.tracks) == videoCount+1 {
		return s.tracks[videoCount]
	}
	return nil
}

// getRenditionName returns the name of the rendition whose main track is main, or "" if there is none. Renditions are
// named by index and not by resolution, so that viewers stay on their playlists when the encoder returns with other settings.
func (s *Source) getRenditionName(main *track) string {
	index, isFound := slices.BinarySearchFunc(s.tracks, main, compareTracks)
	switch videoCount := s.countVideoTracks(); {
	case !isFound || s.tracks[index] == s.findMultiplexedTrack():
		return ""
	case main.isVideo():
		return formatName(cmp.Or(s.label, "video"), index)
	case videoCount > 0:
		return formatName(strings.TrimPrefix(s.label+"-audio", "-"), index-videoCount)
	}
	return formatName(cmp.Or(s.label, "audio"), index)
}

func formatName(base string, index int) string {
	if index == 0 {
		return base
	}
	return fmt.Sprintf("%s-%d", base, index+1)
}
