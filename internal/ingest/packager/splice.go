package packager

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// prerollMargin keeps the preroll clear of the previous writer's last frame, whose timestamps RTMP may have rounded differently.
const prerollMargin = 2 * time.Millisecond

// spliceParts implements sequencer.Run.SpliceParts.
func spliceParts(parts []*sequencer.Media, starts map[int64]int64) (body []byte, firstTimes map[int64]int64, err error) {
	last := parts[len(parts)-1]
	parts = slices.DeleteFunc(slices.Clone(parts), func(part *sequencer.Media) bool { return part.Init != last.Init })
	section, fragments, err := parseParts(parts)
	if err != nil {
		return nil, nil, fmt.Errorf("splice parts: %w", err)
	}
	var tracks []*fmp4.PartTrack
	firstTimes = map[int64]int64{}
	for _, declared := range section.Tracks {
		start, hasStart := starts[int64(declared.ID)]
		if !hasStart {
			tracks = append(tracks, mergeTrack(fragments[len(fragments)-1:], declared.ID))
			continue
		}
		merged := mergeTrack(fragments, declared.ID)
		publishedCount, firstTime := 0, int64(merged.BaseTime)
		for ; publishedCount < len(merged.Samples) && firstTime+int64(merged.Samples[publishedCount].Duration/2) < start; publishedCount++ {
			firstTime += int64(merged.Samples[publishedCount].Duration)
		}
		if publishedCount < len(merged.Samples) {
			firstTimes[int64(declared.ID)] = firstTime
		}
		if !declared.Codec.IsVideo() || publishedCount == len(merged.Samples) {
			dropSamples(merged, firstTime)
		} else if err := convertToPreroll(merged, publishedCount, int64(declared.TimeScale)); err != nil {
			return nil, nil, fmt.Errorf("splice %s: %w", last.Label, err)
		}
		tracks = append(tracks, merged)
	}
	sequenceNumber := fragments[len(fragments)-1].SequenceNumber
	// Shaka Player moves each part so that its first tfdt box is at the part's time in the playlist. After such a move and
	// the one back, it drops the video up to the next keyframe. An empty fragment therefore states that time before a preroll.
	if firstTime, hasSample := firstTimes[int64(tracks[0].ID)]; hasSample && uint64(firstTime) != tracks[0].BaseTime {
		if body, err = marshalJoinedPart(section, sequenceNumber, []*fmp4.PartTrack{{ID: tracks[0].ID, BaseTime: uint64(firstTime)}}); err != nil {
			return nil, nil, err
		}
	}
	samples, err := marshalJoinedPart(section, sequenceNumber, tracks)
	return append(body, samples...), firstTimes, err
}

// convertToPreroll removes the first publishedCount pictures of video, except for those since the last keyframe. Another encoder has
// supplied the published ones, so the decoder needs these copies. They must take no time on the screen:
//
//   - Their decode times end just before that of the last published picture. ffmpeg decodes such pictures and discards them.
//   - Their presentation times lie just after that of the published picture that precedes the new ones. Media Source Extensions
//     would remove a picture that they overlap, and all that depend on it.
//
// A copy that is shown after a new picture keeps its presentation time, and replaces the published one.
func convertToPreroll(video *fmp4.PartTrack, publishedCount int, timescale int64) error {
	keyframeIndex := publishedCount
	for keyframeIndex >= 0 && video.Samples[keyframeIndex].IsNonSyncSample {
		keyframeIndex--
	}
	if keyframeIndex < 0 {
		return errors.New("no keyframe precedes the first unpublished picture")
	}
	decodeTimes, presentationTimes := []int64{int64(video.BaseTime)}, []int64(nil)
	for index, next := range video.Samples {
		presentationTimes = append(presentationTimes, decodeTimes[index]+int64(next.PTSOffset))
		decodeTimes = append(decodeTimes, decodeTimes[index]+int64(next.Duration))
	}
	if copyCount := int64(publishedCount - keyframeIndex); copyCount > 0 {
		margin, firstShown := mediatime.ConvertToTicks(prerollMargin, timescale), slices.Min(presentationTimes[publishedCount:])
		hidden := slices.Sorted(slices.Values(presentationTimes[keyframeIndex:publishedCount]))
		hidden = slices.DeleteFunc(hidden, func(presentationTime int64) bool { return presentationTime > firstShown })
		lastDecodeTime := decodeTimes[publishedCount-1]
		for index := keyframeIndex; index < publishedCount; index++ {
			decodeTimes[index] = lastDecodeTime - margin - int64(publishedCount-index)
			if rank, isHidden := slices.BinarySearch(hidden, presentationTimes[index]); isHidden {
				presentationTimes[index] = hidden[len(hidden)-1] + margin + int64(rank)
			}
		}
	}
	for index := keyframeIndex; index < len(video.Samples); index++ {
		video.Samples[index].Duration = uint32(decodeTimes[index+1] - decodeTimes[index])
		video.Samples[index].PTSOffset = int32(presentationTimes[index] - decodeTimes[index])
	}
	video.BaseTime, video.Samples = uint64(decodeTimes[keyframeIndex]), video.Samples[keyframeIndex:]
	return nil
}
