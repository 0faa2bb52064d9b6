package packager

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// separateGroup serves the variants without audio, and alternativeGroup those with their own.
	separateGroup    = "audio"
	alternativeGroup = "alternative"

	undeterminedLanguage = "und"
)

var languagePattern = regexp.MustCompile(`^[a-z]{2,3}$`)

// audioFamilies holds each audio codec, with the suffix of its groups. A player refuses a variant if it lacks one of its
// codecs, so each has groups of its own, and the variants are listed once for each.
var audioFamilies = []struct {
	codec       Codec
	groupSuffix string
}{{CodecAAC, ""}, {CodecAC3, "-ac3"}, {CodecEAC3, "-ec3"}}

func (t *track) getLanguage() string {
	if t == nil || !languagePattern.MatchString(t.Language) {
		return undeterminedLanguage
	}
	return t.Language
}

// buildMultivariant lists the variants of one connection in the encoder's order, and connections by descending height.
func (r *run) buildMultivariant() *segment.Multivariant {
	var variants, audioRenditions []*rendition
	heights := map[*Source]int{}
	for _, current := range r.renditions {
		if heights[current.source] = max(heights[current.source], current.mainFormat.height); current.main.isVideo() {
			variants = append(variants, current)
		} else {
			audioRenditions = append(audioRenditions, current)
		}
	}
	for _, list := range [][]*rendition{variants, audioRenditions} {
		slices.SortStableFunc(list, func(a, b *rendition) int {
			return cmp.Or(heights[b.source]-heights[a.source], cmp.Compare(a.source.label, b.source.label))
		})
	}
	built := &segment.Multivariant{}
	if !slices.ContainsFunc(variants, func(variant *rendition) bool { return variant.hasDependentSegment }) {
		built.Tags = []string{"#EXT-X-INDEPENDENT-SEGMENTS"}
	}
	if len(variants) == 0 {
		for _, current := range audioRenditions {
			built.Entries = append(built.Entries, current.buildVariantEntry("", nil))
		}
		return built
	}
	mainAudio := variants[0].audio
	if mainAudio == nil && len(audioRenditions) > 0 {
		mainAudio = audioRenditions[0].main
	}
	built.Entries = append(buildCaptionGroup(variants, mainAudio.getLanguage()), buildVariantEntries(variants, audioRenditions)...)
	return built
}

// buildVariantEntries returns the audio groups, and then each of variants once for each audio codec that it can be played with.
func buildVariantEntries(variants, audioRenditions []*rendition) []segment.MultivariantEntry {
	var groups []string
	var groupEntries, variantEntries []segment.MultivariantEntry
	for _, family := range audioFamilies {
		members := slices.DeleteFunc(slices.Clone(audioRenditions), func(other *rendition) bool { return other.mainFormat.family != family.codec })
		for _, variant := range variants {
			hasOwnAudio, group := variant.audioFormat != nil, separateGroup+family.groupSuffix
			if hasOwnAudio {
				group = alternativeGroup + family.groupSuffix
			}
			switch {
			case len(members) > 0:
				variantEntries = append(variantEntries, variant.buildVariantEntry(group, members))
				if !slices.Contains(groups, group) {
					groups, groupEntries = append(groups, group), append(groupEntries, buildAudioGroup(group, hasOwnAudio, members)...)
				}
			case hasOwnAudio && variant.audioFormat.family == family.codec, !hasOwnAudio && len(audioRenditions) == 0 && family.codec == CodecAAC:
				variantEntries = append(variantEntries, variant.buildVariantEntry("", nil))
			}
		}
	}
	return append(groupEntries, variantEntries...)
}

func buildAudioGroup(group string, hasOwnAudio bool, renditions []*rendition) (entries []segment.MultivariantEntry) {
	const commonAttributes = `TYPE=AUDIO,GROUP-ID="%s",NAME="%s",AUTOSELECT=YES`
	if hasOwnAudio {
		entries = append(entries, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: fmt.Sprintf(commonAttributes, group, "main audio")})
	}
	for _, current := range renditions {
		attributes := fmt.Sprintf(commonAttributes+`,CHANNELS="%d"`, group, current.name, current.mainFormat.channelCount)
		if language := current.main.getLanguage(); language != undeterminedLanguage {
			attributes += fmt.Sprintf(`,LANGUAGE="%s"`, language)
		}
		entries = append(entries, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: attributes, Rendition: current.name})
	}
	entries[0].Attributes += ",DEFAULT=YES"
	return entries
}

// buildVariantEntry returns the EXT-X-STREAM-INF of r when played with any of members, the renditions of group.
func (r *rendition) buildVariantEntry(group string, members []*rendition) segment.MultivariantEntry {
	codecNames, audioPeak, audioAverage := []string{r.mainFormat.codecName}, 0, 0
	if r.audioFormat != nil {
		codecNames = append(codecNames, r.audioFormat.codecName)
	}
	for _, other := range members {
		audioPeak, audioAverage = max(audioPeak, other.bitrates.peak), max(audioAverage, other.bitrates.average)
		if !slices.Contains(codecNames, other.mainFormat.codecName) {
			codecNames = append(codecNames, other.mainFormat.codecName)
		}
	}
	attributes := fmt.Sprintf(`BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d,CODECS="%s"`, r.bitrates.peak+audioPeak, r.bitrates.average+audioAverage, strings.Join(codecNames, ","))
	if r.main.isVideo() {
		attributes += fmt.Sprintf(",RESOLUTION=%dx%d,FRAME-RATE=%.3f", r.mainFormat.width, r.mainFormat.height, computeFrameRate(r.measured.frameDuration))
		if videoRange := videoRanges[r.mainFormat.color.transfer]; videoRange != "" {
			attributes += ",VIDEO-RANGE=" + videoRange
		}
		// Without the attribute, Shaka Player searches three whole segments for captions, and that time adds to its latency.
		attributes += fmt.Sprintf(`,CLOSED-CAPTIONS="%s"`, captionGroup)
	}
	if group != "" {
		attributes += fmt.Sprintf(`,AUDIO="%s"`, group)
	}
	return segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: attributes, Rendition: r.name}
}

// computeFrameRate returns the nearer of an integer and an NTSC rate if only the rounding of timestamps separates it
// from the measured rate.
func computeFrameRate(frameDuration time.Duration) float64 {
	measured := 1 / frameDuration.Seconds()
	nominal := math.Round(measured)
	if measured < nominal/1.0005 {
		nominal /= 1.001
	}
	if math.Abs(measured-nominal) > measured*time.Millisecond.Seconds()/minSegmentDuration.Seconds() {
		return measured
	}
	return nominal
}
