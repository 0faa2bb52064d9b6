package packager

import (
	"fmt"
	"time"
)

const (
	// minFrameDuration separates video frames whose DTS does not increase.
	minFrameDuration = time.Millisecond
	// maxAudioDrift is how far audio timestamps may deviate from the sample count before they are followed.
	maxAudioDrift = 40 * time.Millisecond
	// A longer interval between keyframes than longKeyframeInterval is reported, and than maxKeyframeInterval refused.
	longKeyframeInterval = 4500 * time.Millisecond
	maxKeyframeInterval  = 20 * time.Second
)

// track is one elementary stream of a Source. It probes until it joins the renditions.
type track struct {
	Track
	parser frameParser
	// isRemoved is true if the connection's list of tracks lacks it.
	isRemoved bool
	// shift converts the encoder's timestamps to source time.
	shift time.Duration
	// newestDTS is the source time of the last frame, and keyframeAge the time since the keyframe before it, without
	// pauses. Both are valid if hasFrame.
	newestDTS, keyframeAge time.Duration
	hasFrame               bool
	// newestAt is the arrival time of the last frame.
	newestAt time.Time
	clock    arrivalClock
	// probe holds the samples from the first keyframe until the track joins.
	probe      []sample
	probeBytes int
	search     segmentSearch
	// minCompositionOffset is the least PTS minus DTS in a probe, or 0. ffmpeg delays video that has negative offsets.
	minCompositionOffset time.Duration

	// The remaining fields are set when the track joins.
	isJoined      bool
	renditionName string
	// frameDuration, bitrate and reorderDelay, the PTS minus the DTS of a keyframe, are those of the probe.
	frameDuration, reorderDelay time.Duration
	bitrate                     int
	// format is that of the last published sample.
	format *format
	// nextDTS is the media time at which the next audio sample starts, or the least for the next video sample.
	nextDTS time.Duration
	// overlapAllowance is the duration of audio that may still overlap its predecessor before it is dropped.
	overlapAllowance time.Duration
	// recentSamples holds the newest samples of multiplexed audio, in media time.
	recentSamples []sample
	pause         pause
	jump          jump
}

func (t *track) isVideo() bool { return t.Codec.IsVideo() }

func (t *track) String() string { return fmt.Sprintf("%s track %d", t.Codec, t.ID) }

func (t *track) lacksKeyframes() bool { return t.hasFrame && t.keyframeAge > maxKeyframeInterval }

func (t *track) observeSample(next sample) {
	if !t.hasFrame {
		t.hasFrame, t.newestDTS, t.keyframeAge, t.clock = true, next.dts, 0, arrivalClock{}
	}
	t.clock.observeSample(next)
	if step := next.dts - t.newestDTS; next.isKeyframe {
		t.keyframeAge = 0
	} else if step > 0 && step <= maxForwardStep {
		t.keyframeAge += step
	}
	t.newestDTS, t.newestAt = max(t.newestDTS, next.dts), next.arrivedAt
}

// convertToMediaTime adds offset to the timestamps of next and makes them increase. Audio becomes contiguous, since
// RTMP rounds timestamps to milliseconds. isKept is false for audio that keeps overlapping its predecessor.
func (t *track) convertToMediaTime(next sample, offset time.Duration) (converted sample, isKept bool) {
	switch next = next.addOffset(offset); {
	case t.isVideo():
		next.dts += t.minCompositionOffset
		if next.dts < t.nextDTS {
			next.dts, next.pts = t.nextDTS, max(next.pts, t.nextDTS)
		}
		t.nextDTS = next.dts + minFrameDuration
	default:
		// Frames that share the timestamp of their capture buffer overlap too, but only until the next buffer.
		if overlap := t.nextDTS - next.dts; overlap <= max(maxAudioDrift, next.duration) {
			t.overlapAllowance = 2 * maxBackwardStep
		} else if t.overlapAllowance -= next.duration; t.overlapAllowance < 0 || overlap > maxBackwardStep {
			return next, false
		}
		if next.dts <= t.nextDTS+maxAudioDrift {
			next.dts = t.nextDTS
		}
		next.dts, next.duration = next.format.alignFrame(next.dts)
		next.pts, t.nextDTS = next.dts, next.getEnd()
	}
	t.format = next.format
	return next, true
}

// alignProbe shifts the probe so that it ends at the source time end, if it is far from the interval from start to end.
// Timestamps that unrelated would make the other tracks wait for ever, or this one.
func (t *track) alignProbe(start, end time.Duration) {
	if t.newestDTS >= start-maxTrackLag && t.probe[0].dts <= end+maxTrackLag {
		return
	}
	offset := end - t.newestDTS
	for index, current := range t.probe {
		t.probe[index] = current.addOffset(offset)
	}
	t.shift, t.newestDTS, t.clock = t.shift+offset, end, arrivalClock{}
}

// prepareJoin derives the fields of a joined track from the probe. Audio need not be measured.
func (t *track) prepareJoin(partDuration time.Duration) {
	first := t.probe[0]
	t.format, t.nextDTS, t.pause = first.format, 0, pause{}
	t.frameDuration, t.bitrate, t.reorderDelay = first.duration, t.Bitrate, first.pts-first.dts-t.minCompositionOffset
	if t.isMeasured() {
		t.frameDuration, t.bitrate = t.measureProbe().frameDuration, t.estimateBitrate(partDuration)
	}
}
