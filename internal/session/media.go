package session

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// peakSegmentCount is the number of consecutive segments over which a peak rate is measured. The
	// viewers' buffers absorb shorter peaks.
	peakSegmentCount = 10
	// requestsPerSegment counts the playlist and the segment or part.
	requestsPerSegment = 2
	minSegmentDuration = 100 * time.Millisecond
)

// Media describes a rendition as of one segment. It is immutable. A session stores only copies: callers
// pass pointers into cached windows and segments, which a stored pointer would keep in memory.
type Media struct {
	Rendition string
	MSN       uint64
	// gapCount is MSN less that of the newest entry with media, or MSN if the node holds none.
	gapCount uint64
	// IsVariant is false for audio, subtitles and I-frames, which players fetch beside a variant.
	IsVariant bool
	// isInAudioGroup is true for a rendition that an EXT-X-MEDIA tag lists as audio. It may be a variant too.
	isInAudioGroup bool
	// Demand is that of a viewer at the peak rate, the greater of the declared and the measured one. For
	// a variant it includes audio and subtitles. MinDemand is that of the lowest variant with the same codecs.
	Demand, MinDemand admission.Demand
	// MeasuredRate is Demand.ByteRate without regard to the declared rate.
	MeasuredRate float64
	// StreamRate is the measured sum over the stream's renditions, in bytes a second.
	StreamRate float64
	// Duration is the rendition's mean segment duration. It is positive.
	Duration       time.Duration
	targetDuration time.Duration
	IngestedAt     time.Time
	// PartDuration is zero unless the media is one part of segment MSN, that with PartIndex.
	PartDuration time.Duration
	PartIndex    int
	// IsOlderPart is true if a later part is listed, so that the viewer is filling its buffer.
	IsOlderPart bool
	// WithParts is the same for a viewer of parts, who makes more requests. It is nil if the rendition has none.
	WithParts *Media
}

// DescribeMedia returns the Media of described. renditions holds those of its stream.
func DescribeMedia(described *segment.Record, renditions map[string]*cache.Rendition) Media {
	media := describeMedia(described, renditions, false)
	if described.PartTarget > 0 {
		media.WithParts = new(describeMedia(described, renditions, true))
	}
	return media
}

func describeMedia(described *segment.Record, renditions map[string]*cache.Rendition, usesParts bool) Media {
	media := Media{Rendition: described.Rendition, MSN: described.MSN, IsVariant: true, Duration: time.Second, IngestedAt: described.IngestedAt}
	media.targetDuration = time.Duration(described.TargetDuration) * time.Second
	measured := make(map[string]admission.Demand, len(renditions))
	for name, rendition := range renditions {
		rate, duration := measureRendition(rendition.Entries())
		requestInterval := duration
		if partTarget := rendition.Head().PartTarget; usesParts && partTarget > 0 {
			requestInterval = min(duration, partTarget)
		}
		measured[name] = admission.Demand{ByteRate: rate, RequestRate: requestsPerSegment / requestInterval.Seconds()}
		if media.StreamRate += rate; name == media.Rendition {
			media.Duration, media.gapCount = duration, countTrailingGaps(described, rendition.Entries())
		}
	}
	media.Demand, media.MinDemand = measured[media.Rendition], measured[media.Rendition]
	if media.MeasuredRate = media.Demand.ByteRate; described.Multivariant == nil {
		return media
	}
	media.isInAudioGroup = slices.ContainsFunc(described.Multivariant.Entries, func(entry segment.MultivariantEntry) bool {
		if entry.Rendition != media.Rendition {
			return false
		}
		attributes, _ := playlist.ParseAttributes(entry.Attributes) // The publisher has validated the attributes.
		return attributes.Get("TYPE") == "AUDIO"
	})
	variants := listVariants(described.Multivariant, measured)
	index := slices.IndexFunc(variants, func(candidate variant) bool { return candidate.rendition == media.Rendition })
	if media.IsVariant = index >= 0; media.IsVariant {
		media.Demand, media.MinDemand, media.MeasuredRate = variants[index].demand, variants[index].demand, variants[index].measuredRate
		for _, other := range variants {
			if window := renditions[other.rendition].Window(); window != nil && window.IsStopped() {
				continue // No viewer can step down to it.
			}
			if other.codecs == variants[index].codecs && other.demand.ByteRate < media.MinDemand.ByteRate {
				media.MinDemand = other.demand
			}
		}
	}
	return media
}

