package playlist

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// The protocol versions that features need (HLS section 8).
const (
	versionFractionalDuration = 3
	versionIFramesOnly        = 4
	versionKeyFormat          = 5
	versionMap                = 6
	versionCaptionService     = 7
	versionSkip               = 9
	versionRequiredAttribute  = 12
	versionOtherInstreamID    = 13
)

const versionTagPrefix = "#EXT-X-VERSION:"

// computeVersion returns the least protocol version that a media playlist needs.
func computeVersion(segments []*segment.Segment, targetDuration, skippedCount int, hasParts bool) int {
	version, playlistTags := versionFractionalDuration, segments[len(segments)-1].PlaylistTags
	require := func(required int, isUsed bool) {
		if isUsed {
			version = max(version, required)
		}
	}
	require(versionSkip, skippedCount > 0 || hasParts)
	require(versionIFramesOnly, slices.Contains(playlistTags, "#EXT-X-I-FRAMES-ONLY"))
	require(versionRequiredAttribute, slices.ContainsFunc(playlistTags, hasRequiredAttribute))
	require(versionRequiredAttribute, slices.ContainsFunc(segments[0].OpenDateRanges, hasRequiredAttribute))
	for _, listed := range segments {
		// Before version 6, the target duration bounds EXTINF without rounding.
		require(versionMap, listed.Init != nil || listed.Duration > time.Duration(targetDuration)*time.Second)
		require(versionKeyFormat, version < versionKeyFormat && slices.ContainsFunc(listed.Keys, needsKeyFormatVersion))
		require(versionRequiredAttribute, slices.ContainsFunc(listed.Tags, hasRequiredAttribute))
	}
	return version
}

func needsKeyFormatVersion(key segment.Key) bool {
	return !isAES128(key) || strings.Contains(key.Attributes, "KEYFORMAT")
}

// hasRequiredAttribute reports whether the line tag has an attribute whose name starts with REQ-.
func hasRequiredAttribute(tag string) bool {
	if !strings.Contains(tag, "REQ-") {
		return false
	}
	_, list := SplitTag(tag)
	attributes, _ := ParseAttributes(list) // Other syntax has no attributes.
	return slices.ContainsFunc(attributes, isRequiredAttribute)
}

func isRequiredAttribute(attribute Attribute) bool { return strings.HasPrefix(attribute.Name, "REQ-") }

// raiseVersion returns tags, the header of a multivariant playlist, with an EXT-X-VERSION that covers them and items.
func raiseVersion(tags []string, items []Item) []string {
	version := 1
	if slices.ContainsFunc(tags, hasRequiredAttribute) {
		version = versionRequiredAttribute
	}
	for _, item := range items {
		switch instreamID := item.Attributes.Get("INSTREAM-ID"); {
		case instreamID != "" && item.Attributes.Get("TYPE") != "CLOSED-CAPTIONS":
			version = versionOtherInstreamID
		case slices.ContainsFunc(item.Attributes, isRequiredAttribute):
			version = max(version, versionRequiredAttribute)
		case strings.HasPrefix(instreamID, "SERVICE"):
			version = max(version, versionCaptionService)
		}
	}
	declaredVersion, otherTags := 1, tags
	if index := slices.IndexFunc(tags, func(tag string) bool { return strings.HasPrefix(tag, versionTagPrefix) }); index >= 0 {
		declaredVersion, _ = strconv.Atoi(tags[index][len(versionTagPrefix):]) // An invalid one is replaced.
		otherTags = slices.Concat(tags[:index], tags[index+1:])
	}
	if declaredVersion >= version {
		return tags
	}
	return append([]string{versionTagPrefix + strconv.Itoa(version)}, otherTags...)
}
