package packager

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

// minAACConfigSize is the size of an AudioSpecificConfig of AAC-LC with a standard sample rate.
const minAACConfigSize = 2

// readSyncExtensions adds to parsed the backward-compatible signalling of SBR and PS at the end of config (ISO 14496-3,
// section 1.6.2.1). The initialization section then has the equivalent hierarchical form.
func readSyncExtensions(parsed *mpeg4audio.AudioSpecificConfig, config []byte) {
	const sbrSyncWord, psSyncWord = 0x2b7, 0x548
	position := 8 * minAACConfigSize
	readBits := func(count int) uint64 {
		value, _ := bits.ReadBits(config, &position, count) // An absent field is 0.
		return value
	}
	if parsed.ExtensionType != 0 || readBits(11) != sbrSyncWord || readBits(5) != uint64(mpeg4audio.ObjectTypeSBR) || readBits(1) == 0 {
		return
	}
	parsed.ExtensionType, parsed.ExtensionSampleRate = mpeg4audio.ObjectTypeSBR, 2*parsed.SampleRate
	if coreRateIndex := config[0]&7<<1 | config[1]>>7; readBits(4) == uint64(coreRateIndex) {
		parsed.ExtensionSampleRate = parsed.SampleRate
	}
	if readBits(11) == psSyncWord && readBits(1) == 1 {
		parsed.ExtensionType = mpeg4audio.ObjectTypePS
	}
}

// avoidSEIHeader edits the first of samples, the AAC of a fragment of videoCodec. Shaka Player's caption
// parser reads their first bytes as a NAL unit. It skips the track at the impossible length, but ends playback if the header
// is that of an SEI unit or is incomplete. Such a frame gets a leading data_stream_element, which decoders ignore.
func avoidSEIHeader(videoCodec Codec, samples []*fmp4.Sample) {
	const lengthSize, prefixSize = 4, 6
	var prefix []byte
	for _, next := range samples {
		prefix = append(prefix, next.Payload[:min(len(next.Payload), prefixSize-len(prefix))]...)
	}
	if len(prefix) < prefixSize || isSEI(videoCodec, prefix[lengthSize:]) {
		samples[0].Payload = slices.Concat([]byte{0x80, 3, 0, 0, 0}, samples[0].Payload)
	}
}
