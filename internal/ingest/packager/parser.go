package packager

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const (
	// sampleOverhead is what a sample counts against a size limit in addition to its payload, so that tiny ones are bounded too.
	sampleOverhead = 128
	// maxAudioFrameSize admits E-AC-3 at its highest bitrate.
	maxAudioFrameSize = 24 << 10
	// maxPrefixUnitCount bounds the NAL units that wait for their picture. Each has at most maxParameterSetSize bytes.
	maxPrefixUnitCount = 64
)

// sample is a frame in the form that MP4 stores.
type sample struct {
	// format is nil for a video frame that cannot be decoded, because its keyframe or parameter sets are missing.
	format             *format
	dts, pts, duration time.Duration
	// isKeyframe is true for all audio. isGenerated is true for silence and for a repeated keyframe.
	isKeyframe, isGenerated bool
	payload                 []byte
	arrivedAt               time.Time
}

func (s sample) getEnd() time.Duration { return s.dts + s.duration }

func (s sample) addOffset(offset time.Duration) sample {
	s.dts, s.pts = s.dts+offset, s.pts+offset
	return s
}

// frameParser converts the frames of one track to samples, and follows their codec and decoder configuration.
type frameParser struct {
	codec  Codec
	format *format
	// config is the last valid Track.Config, and lengthSize is parsed from it.
	config     []byte
	lengthSize int
	// malformedConfig has been reported, and config stays in use instead.
	malformedConfig []byte
	sets            parameterSetTable
	// prefixUnits holds the parameter sets and SEI messages that arrived without a picture since the last one.
	prefixUnits [][]byte
	// hdr holds what the decoder configuration and the keyframes have signalled since the SPS became hdrSPS.
	// Some encoders send it only once.
	hdr    hdrMetadata
	hdrSPS []byte
	// hasKeyframe is true if nothing was lost since the last keyframe.
	hasKeyframe bool
	// captions holds the channels of closed captions that any frame has carried.
	captions captionChannels
}

// parseFrame returns a sample without a payload if frame has no picture or sound. After an error, video resumes at a keyframe.
func (p *frameParser) parseFrame(frame Frame, now time.Time) (parsed sample, err error) {
	if frame.Codec != p.codec {
		*p = frameParser{codec: frame.Codec, captions: p.captions}
	}
	if p.config != nil && p.malformedConfig != nil && bytes.Equal(frame.Config, p.malformedConfig) {
		frame.Config = p.config
	}
	parsed = sample{dts: frame.DTS, pts: frame.PTS, duration: max(frame.Duration, 0), arrivedAt: now}
	switch offset := frame.PTS - frame.DTS; {
	case !frame.Codec.IsVideo():
		err = p.parseAudio(frame, &parsed)
	case offset.Abs() > maxKeyframeInterval:
		err = fmt.Errorf("PTS and DTS differ by %s, expected at most %s", offset, maxKeyframeInterval)
	default:
		err = p.parseVideo(frame, &parsed)
	}
	p.hasKeyframe = p.hasKeyframe && err == nil
	return parsed, err
}

func (p *frameParser) parseAudio(frame Frame, parsed *sample) (err error) {
	current := p.format
	switch {
	case len(frame.Data) == 0:
		return nil
	case len(frame.Data) > maxAudioFrameSize:
		err = fmt.Errorf("a frame of %d bytes exceeds the limit of %d", len(frame.Data), maxAudioFrameSize)
	case frame.Codec != CodecAAC:
		current, err = parseDolbyFormat(frame.Data, current)
	case current == nil || !bytes.Equal(frame.Config, p.config):
		if current, err = parseAACFormat(frame.Config); len(frame.Config) < minAACConfigSize {
			p.malformedConfig = append([]byte{}, frame.Config...)
		}
	}
	if err != nil {
		return err
	}
	p.format, p.config = current, frame.Config
	parsed.format, parsed.payload, parsed.isKeyframe = current, bytes.Clone(frame.Data), true
	parsed.pts, parsed.duration = frame.DTS, current.getFrameDuration()
	return nil
}

func (p *frameParser) parseVideo(frame Frame, parsed *sample) error {
	if !bytes.Equal(frame.Config, p.config) {
		units, lengthSize, err := parseDecoderConfig(frame.Codec, frame.Config)
		if err == nil {
			err = p.sets.addUnits(frame.Codec, units)
		}
		if err != nil {
			p.malformedConfig = append([]byte{}, frame.Config...)
			return err
		}
		p.config, p.lengthSize = frame.Config, lengthSize
		p.updateHDRMetadata(units)
		p.addPrefixUnits(slices.DeleteFunc(units, p.isSEI))
	}
	units, err := splitUnits(frame.Data, p.lengthSize)
	if err == nil {
		err = p.sets.addUnits(frame.Codec, units)
	}
	if err != nil {
		return err
	}
	var hasKind [unitOther + 1]bool
	for _, unit := range slices.Concat(p.prefixUnits, units) {
		hasKind[classifyUnit(frame.Codec, unit)] = true
		p.captions.addChannels(findCaptionChannels(frame.Codec, unit))
	}
	p.hasKeyframe = p.hasKeyframe && !frame.FollowsLoss
	if !hasKind[unitKeyframeSlice] && !hasKind[unitSlice] {
		p.addPrefixUnits(units)
		return nil
	}
	delimiterCount := countDelimiters(frame.Codec, units[0])
	units, p.prefixUnits = slices.Insert(units, delimiterCount, p.prefixUnits...), nil
	if p.sets.isComplete(frame.Codec) && (hasKind[unitKeyframeSlice] || hasKind[unitRecoveryPoint]) {
		if p.updateHDRMetadata(units); p.sets.hasChanged || p.format == nil || p.hdr != p.format.hdr {
			if p.format, err = parseVideoFormat(frame.Codec, p.sets.newest, p.hdr); err != nil {
				return err
			}
		}
		parsed.isKeyframe, p.hasKeyframe, p.sets.hasChanged = true, true, false
		// The initialization section holds one set of each kind and changes only between segments, so keyframes carry all sets.
		units = slices.Insert(slices.DeleteFunc(units, p.isParameterSet), delimiterCount, p.sets.listUnits()...)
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

// updateHDRMetadata reads units, whose parameter sets p.sets already holds.
func (p *frameParser) updateHDRMetadata(units [][]byte) {
	if sps := p.sets.newest[unitSPS]; !bytes.Equal(sps, p.hdrSPS) {
		p.hdr, p.hdrSPS = hdrMetadata{}, sps
	}
	p.hdr.readUnits(p.codec, units)
}

func (p *frameParser) isParameterSet(unit []byte) bool { return classifyUnit(p.codec, unit) <= unitPPS }
func (p *frameParser) isSEI(unit []byte) bool          { return isSEI(p.codec, unit) }

// addPrefixUnits keeps those of units that belong to the next picture.
func (p *frameParser) addPrefixUnits(units [][]byte) {
	for _, unit := range units {
		if (p.isParameterSet(unit) || p.isSEI(unit)) && len(unit) <= maxParameterSetSize {
			p.prefixUnits = appendBounded(p.prefixUnits, bytes.Clone(unit), maxPrefixUnitCount)
		}
	}
}
