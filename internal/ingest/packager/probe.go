package packager

import (
	"slices"
	"time"
)

// maxDamagedSegmentCount is the number of segments with a loss after which the shortest of them is measured.
const maxDamagedSegmentCount = 3

// segmentSearch finds the segment of a probe that is measured. One with a loss may span several keyframe intervals.
type segmentSearch struct {
	// startIndex and endIndex are those of the keyframes around the best segment. endIndex is 0 until one is complete.
	startIndex, endIndex int
	// openIndex is the start of the incomplete segment, and hasLoss is true if that lacks a frame.
	openIndex    int
	hasLoss      bool
	segmentCount int
	isFinished   bool
}

// closeSegment ends the incomplete segment at the last sample of probe.
func (s *segmentSearch) closeSegment(probe []sample) {
	lastIndex := len(probe) - 1
	if s.endIndex == 0 || !s.hasLoss || probe[lastIndex].pts-probe[s.openIndex].pts < probe[s.endIndex].pts-probe[s.startIndex].pts {
		s.startIndex, s.endIndex = s.openIndex, lastIndex
	}
	s.segmentCount++
	s.isFinished, s.openIndex, s.hasLoss = !s.hasLoss || s.segmentCount == maxDamagedSegmentCount, lastIndex, false
}

// markProbeLoss records that t lacks a frame after the last sample of its probe.
func (t *track) markProbeLoss() { t.search.hasLoss = t.isVideo() && len(t.probe) > 0 }

// measurement describes the first intact segment of a track.
type measurement struct {
	segmentDuration, frameDuration, keyframeInterval time.Duration
	// bitrate counts the payloads only.
	bitrate int
}

// isMeasured reports whether the probe holds a whole segment.
func (t *track) isMeasured() bool { return t.search.isFinished }

// appendToProbe requires that the first sample of a probe is a keyframe.
func (t *track) appendToProbe(next sample) {
	if len(t.probe) == 1 && !t.isVideo() && next.dts == t.probe[0].dts {
		t.takeProbe() // GStreamer clamps the timestamp of the priming frame, which would delay all later audio.
	}
	if count := len(t.probe); count > 0 {
		next.dts = max(next.dts, t.probe[count-1].dts) // Sorting by DTS must keep the decoding order.
	}
	t.probe, t.minCompositionOffset = append(t.probe, next), min(t.minCompositionOffset, next.pts-next.dts)
	t.probeBytes += len(next.payload) + sampleOverhead
	if !t.isMeasured() && next.isKeyframe && next.pts-t.probe[t.search.openIndex].pts >= minSegmentDuration {
		t.search.closeSegment(t.probe)
	}
}

func (t *track) takeProbe() (taken []sample) {
	taken, t.probe, t.probeBytes, t.search = t.probe, nil, 0, segmentSearch{}
	return taken
}

// measureProbe requires isMeasured.
func (t *track) measureProbe() measurement {
	samples := t.probe[t.search.startIndex : t.search.endIndex+1]
	var steps []time.Duration
	byteCount := 0
	for index, current := range samples[:len(samples)-1] {
		steps = append(steps, max(samples[index+1].dts-current.dts, minFrameDuration))
		byteCount += len(current.payload)
	}
	// The mean removes the rounding of timestamps. Steps far from the median are dropped frames.
	median := slices.Sorted(slices.Values(steps))[len(steps)/2]
	steps = slices.DeleteFunc(steps, func(step time.Duration) bool { return (step - median).Abs() > median/2 })
	var sum time.Duration
	for _, step := range steps {
		sum += step
	}
	duration := samples[len(samples)-1].pts - samples[0].pts
	second := samples[1+slices.IndexFunc(samples[1:], func(candidate sample) bool { return candidate.isKeyframe })]
	return measurement{duration, sum / time.Duration(len(steps)), second.pts - samples[0].pts, computeBitrate(byteCount, duration)}
}
