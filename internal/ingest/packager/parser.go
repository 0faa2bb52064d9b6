package packager

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// sampleOverhead is what a sample counts against a size limit in addition to its payload, so that tiny ones are bounded too.
const sampleOverhead = 128

// sample is a frame in the form that MP4 stores.
type sample struct {
	// format is nil for a video frame that cannot be decoded, because its keyframe or parameter sets are missing.
	format             *format
	dts, pts, duration time.Duration
	// isKeyframe is true for all audio.
	isKeyframe bool
	payload    []byte
	arrivedAt  time.Time
}

func (s sample) getEnd() time.Duration { return s.dts + s.duration }

// frameParser converts the frames of one track to samples, and follows their decoder configuration.
type frameParser struct {
	format *format
	// config is the last Track.Config. configUnits and lengthSize are parsed from it.
	config      []byte
	configUnits [][]byte
	lengthSize  int
	// sets holds the newest parameter sets, and hasNewSets is true until format reflects them.
	sets       parameterSets
	hasNewSets bool
	// hasKeyframe is true if nothing was lost since the last keyframe.
	hasKeyframe bool
	// captions holds the channels of closed captions that any frame has carried.
	captions captionChannels
}

// parseFrame returns a sample without a payload if frame has no picture or sound.
func (p *frameParser) parseFrame(frame Frame, now time.Time) (parsed sample, err error) {
	parsed = sample{dts: frame.DTS, pts: frame.PTS, duration: max(frame.Duration, 0), arrivedAt: now}
	if frame.Codec != CodecAAC {
		err = p.parseVideo(frame, &parsed)
		return parsed, err
	}
	if len(frame.Data) > maxAudioFrameSize {
		return parsed, fmt.Errorf("a frame of %d bytes exceeds the limit of %d", len(frame.Data), maxAudioFrameSize)
	}
	if p.format == nil {
		if p.format, err = parseAudioFormat(frame.Config); err != nil {
			return parsed, err
		}
	}
	parsed.format, parsed.payload, parsed.isKeyframe = p.format, bytes.Clone(frame.Data), true
	parsed.pts, parsed.duration = frame.DTS, ConvertToDuration(p.format.frameTicks, p.format.timescale)
	return parsed, nil
}

func (p *frameParser) parseVideo(frame Frame, parsed *sample) (err error) {
	if !bytes.Equal(frame.Config, p.config) {
		if p.configUnits, p.lengthSize, err = parseDecoderConfig(frame.Codec, frame.Config); err != nil {
			return err
		}
		p.config = frame.Config
		p.configUnits = slices.DeleteFunc(p.configUnits, func(unit []byte) bool { return classifyUnit(frame.Codec, unit) > unitPPS })
		p.scanUnits(frame.Codec, p.configUnits)
	}
	units, err := splitUnits(frame.Data, p.lengthSize)
	if err != nil {
		return err
	}
	hasKind := p.scanUnits(frame.Codec, units)
	if hasKind[unitSPS] && hasKind[unitPPS] {
		p.configUnits = nil
	}
	p.hasKeyframe = p.hasKeyframe && !frame.FollowsLoss
	if !hasKind[unitKeyframeSlice] && !hasKind[unitSlice] {
		return nil
	}
	hasSets := p.sets[unitSPS] != nil && p.sets[unitPPS] != nil && (frame.Codec == CodecH264 || p.sets[unitVPS] != nil)
	if hasSets && (hasKind[unitKeyframeSlice] || hasKind[unitRecoveryPoint]) {
		if p.hasNewSets {
			if p.format, err = parseVideoFormat(frame.Codec, p.sets); err != nil {
				return err
			}
		}
		parsed.isKeyframe, p.hasKeyframe, p.hasNewSets = true, true, false
		// The initialization section holds one set of each kind and changes only between segments, so keyframes carry all sets.
		units = slices.Insert(units, countDelimiters(frame.Codec, units[0]), p.configUnits...)
	}
	if p.hasKeyframe {
		parsed.format = p.format
	}
	parsed.payload = make([]byte, 0, len(frame.Data)+len(p.config)+4*len(units))
	for _, unit := range units {
		parsed.payload = append(binary.BigEndian.AppendUint32(parsed.payload, uint32(len(unit))), unit...)
	}
	return nil
}

// scanUnits stores the first parameter set of each kind in units, and returns which kinds occur.
func (p *frameParser) scanUnits(codec Codec, units [][]byte) (hasKind [unitOther + 1]bool) {
	for _, unit := range units {
		kind := classifyUnit(codec, unit)
		if kind <= unitPPS && !hasKind[kind] && !bytes.Equal(unit, p.sets[kind]) {
			p.sets[kind], p.hasNewSets = bytes.Clone(unit), true
		}
		hasKind[kind] = true
		p.captions.addChannels(findCaptionChannels(codec, unit))
	}
	return hasKind
}
