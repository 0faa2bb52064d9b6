package hlspush

import (
	"fmt"
	"math"
	"strings"
)

// ffmpeg omits its -headers option, and so a Bearer token, from the uploads of a WebVTT playlist, which are therefore
// refused. That playlist, NAME_vtt.m3u8, has the numbers and durations of NAME.m3u8 and lists the files NAME0.vtt,
// NAME1.vtt and so on. These do have the token, so the adapter derives the playlist from authorized uploads alone.

const subtitlePlaylistSuffix = "_vtt.m3u8"

// IsDerivedPlaylist reports whether the adapter works without the uploads of uploadPath.
func IsDerivedPlaylist(uploadPath string) bool {
	return strings.HasSuffix(uploadPath, subtitlePlaylistSuffix)
}

// IsSubtitleSegment reports whether uploadPath names a text segment, which is empty if it has no cue.
func IsSubtitleSegment(uploadPath string) bool {
	extension := strings.ToLower(getExtension(uploadPath))
	return extension == "vtt" || extension == "webvtt"
}

// deriveSubtitleListing applies the subtitle playlist that belongs to received, a listing of variantPath, if the
// multivariant playlist names it and the encoder has not uploaded it.
func (a *Adapter) deriveSubtitleListing(variantPath string, received *listing) {
	stem := strings.TrimSuffix(variantPath, ".m3u8")
	_, subtitlePath := splitRunID(stem + subtitlePlaylistSuffix)
	owner := a.sources[subtitlePath]
	if !a.uploaded.lists(subtitlePath) || owner != nil && owner.isUploaded {
		return
	}
	derived := &listing{
		runID: received.runID, targetDuration: received.targetDuration, isEnded: received.isEnded,
		order: received.order, receivedAt: received.receivedAt,
	}
	for _, listed := range received.entries {
		path := fmt.Sprintf("%s%d.vtt", stem, listed.number)
		derived.entries = append(derived.entries, listedEntry{number: listed.number, paths: []string{path}, duration: listed.duration, discontinuity: listed.discontinuity})
		if owner == nil && (a.files.files[path] != nil || a.files.isUploading(path, 0, math.MaxUint64)) {
			owner = a.ensureSource(subtitlePath, received.receivedAt)
		}
	}
	if owner != nil {
		owner.receiveListing(derived, &a.files)
	}
}
