package encoder

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// aacFrameDuration is the duration of 1,024 samples at 48 kHz. An audio segment holds whole frames.
const aacFrameDuration = 1024 * time.Second / 48000

// Rendition is one encoding of a synthetic stream.
type Rendition struct {
	Name          string
	BitsPerSecond int
	// SegmentDuration defaults to Options.SegmentDuration. With another value, the numbers drift from the other renditions'.
	SegmentDuration time.Duration
	// IsAudio puts the rendition in the audio group of every variant stream.
	IsAudio bool
}

// ReferenceRenditions returns the renditions of the reference load.
func ReferenceRenditions() []Rendition {
	return []Rendition{
		{Name: "360p", BitsPerSecond: 800_000}, {Name: "540p", BitsPerSecond: 1_600_000},
		{Name: "720p", BitsPerSecond: 3_000_000}, {Name: "1080p", BitsPerSecond: 6_000_000},
	}
}

// resolveRenditions returns the renditions with their final bitrates and segment durations.
func (o Options) resolveRenditions() []Rendition {
	renditions := slices.Clone(o.Renditions)
	if len(renditions) == 0 {
		renditions = ReferenceRenditions()
	}
	if o.SeparateAudio {
		duration := max(o.SegmentDuration.Round(aacFrameDuration), aacFrameDuration)
		renditions = append(renditions, Rendition{Name: "audio", BitsPerSecond: 128_000, SegmentDuration: duration, IsAudio: true})
	}
	for index := range renditions {
		rendition := &renditions[index]
		rendition.BitsPerSecond = max(1, int(math.Round(float64(rendition.BitsPerSecond)*o.BitrateScale)))
		rendition.SegmentDuration = cmp.Or(rendition.SegmentDuration, o.SegmentDuration+time.Duration(index)*o.Drift)
	}
	return renditions
}

// computeBandwidth returns the BANDWIDTH of the variant stream of video, which includes the audio among renditions.
func computeBandwidth(video Rendition, renditions []Rendition) int {
	audioBitsPerSecond := 0
	for _, rendition := range renditions {
		if rendition.IsAudio && !video.IsAudio {
			audioBitsPerSecond = max(audioBitsPerSecond, rendition.BitsPerSecond)
		}
	}
	return video.BitsPerSecond + audioBitsPerSecond
}

func renderMultivariantPlaylist(renditions []Rendition) []byte {
	text, audioAttribute := []byte("#EXTM3U\n#EXT-X-VERSION:3\n"), ""
	for _, rendition := range renditions {
		if rendition.IsAudio {
			text = fmt.Appendf(text, `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="%[1]s",URI="%[1]s/index.m3u8"`+"\n", rendition.Name)
			audioAttribute = `,AUDIO="audio"`
		}
	}
	for _, rendition := range renditions {
		if !rendition.IsAudio {
			text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d%s\n%s/index.m3u8\n", computeBandwidth(rendition, renditions), audioAttribute, rendition.Name)
		}
	}
	return text
}

// CountPartsPerSegment returns 0 for a stream without parts.
func (o Options) CountPartsPerSegment() int {
	if o.PartDuration == 0 {
		return 0
	}
	return int(math.Round(float64(o.SegmentDuration) / float64(o.PartDuration)))
}

// renderMediaPlaylist lists the newest of uploadCount segments, or of as many parts unless partsPerSegment is 0.
func (r Rendition) renderMediaPlaylist(uploadCount, partsPerSegment uint64) []byte {
	const windowSize = 5 // ffmpeg's default
	segmentCount := uploadCount / max(partsPerSegment, 1)
	first, seconds := segmentCount-min(segmentCount, windowSize), r.SegmentDuration.Seconds()
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n",
		max(1, math.Round(seconds)), first)
	if partsPerSegment > 0 {
		text = fmt.Appendf(text, "#EXT-X-PART-INF:PART-TARGET=%.6f\n", seconds/float64(partsPerSegment))
	}
	for number := first; number <= segmentCount; number++ {
		for index := range min(partsPerSegment, uploadCount-number*partsPerSegment) {
			text = fmt.Appendf(text, `#EXT-X-PART:DURATION=%.6f,URI="%s"`, seconds/float64(partsPerSegment), formatPartName(number, index))
			if index == 0 {
				text = append(text, ",INDEPENDENT=YES"...)
			}
			text = append(text, '\n')
		}
		if number < segmentCount {
			text = fmt.Appendf(text, "#EXTINF:%.6f,\nsegment%d.ts\n", seconds, number)
		}
	}
	return text
}

func formatPartName(number, index uint64) string {
	return fmt.Sprintf("segment%d.%d.ts", number, index)
}
