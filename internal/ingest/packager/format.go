package packager

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"reflect"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/segrelay/segrelay/internal/mediatime"
)

const (
	videoTimescale = 90000
	maxDimension   = 1<<16 - 1
)

// videoRanges holds the VIDEO-RANGE of each transfer characteristic that is not SDR (ITU-T H.273).
var videoRanges = map[uint8]string{16: "PQ", 18: "HLG"}

// format is an immutable decoder configuration, with the playlist attributes that follow from it.
type format struct {
	family Codec
	codec  codecs.Codec
	// codecName is an element of CODECS (RFC 6381).
	codecName string
	timescale int64

	width, height    int
	videoRange       string
	pixelAspectRatio aspectRatio

	channelCount int
	// frameTicks is the duration of each audio frame.
	frameTicks int64
	// silence is the payload of a silent audio frame.
	silence []byte
}

func (f *format) getFrameDuration() time.Duration {
	return mediatime.ConvertToDuration(f.frameTicks, f.timescale)
}

// canDescribe reports whether an initialization section of f, which may be nil, suits the samples of other. Only AAC has
// a configuration that its samples cannot carry.
func (f *format) canDescribe(other *format) bool {
	return f == other || f != nil && f.family == other.family && f.timescale == other.timescale && (f.family != CodecAAC || reflect.DeepEqual(f.codec, other.codec))
}

// hasSameLayout reports whether a player can change from other, which may be nil, to f without a discontinuity.
func (f *format) hasSameLayout(other *format) bool {
	return other.canDescribe(f) && f.width == other.width && f.height == other.height && f.channelCount == other.channelCount
}

// alignFrame returns the start and duration of the audio frame at dts in whole ticks.
func (f *format) alignFrame(dts time.Duration) (start, duration time.Duration) {
	ticks := mediatime.ConvertToTicks(dts, f.timescale)
	start = mediatime.ConvertToDuration(ticks, f.timescale)
	return start, mediatime.ConvertToDuration(ticks+f.frameTicks, f.timescale) - start
}

// buildSilence returns a silent sample at the media time dts.
func (f *format) buildSilence(dts time.Duration, now time.Time) sample {
	dts, duration := f.alignFrame(dts)
	return sample{format: f, dts: dts, pts: dts, duration: duration, isKeyframe: true, isGenerated: true, payload: f.silence, arrivedAt: now}
}

func parseVideoFormat(codec Codec, sets parameterSets) (*format, error) {
	parseFormat := parseH264Format
	if codec == CodecH265 {
		parseFormat = parseH265Format
	}
	parsed, err := parseFormat(sets)
	if err != nil {
		return nil, fmt.Errorf("parse the sequence parameter set: %w", err)
	}
	if min(parsed.width, parsed.height) < 1 || max(parsed.width, parsed.height) > maxDimension {
		return nil, fmt.Errorf("the sequence parameter set has the invalid resolution %dx%d", parsed.width, parsed.height)
	}
	parsed.family = codec
	return parsed, nil
}

func parseH264Format(sets parameterSets) (*format, error) {
	var sps h264.SPS
	if err := sps.Unmarshal(sets[unitSPS]); err != nil {
		return nil, err
	}
	parsed := &format{
		codec: &codecs.H264{SPS: sets[unitSPS], PPS: sets[unitPPS]}, codecName: fmt.Sprintf("avc1.%x", sets[unitSPS][1:4]),
		timescale: videoTimescale, width: sps.Width(), height: sps.Height(),
	}
	if sps.VUI != nil {
		parsed.videoRange = videoRanges[sps.VUI.TransferCharacteristics]
		parsed.pixelAspectRatio = decodeAspectRatio(sps.VUI.AspectRatioIdc, aspectRatio{sps.VUI.SarWidth, sps.VUI.SarHeight})
	}
	return parsed, nil
}

func parseH265Format(sets parameterSets) (*format, error) {
	var sps h265.SPS
	sets[unitSPS] = removeSubLayerLevels(sets[unitSPS])
	if err := sps.Unmarshal(sets[unitSPS]); err != nil {
		return nil, err
	}
	// ISO 14496-15, section E.3, derives the name from the 12 bytes of profile_tier_level.
	profile := h264.EmulationPreventionRemove(sets[unitSPS][2:])[1:13]
	name := fmt.Sprintf("hvc1.%s%d.%X.%c%d", []string{"", "A", "B", "C"}[profile[0]>>6], profile[0]&0x1f,
		bits.Reverse32(binary.BigEndian.Uint32(profile[1:])), "LH"[profile[0]>>5&1], profile[11])
	for _, constraints := range bytes.TrimRight(profile[5:11], "\x00") {
		name += fmt.Sprintf(".%X", constraints)
	}
	parsed := &format{
		codec: &codecs.H265{VPS: sets[unitVPS], SPS: sets[unitSPS], PPS: sets[unitPPS]}, codecName: name,
		timescale: videoTimescale, width: sps.Width(), height: sps.Height(),
	}
	if sps.VUI != nil {
		parsed.videoRange = videoRanges[sps.VUI.TransferCharacteristics]
		parsed.pixelAspectRatio = decodeAspectRatio(sps.VUI.AspectRatioIdc, aspectRatio{sps.VUI.SarWidth, sps.VUI.SarHeight})
	}
	return parsed, nil
}

func parseAACFormat(config []byte) (*format, error) {
	var parsed mpeg4audio.AudioSpecificConfig
	if err := parsed.Unmarshal(config); err != nil {
		return nil, fmt.Errorf("expected the configuration of AAC-LC or HE-AAC: %w", err)
	}
	if parsed.SampleRate < 7350 || parsed.SampleRate > 96000 {
		return nil, fmt.Errorf("the sample rate is %d, expected 7350 to 96000", parsed.SampleRate)
	}
	if parsed.ChannelConfig < 1 || parsed.ChannelConfig > 7 {
		return nil, fmt.Errorf("channel configuration %d is unsupported, expected mono, stereo, 3.0, 4.0, 5.0, 5.1 or 7.1; ffmpeg writes 0 for 5.1(side), so add -channel_layout 5.1", parsed.ChannelConfig)
	}
	readSyncExtensions(&parsed, config)
	result := &format{
		family: CodecAAC, silence: buildAACSilence(parsed.ChannelConfig),
		codec: &codecs.MPEG4Audio{Config: parsed}, codecName: fmt.Sprintf("mp4a.40.%d", max(parsed.Type, parsed.ExtensionType)),
		timescale: int64(parsed.SampleRate), channelCount: []int{1, 2, 3, 4, 5, 6, 8}[parsed.ChannelConfig-1], frameTicks: mpeg4audio.SamplesPerAccessUnit,
	}
	if parsed.FrameLengthFlag {
		result.frameTicks = 960
	}
	if parsed.ExtensionType == mpeg4audio.ObjectTypePS {
		result.channelCount = 2
	}
	return result, nil
}
