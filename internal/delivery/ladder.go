package delivery

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// variant is an EXT-X-STREAM-INF entry.
type variant struct {
	rendition     string
	bandwidth     int
	video         playlist.VideoPresence
	hasAudioGroup bool
	// codecs are those of the rendition's own segments.
	codecs playlist.Codecs
	// alternate is not nil for a variant without video that an EXT-X-MEDIA tag lists too.
	alternate *alternate
}

func (v variant) hasTracksOf(other variant) bool {
	return v.video == other.video && v.hasAudioGroup == other.hasAudioGroup
}

// listVariants returns the variants of multivariant, which may be nil, by ascending bandwidth.
func listVariants(multivariant *segment.Multivariant) (variants []variant) {
	alternates := listAlternates(multivariant)
	for rendition, attributes := range parseEntries(multivariant, playlist.TagStreamInf) {
		bandwidth, _ := strconv.Atoi(attributes.Get("BANDWIDTH")) // A missing value is 0.
		listed := variant{rendition, bandwidth, attributes.GetVideoPresence(), attributes.Has("AUDIO"), attributes.GetCodecs(), nil}
		if listed.video != playlist.VideoPresent {
			listed.alternate = findAlternate(alternates, rendition)
		} else if listed.hasAudioGroup && !slices.ContainsFunc(alternates, func(member alternate) bool {
			return member.mediaType == "AUDIO" && member.groupID == attributes.Get("AUDIO") && member.rendition == ""
		}) {
			listed.codecs.Audio = nil // Every member of the audio group has its own playlist.
		}
		variants = append(variants, listed)
	}
	slices.SortStableFunc(variants, func(a, b variant) int { return cmp.Compare(a.bandwidth, b.bandwidth) })
	return variants
}

// findVariant returns the first of variants with the given rendition, or nil.
func findVariant(variants []variant, rendition string) *variant {
	if index := slices.IndexFunc(variants, func(listed variant) bool { return listed.rendition == rendition }); index >= 0 {
		return &variants[index]
	}
	return nil
}

// alternate is an EXT-X-MEDIA entry. rendition is empty if it has no URI.
type alternate struct {
	rendition, mediaType, language, groupID, name, characteristics, channels string
	isForced                                                                 bool
	// codecs are those that the variants of its group declare for mediaType.
	codecs playlist.Codecs
}

func (a alternate) hasLanguageOf(other alternate) bool {
	return a.mediaType == other.mediaType && a.language == other.language
}

func (a alternate) hasRoleOf(other alternate) bool {
	return a.characteristics == other.characteristics && a.isForced == other.isForced
}

// isEncodingOf reports whether a and other, which are in one ladder, have the same content. The members of one group never do.
func (a alternate) isEncodingOf(other alternate) bool {
	return a.hasLanguageOf(other) && a.hasRoleOf(other) && a.groupID != other.groupID
}

// listAlternates returns the EXT-X-MEDIA entries of multivariant, which may be nil.
func listAlternates(multivariant *segment.Multivariant) (alternates []alternate) {
	for rendition, attributes := range parseEntries(multivariant, playlist.TagMedia) {
		alternates = append(alternates, alternate{
			rendition: rendition, mediaType: attributes.Get("TYPE"), language: attributes.Get("LANGUAGE"), groupID: attributes.Get("GROUP-ID"),
			name: attributes.Get("NAME"), characteristics: attributes.Get("CHARACTERISTICS"), channels: attributes.Get("CHANNELS"),
			isForced: attributes.Get("FORCED") == "YES",
		})
	}
	for _, attributes := range parseEntries(multivariant, playlist.TagStreamInf) {
		for index := range alternates {
			switch member := &alternates[index]; {
			case attributes.Get(member.mediaType) != member.groupID:
			case member.mediaType == "AUDIO":
				member.codecs.Audio = append(member.codecs.Audio, attributes.GetCodecs().Audio...)
			case member.mediaType == "VIDEO":
				member.codecs.Video = append(member.codecs.Video, attributes.GetCodecs().Video...)
			}
		}
	}
	return alternates
}

// findAlternate returns the first of alternates with the given rendition, or nil.
func findAlternate(alternates []alternate, rendition string) *alternate {
	if index := slices.IndexFunc(alternates, func(listed alternate) bool { return listed.rendition == rendition }); index >= 0 {
		return &alternates[index]
	}
	return nil
}

// parseEntries yields the rendition and attributes of each entry with the given tag. multivariant may be nil.
func parseEntries(multivariant *segment.Multivariant, tag string) iter.Seq2[string, playlist.Attributes] {
	return func(yield func(string, playlist.Attributes) bool) {
		if multivariant == nil {
			return
		}
		for _, entry := range multivariant.Entries {
			if entry.Tag != tag {
				continue
			}
			if attributes, err := playlist.ParseAttributes(entry.Attributes); err == nil && !yield(entry.Rendition, attributes) {
				return
			}
		}
	}
}
