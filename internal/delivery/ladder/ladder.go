// Package ladder describes the renditions of a stream: which belong to the present broadcast, which have gaps, and which can
// replace each other. Its functions only read the cache.
package ladder

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// Variant is an EXT-X-STREAM-INF entry.
type Variant struct {
	Rendition     string
	Bandwidth     int
	video         playlist.VideoPresence
	hasAudioGroup bool
	// codecs are those of the rendition's own segments.
	codecs playlist.Codecs
	// alternate is not nil for a variant without video that an EXT-X-MEDIA tag lists too.
	alternate *alternate
}

func (v Variant) hasTracksOf(other Variant) bool {
	return v.video == other.video && v.hasAudioGroup == other.hasAudioGroup
}

// ListVariants returns the variants of multivariant, which may be nil, by ascending bandwidth.
func ListVariants(multivariant *segment.Multivariant) (variants []Variant) {
	alternates := ListAlternates(multivariant)
	for rendition, attributes := range parseEntries(multivariant, playlist.TagStreamInf) {
		bandwidth, _ := strconv.Atoi(attributes.Get("BANDWIDTH")) // A missing value is 0.
		listed := Variant{rendition, bandwidth, attributes.GetVideoPresence(), attributes.Has("AUDIO"), attributes.GetCodecs(), nil}
		if listed.video != playlist.VideoPresent {
			listed.alternate = FindAlternate(alternates, rendition)
		} else if listed.hasAudioGroup && !slices.ContainsFunc(alternates, func(member alternate) bool {
			return member.MediaType == "AUDIO" && member.groupID == attributes.Get("AUDIO") && member.rendition == ""
		}) {
			listed.codecs.Audio = nil // Every member of the audio group has its own playlist.
		}
		variants = append(variants, listed)
	}
	slices.SortStableFunc(variants, func(a, b Variant) int { return cmp.Compare(a.Bandwidth, b.Bandwidth) })
	return variants
}

// findVariant returns the first of variants with the given rendition, or nil.
func findVariant(variants []Variant, rendition string) *Variant {
	if index := slices.IndexFunc(variants, func(listed Variant) bool { return listed.Rendition == rendition }); index >= 0 {
		return &variants[index]
	}
	return nil
}

// alternate is an EXT-X-MEDIA entry. rendition is empty if it has no URI.
type alternate struct {
	rendition, MediaType, language, groupID, name, characteristics, channels string
	isForced                                                                 bool
	// codecs are those that the variants of its group declare for MediaType.
	codecs playlist.Codecs
}

func (a alternate) hasLanguageOf(other alternate) bool {
	return a.MediaType == other.MediaType && a.language == other.language
}

func (a alternate) hasRoleOf(other alternate) bool {
	return a.characteristics == other.characteristics && a.isForced == other.isForced
}

// isEncodingOf reports whether a and other, which are in one ladder, have the same content. The members of one group never do.
func (a alternate) isEncodingOf(other alternate) bool {
	return a.hasLanguageOf(other) && a.hasRoleOf(other) && a.groupID != other.groupID
}

// ListAlternates returns the EXT-X-MEDIA entries of multivariant, which may be nil.
func ListAlternates(multivariant *segment.Multivariant) (alternates []alternate) {
	for rendition, attributes := range parseEntries(multivariant, playlist.TagMedia) {
		alternates = append(alternates, alternate{
			rendition: rendition, MediaType: attributes.Get("TYPE"), language: attributes.Get("LANGUAGE"), groupID: attributes.Get("GROUP-ID"),
			name: attributes.Get("NAME"), characteristics: attributes.Get("CHARACTERISTICS"), channels: attributes.Get("CHANNELS"),
			isForced: attributes.Get("FORCED") == "YES",
		})
	}
	for _, attributes := range parseEntries(multivariant, playlist.TagStreamInf) {
		for index := range alternates {
			switch member := &alternates[index]; {
			case attributes.Get(member.MediaType) != member.groupID:
			case member.MediaType == "AUDIO":
				member.codecs.Audio = append(member.codecs.Audio, attributes.GetCodecs().Audio...)
			case member.MediaType == "VIDEO":
				member.codecs.Video = append(member.codecs.Video, attributes.GetCodecs().Video...)
			}
		}
	}
	return alternates
}

// FindAlternate returns the first of alternates with the given rendition, or nil.
func FindAlternate(alternates []alternate, rendition string) *alternate {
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

// FindLowerVariant returns the rendition of multivariant, which may be nil, with the highest BANDWIDTH below that of
// rendition and the same kinds of tracks, codecs and language, or "".
func FindLowerVariant(multivariant *segment.Multivariant, rendition string) (lower string) {
	variants := ListVariants(multivariant)
	// A rendition may be listed once for each audio group. Its lowest entry keeps redirects from forming a cycle.
	index := slices.IndexFunc(variants, func(listed Variant) bool { return listed.Rendition == rendition })
	for _, candidate := range variants[:max(index, 0)] {
		refused := variants[index]
		hasOtherContent := candidate.alternate != nil && refused.alternate != nil && !candidate.alternate.isEncodingOf(*refused.alternate)
		if candidate.hasTracksOf(refused) && !candidate.codecs.ConflictsWith(refused.codecs) && !hasOtherContent {
			lower = candidate.Rendition
		}
	}
	return lower
}

// HasAlternatePlaylist reports whether multivariant, which may be nil, has a playlist that a player loads beside its variant's.
func HasAlternatePlaylist(multivariant *segment.Multivariant) bool {
	return multivariant != nil && slices.ContainsFunc(multivariant.Entries, func(entry segment.MultivariantEntry) bool {
		return entry.Tag == playlist.TagMedia && entry.Rendition != ""
	})
}