// countTrailingGaps returns Media.gapCount for described, which is in the same rendition as entries.
func countTrailingGaps(described *segment.Record, entries []*cache.Entry) uint64 {
	if described.Kind != segment.KindGap {
		return 0
	}
	for _, entry := range slices.Backward(entries) {
		if entry.Kind == segment.KindMedia && entry.MSN < described.MSN {
			return described.MSN - entry.MSN
		}
	}
	return described.MSN
}

// variant is one EXT-X-STREAM-INF.
type variant struct {
	rendition string
	// codecs is equal among the variants between which any player can switch.
	codecs       string
	demand       admission.Demand
	measuredRate float64
}

// listVariants takes the measured demand of each rendition.
func listVariants(multivariant *segment.Multivariant, measured map[string]admission.Demand) []variant {
	type groupKey struct{ mediaType, id string }
	largestMembers := map[groupKey]string{}
	for _, entry := range multivariant.Entries {
		attributes, _ := playlist.ParseAttributes(entry.Attributes) // The publisher has validated the attributes.
		if key := (groupKey{attributes.Get("TYPE"), attributes.Get("GROUP-ID")}); measured[entry.Rendition].ByteRate >= measured[largestMembers[key]].ByteRate {
			largestMembers[key] = entry.Rendition
		}
	}
	var variants []variant
	for _, entry := range multivariant.Entries {
		demand, exists := measured[entry.Rendition]
		if entry.Tag != playlist.TagStreamInf || !exists {
			continue
		}
		attributes, _ := playlist.ParseAttributes(entry.Attributes)
		for _, mediaType := range []string{"AUDIO", "SUBTITLES"} {
			if member := largestMembers[groupKey{mediaType, attributes.Get(mediaType)}]; member != entry.Rendition {
				demand.ByteRate += measured[member].ByteRate
				demand.RequestRate += measured[member].RequestRate
			}
		}
		measuredRate := demand.ByteRate
		demand.ByteRate = max(demand.ByteRate, attributes.GetDeclaredByteRate())
		variants = append(variants, variant{entry.Rendition, describeCodecs(attributes), demand, measuredRate})
	}
	return variants
}

// describeCodecs returns a variant's codecs without their profiles and levels, and whether it declares video.
func describeCodecs(attributes playlist.Attributes) string {
	names := []string{strconv.FormatBool(attributes.Has("RESOLUTION"))}
	for codec := range strings.SplitSeq(attributes.Get("CODECS"), ",") {
		name, _, _ := strings.Cut(strings.TrimSpace(codec), ".")
		names = append(names, name)
	}
	slices.Sort(names)
	return strings.Join(names, ",")
}

// measureRendition returns the peak bytes a second and the mean duration of the media segments among entries.
func measureRendition(entries []*cache.Entry) (peakRate float64, meanDuration time.Duration) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry *cache.Entry) bool { return entry.Kind != segment.KindMedia })
	if len(entries) == 0 {
		return 0, time.Second
	}
	spanCount := min(len(entries), peakSegmentCount)
	var byteCount int
	var duration time.Duration
	for index, entry := range entries {
		byteCount, duration = byteCount+len(entry.Body), duration+entry.Duration
		if index >= spanCount {
			byteCount, duration = byteCount-len(entries[index-spanCount].Body), duration-entries[index-spanCount].Duration
		}
		if index >= spanCount-1 {
			peakRate = max(peakRate, float64(byteCount)/max(duration, minSegmentDuration).Seconds())
		}
	}
	return peakRate, max(duration/time.Duration(spanCount), minSegmentDuration)
}
