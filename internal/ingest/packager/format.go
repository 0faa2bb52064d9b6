package packager

import (
	"fmt"
	"reflect"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/segrelay/segrelay/internal/mediatime"
)

// format is an immutable decoder configuration, with the playlist attributes that follow from it.
type format struct {
	family Codec
	codec  codecs.Codec
	// codecName is an element of CODECS (RFC 6381).
	codecName string
	timescale int64

	width, height    int
	pixelAspectRatio aspectRatio
	// decoderConfig is the avcC or hvcC box.
	decoderConfig []byte
	color         colorInfo
	hdr           hdrMetadata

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
