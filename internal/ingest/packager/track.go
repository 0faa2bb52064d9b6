package packager

import (
	"fmt"
	"slices"
	"time"
)

const (
	// A step between timestamps beyond these bounds is a new timeline. Within them it is jitter or dropped frames.
	maxBackwardStep = 200 * time.Millisecond
	maxForwardStep  = 3 * time.Second
	// minFrameDuration separates video frames whose DTS does not increase.
	minFrameDuration = time.Millisecond
	// maxAudioDrift is how far audio timestamps may deviate from the sample count before they are followed.
	maxAudioDrift = 40 * time.Millisecond
	// A longer interval between keyframes than longKeyframeInterval is reported, and than maxKeyframeInterval refused.
	longKeyframeInterval = 4500 * time.Millisecond
	maxKeyframeInterval  = 20 * time.Second
)

// track is one elementary stream of a Source.
type track struct {
	Track
	parser frameParser
	// newestDTS and keyframeDTS are timestamps of the connection. They are valid if hasFrame.
	newestDTS, keyframeDTS time.Duration
	hasFrame               bool
	// newestAt is the arrival time of the last frame.
	newestAt time.Time
	// probe holds the samples from the first keyframe until the source is active.
	probe      []sample
	probeBytes int
	// segmentSampleCount is the length of the first segment in probe, or 0 until that is complete.
	segmentSampleCount int
	// minCompositionOffset is the least PTS minus DTS in a probe, or 0. ffmpeg delays video that has negative offsets.
	minCompositionOffset time.Duration
	// nextDTS is the media time at which the next audio sample starts, or the least for the next video sample.
	nextDTS time.Duration
}

func (t *track) isVideo() bool { return t.Codec != CodecAAC }

func (t *track) String() string { return fmt.Sprintf("%s track %d", t.Codec, t.ID) }

func (t *track) isJump(dts time.Duration) bool {
	return t.hasFrame && (dts < t.newestDTS-maxBackwardStep || dts > t.newestDTS+maxForwardStep)
}

// observeSample returns the time since the last keyframe before next.
func (t *track) observeSample(next sample) (keyframeAge time.Duration) {
	if !t.hasFrame {
		t.hasFrame, t.newestDTS, t.keyframeDTS = true, next.dts, next.dts
	}
	t.newestDTS, t.newestAt = max(t.newestDTS, next.dts), next.arrivedAt
	keyframeAge = next.dts - t.keyframeDTS
	if next.isKeyframe {
		t.keyframeDTS = next.dts
	}
	return keyframeAge
}

// convertToMediaTime adds offset to the timestamps of next and makes them increase. Audio becomes contiguous, since
// RTMP rounds timestamps to milliseconds. isKept is false for audio that overlaps its predecessor.
func (t *track) convertToMediaTime(next sample, offset time.Duration) (converted sample, isKept bool) {
	next.dts += t.minCompositionOffset
	dts := next.dts + offset
	switch timescale := next.format.timescale; {
	case t.isVideo():
		dts = max(dts, t.nextDTS)
		t.nextDTS = dts + minFrameDuration
	case dts < t.nextDTS-max(maxAudioDrift, next.duration):
		return next, false
	default:
		if dts <= t.nextDTS+maxAudioDrift {
			dts = t.nextDTS
		}
		ticks := convertToTicks(dts, timescale)
		dts, t.nextDTS = ConvertToDuration(ticks, timescale), ConvertToDuration(ticks+next.format.frameTicks, timescale)
		next.duration = t.nextDTS - dts
	}
	next.dts, next.pts = dts, dts+next.pts-next.dts
	return next, true
}

// measurement describes the first segment of a track.
type measurement struct {
	segmentDuration, frameDuration time.Duration
	// bitrate counts the payloads only.
	bitrate int
}

// isMeasured reports whether the probe holds a whole segment.
func (t *track) isMeasured() bool { return t.segmentSampleCount > 0 }

// appendToProbe requires that the first sample of a probe is a keyframe.
func (t *track) appendToProbe(next sample) {
	if len(t.probe) == 1 && !t.isVideo() && next.dts == t.probe[0].dts {
		t.clearProbe() // GStreamer clamps the timestamp of the priming frame, which would delay all later audio.
	}
	if count := len(t.probe); count > 0 {
		next.dts = max(next.dts, t.probe[count-1].dts) // Sorting by DTS must keep the decoding order.
	}
	t.probe, t.minCompositionOffset = append(t.probe, next), min(t.minCompositionOffset, next.pts-next.dts)
	t.probeBytes += len(next.payload) + sampleOverhead
	if !t.isMeasured() && next.isKeyframe && next.pts-t.probe[0].pts >= minSegmentDuration {
		t.segmentSampleCount = len(t.probe) - 1
	}
}

func (t *track) clearProbe() { t.probe, t.probeBytes, t.segmentSampleCount = nil, 0, 0 }

// measureProbe requires isMeasured.
func (t *track) measureProbe() measurement {
	var steps []time.Duration
	byteCount := 0
	for index, current := range t.probe[:t.segmentSampleCount] {
		steps = append(steps, max(t.probe[index+1].dts-current.dts, minFrameDuration))
		byteCount += len(current.payload)
	}
	// The mean removes the rounding of timestamps. Steps far from the median are dropped frames.
	median := slices.Sorted(slices.Values(steps))[len(steps)/2]
	steps = slices.DeleteFunc(steps, func(step time.Duration) bool { return (step - median).Abs() > median/2 })
	var sum time.Duration
	for _, step := range steps {
		sum += step
	}
	duration := t.probe[t.segmentSampleCount].pts - t.probe[0].pts
	return measurement{duration, sum / time.Duration(len(steps)), computeBitrate(byteCount, duration)}
}

func computeBitrate(byteCount int, duration time.Duration) int {
	return int(float64(byteCount) * 8 / duration.Seconds())
}
