package workload

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// encoderWindowLength is the number of segments in an encoder's playlist.
const encoderWindowLength = 5

// Ingest is the protocol by which a stream reaches its publishers.
type Ingest string

// The values of Ingest. The zero value acts as IngestPush.
const (
	IngestPush Ingest = "push"
	IngestPull Ingest = "pull"
	IngestRTMP Ingest = "rtmp"
	IngestSRT  Ingest = "srt"
	IngestFMP4 Ingest = "fmp4"
)

// sendsFrames reports whether the publisher, and not the encoder, cuts segments and parts.
func (i Ingest) sendsFrames() bool { return i == IngestRTMP || i == IngestSRT || i == IngestFMP4 }

// stream describes what the encoders of one stream produce.
type stream struct {
	name   string
	ingest Ingest
	// fragmented selects fMP4 with program date-times, instead of MPEG-TS without.
	fragmented bool
	// hasParts makes the audio and video renditions upload parts.
	hasParts bool
	// variants holds the video renditions, lowest first, and alternatives the others.
	variants, alternatives []rendition
}

type rendition struct {
	name            string
	bitsPerSecond   int
	segmentDuration time.Duration
	// batchLength is the number of segments that are uploaded with one playlist.
	batchLength int
}

var (
	videoRenditions = []rendition{
		{"360p", 800e3, history.TickDuration, 1}, {"540p", 1600e3, history.TickDuration, 1},
		{"720p", 3000e3, history.TickDuration, 1}, {"1080p", 6000e3, history.TickDuration, 1},
	}
	// With 45 AAC frames at 48 kHz per segment, audio gains one MSN on video every 23 s.
	audioRendition    = rendition{string(history.KindAudio), 128e3, history.AudioSegmentDuration, 1}
	subtitleRendition = rendition{string(history.KindSubtitles), 2e3, 2 * history.TickDuration, 2}
)

func (s stream) listRenditions() []rendition { return slices.Concat(s.variants, s.alternatives) }

func (s stream) hasInitializationSection(r rendition) bool {
	return s.fragmented && r != subtitleRendition
}

// countParts returns the number of pieces in which the encoder cuts a segment of r.
func (s stream) countParts(r rendition) int {
	if s.hasParts && r != subtitleRendition {
		return partsPerSegment
	}
	return 1
}

func (s stream) formatSegmentName(r rendition, index int) string {
	switch {
	case r == subtitleRendition:
		return fmt.Sprintf("segment%d.vtt", index)
	case s.fragmented:
		return fmt.Sprintf("segment%d.m4s", index)
	}
	return fmt.Sprintf("segment%d.ts", index)
}

func (s stream) formatMultivariantPlaylist(bitrateScale float64) string {
	text, groups := "#EXTM3U\n#EXT-X-VERSION:7\n", ""
	for _, r := range s.alternatives {
		text += fmt.Sprintf("#EXT-X-MEDIA:TYPE=%s,GROUP-ID=%[2]q,NAME=%[2]q,URI=\"%[2]s/index.m3u8\"\n", strings.ToUpper(r.name), r.name)
		groups += fmt.Sprintf(",%s=%q", strings.ToUpper(r.name), r.name)
	}
	for _, r := range s.variants {
		peakRate := float64(r.bitsPerSecond+audioRendition.bitsPerSecond) * bitrateScale * 1.3
		text += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%.0f%s\n%s/index.m3u8\n", peakRate, groups, r.name)
	}
	return text
}

// formatMediaPlaylist lists the newest of pieces, which are all the segments or parts of a run.
// Their capture times are offsets from startedAt.
func (s stream) formatMediaPlaylist(r rendition, pieces []segment, isEnded bool, startedAt time.Time) string {
	var text strings.Builder
	partCount := s.countParts(r)
	segments := slices.Collect(slices.Chunk(pieces, partCount))
	firstIndex := max(0, len(segments)-encoderWindowLength)
	fmt.Fprintf(&text, "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n", r.segmentDuration.Seconds(), firstIndex)
	if partCount > 1 {
		text.WriteString("#EXT-X-PART-INF:PART-TARGET=0.334\n#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=1.002\n")
	}
	if s.hasInitializationSection(r) {
		text.WriteString("#EXT-X-MAP:URI=\"init.mp4\"\n")
	}
	for index := firstIndex; index < len(segments); index++ {
		whole := joinParts(segments[index])
		if s.fragmented {
			fmt.Fprintf(&text, "#EXT-X-PROGRAM-DATE-TIME:%s\n", startedAt.Add(whole.captured.Start).UTC().Format("2006-01-02T15:04:05.000-0700"))
		}
		for partIndex := 0; partCount > 1 && partIndex < len(segments[index]); partIndex++ {
			fmt.Fprintf(&text, "#EXT-X-PART:DURATION=%f,URI=%q", segments[index][partIndex].getDuration().Seconds(), formatPartName(index*partCount+partIndex))
			if partIndex == 0 {
				text.WriteString(",INDEPENDENT=YES")
			}
			text.WriteString("\n")
		}
		if len(segments[index]) == partCount || isEnded {
			fmt.Fprintf(&text, "#EXTINF:%f,\n%s\n", whole.getDuration().Seconds(), s.formatSegmentName(r, index))
		}
	}
	if isEnded {
		text.WriteString("#EXT-X-ENDLIST\n")
	}
	return text.String()
}
