package packager

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// prerollDuration is the time into which joinParts compresses the video before its start. Players decode those
// frames, and skip their display. It gives each frame of a 4 s keyframe interval at 60 frames a second its own timestamp.
const prerollDuration = 3 * time.Millisecond

// keyframeDelay places the keyframe after an audio frame that begins exactly at the start.
const keyframeDelay = 100 * time.Microsecond

// joinParts implements sequencer.Run.JoinParts. It drops the audio before start. The video before start is needed to
// decode what follows, and only its timestamps change.
//
// Multiplexed audio begins with the frame that contains start, and so before the keyframe. If its first frame does not
// continue the previous writer's audio, Media Source Extensions drop the video from there up to the next keyframe.
func (r *run) joinParts(parts []*sequencer.Media, start time.Duration) (result sequencer.JoinedPart, err error) {
	section, fragments, err := parseParts(parts)
	if err != nil {
		return result, fmt.Errorf("join parts: %w", err)
	}
	result.Delay = r.measureAudioDelay(section, fragments, start)
	start += result.Delay
	var tracks []*fmp4.PartTrack
	for index, declared := range section.Tracks {
		countTicks := func(mediaTime time.Duration) int64 {
			return mediatime.ConvertToTicks(r.timestampOrigin+mediaTime, int64(declared.TimeScale))
		}
		merged := mergeTrack(fragments, declared.ID)
		if index > 0 {
			for len(merged.Samples) > 0 && int64(merged.BaseTime)+int64(merged.Samples[0].Duration) <= countTicks(start) {
				dropSamples(merged, int64(merged.BaseTime)+1)
			}
		} else if !declared.Codec.IsVideo() {
			dropSamples(merged, countTicks(start))
		}
		switch {
		case index > 0:
		case len(merged.Samples) == 0:
			return result, fmt.Errorf("join parts: %s has no sample from the takeover on", parts[len(parts)-1].Label)
		case declared.Codec.IsVideo():
			compressSamples(merged, countTicks(start+keyframeDelay), countTicks(start+prerollDuration))
		}
		tracks = append(tracks, merged)
	}
	result.Body, err = marshalJoinedPart(section, fragments[len(fragments)-1].SequenceNumber, tracks)
	return result, err
}

// parseParts returns the initialization section and the fragments of parts, of which there is at least one.
func parseParts(parts []*sequencer.Media) (section fmp4.Init, fragments fmp4.Parts, err error) {
	if parts[0].Init == nil {
		return section, nil, fmt.Errorf("%s has no samples", parts[0].Label)
	}
	if err := section.Unmarshal(bytes.NewReader(parts[0].Init.Data)); err != nil {
		return section, nil, fmt.Errorf("parse the initialization section: %w", err)
	}
	for _, current := range parts {
		var parsed fmp4.Parts
		if err := parsed.Unmarshal(current.Body); err != nil {
			return section, nil, fmt.Errorf("parse %s: %w", current.Label, err)
		}
		fragments = append(fragments, parsed...)
	}
	return section, fragments, nil
}

// marshalJoinedPart returns the fragment with tracks, which has one element for each track of section.
func marshalJoinedPart(section fmp4.Init, sequenceNumber uint32, tracks []*fmp4.PartTrack) ([]byte, error) {
	joined := fmp4.Part{SequenceNumber: sequenceNumber}
	for index, merged := range tracks {
		if _, isAAC := section.Tracks[index].Codec.(*codecs.MPEG4Audio); isAAC && len(merged.Samples) > 0 {
			switch section.Tracks[0].Codec.(type) {
			case *codecs.H264:
				avoidSEIHeader(CodecH264, merged.Samples)
			case *codecs.H265:
				avoidSEIHeader(CodecH265, merged.Samples)
			}
		}
		if index == 0 || len(merged.Samples) > 0 {
			joined.Tracks = append(joined.Tracks, merged)
		}
	}
	var buffer seekablebuffer.Buffer
	err := joined.Marshal(&buffer)
	return buffer.Bytes(), err
}

// mergeTrack returns the samples of the track trackID in all fragments. The sample before a hole lasts until its end.
func mergeTrack(fragments fmp4.Parts, trackID int) *fmp4.PartTrack {
	merged, lastDTS := &fmp4.PartTrack{ID: trackID}, uint64(0)
	for _, fragment := range fragments {
		index := slices.IndexFunc(fragment.Tracks, func(candidate *fmp4.PartTrack) bool { return candidate.ID == trackID })
		if index < 0 {
			continue
		}
		dts := fragment.Tracks[index].BaseTime
		for _, next := range fragment.Tracks[index].Samples {
			if len(merged.Samples) == 0 {
				merged.BaseTime = dts
			} else {
				merged.Samples[len(merged.Samples)-1].Duration = uint32(dts - lastDTS)
			}
			merged.Samples, lastDTS, dts = append(merged.Samples, next), dts, dts+uint64(next.Duration)
		}
	}
	return merged
}

// dropSamples removes the samples that begin before the timestamp start.
func dropSamples(merged *fmp4.PartTrack, start int64) {
	for len(merged.Samples) > 0 && int64(merged.BaseTime) < start {
		merged.BaseTime, merged.Samples = merged.BaseTime+uint64(merged.Samples[0].Duration), merged.Samples[1:]
	}
}

// measureAudioDelay returns the time from start to the first multiplexed audio frame, if the frame that contains start
// belongs to the previous segment, and otherwise 0.
func (r *run) measureAudioDelay(section fmp4.Init, fragments fmp4.Parts, start time.Duration) time.Duration {
	for _, declared := range section.Tracks[1:] {
		if audio, timescale := mergeTrack(fragments, declared.ID), int64(declared.TimeScale); len(audio.Samples) > 0 {
			delay := mediatime.ConvertToDuration(int64(audio.BaseTime), timescale) - r.timestampOrigin - start
			if delay > 0 && delay <= mediatime.ConvertToDuration(int64(audio.Samples[0].Duration), timescale) {
				return delay
			}
		}
	}
	return 0
}

// compressSamples maps the timestamps from the first sample's up to end linearly to those from start to end. The same
// increasing function applies to DTS and PTS, so the order of decoding and of display stays.
func compressSamples(merged *fmp4.PartTrack, start, end int64) {
	first := int64(merged.BaseTime)
	if first >= start {
		return
	}
	mapTimestamp := func(timestamp int64) int64 { return max(timestamp, start+(timestamp-first)*(end-start)/(end-first)) }
	dts := first
	for _, next := range merged.Samples {
		pts, nextDTS := dts+int64(next.PTSOffset), dts+int64(next.Duration)
		next.PTSOffset, next.Duration = int32(mapTimestamp(pts)-mapTimestamp(dts)), uint32(mapTimestamp(nextDTS)-mapTimestamp(dts))
		dts = nextDTS
	}
	merged.BaseTime = uint64(start)
}
