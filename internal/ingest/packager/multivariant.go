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
	// The MP4 boxes of a part take at most these bytes for each track and each sample.
	boxBytesPerTrack  = 100
	boxBytesPerSample = 16

	// separateGroup serves the variants without audio, and alternativeGroup those with their own.
	separateGroup    = "audio"
	alternativeGroup = "alternative"
)

var languagePattern = regexp.MustCompile(`^[a-z]{2,3}$`)

// estimateBitrate returns the bitrate of measured as MP4: the declared one, or that of its first segment if higher.
func estimateBitrate(measured *track, partTarget time.Duration) int {
	first := measured.measureProbe()
	return max(first.bitrate, measured.Bitrate) + computeBitrate(boxBytesPerTrack, partTarget) + computeBitrate(boxBytesPerSample, first.frameDuration)
}

// addHeadroom adds a tenth to bitrate, so that the usual variation between segments does not change BANDWIDTH.
func addHeadroom(bitrate int) int { return bitrate + bitrate/10 }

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
	var groups []string
	var groupEntries, variantEntries []segment.MultivariantEntry
	if len(variants) == 0 {
		variants, audioRenditions = audioRenditions, nil
	} else {
		groupEntries = buildCaptionGroup(variants)
	}
	for _, variant := range variants {
		attributes := variant.formatVariantAttributes(audioRenditions)
		// Without the attribute, Shaka Player searches three whole segments for captions, and that time adds to its latency.
		if variant.main.isVideo() {
			attributes += fmt.Sprintf(`,CLOSED-CAPTIONS="%s"`, captionGroup)
		}
		if len(audioRenditions) > 0 {
			group := separateGroup
			if variant.audio != nil {
				group = alternativeGroup
			}
			if attributes += fmt.Sprintf(`,AUDIO="%s"`, group); !slices.Contains(groups, group) {
				groups, groupEntries = append(groups, group), append(groupEntries, buildAudioGroup(group, audioRenditions)...)
			}
		}
		variantEntries = append(variantEntries, segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: attributes, Rendition: variant.name})
	}
	return &segment.Multivariant{Entries: append(groupEntries, variantEntries...)}
}

func buildAudioGroup(group string, renditions []*rendition) (entries []segment.MultivariantEntry) {
	const commonAttributes = `TYPE=AUDIO,GROUP-ID="%s",NAME="%s",AUTOSELECT=YES`
	if group == alternativeGroup {
		entries = append(entries, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: fmt.Sprintf(commonAttributes, group, "main audio")})
	}
	for _, current := range renditions {
		attributes := fmt.Sprintf(commonAttributes+`,CHANNELS="%d"`, group, current.name, current.mainFormat.channelCount)
		if language := current.main.Language; languagePattern.MatchString(language) && language != "und" {
			attributes += fmt.Sprintf(`,LANGUAGE="%s"`, language)
		}
		entries = append(entries, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: attributes, Rendition: current.name})
	}
	entries[0].Attributes += ",DEFAULT=YES"
	return entries
}

// formatVariantAttributes returns the EXT-X-STREAM-INF attributes of r when played with any of audioRenditions.
func (r *rendition) formatVariantAttributes(audioRenditions []*rendition) string {
	codecNames, audioBandwidth := []string{r.mainFormat.codecName}, 0
	if r.audio != nil {
		codecNames = append(codecNames, r.audioFormat.codecName)
	}
	for _, other := range audioRenditions {
		if audioBandwidth = max(audioBandwidth, other.bandwidth); !slices.Contains(codecNames, other.mainFormat.codecName) {
			codecNames = append(codecNames, other.mainFormat.codecName)
		}
	}
	attributes := fmt.Sprintf(`BANDWIDTH=%d,CODECS="%s"`, r.bandwidth+audioBandwidth, strings.Join(codecNames, ","))
	if r.main.isVideo() {
		attributes += fmt.Sprintf(",RESOLUTION=%dx%d,FRAME-RATE=%.3f", r.mainFormat.width, r.mainFormat.height, computeFrameRate(r.cutter.frameDuration))
	}
	if r.mainFormat.videoRange != "" {
		attributes += ",VIDEO-RANGE=" + r.mainFormat.videoRange
	}
	return attributes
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
