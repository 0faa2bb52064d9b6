package packager

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// ObserveGrant must precede each Seal of the sequencer. It adopts the audio layouts of the broadcast that a new epoch
// continues. If the connections were packaged with another one, it discards their queued media and starts a new run.
func (p *Packager) ObserveGrant(grant sequencer.Grant, now time.Time) {
	if grant.Epoch == p.epoch {
		return
	}
	p.epoch = grant.Epoch
	for _, current := range p.sources {
		current.recordAudioLayout()
	}
	inherited := readAudioLayouts(grant.Heads)
	for index, layout := range inherited {
		if !layout.isMultiplexed && slices.ContainsFunc(p.sources, (*Source).isAudioOnly) {
			inherited[index].format = nil // Silence would displace that connection as the default.
		}
	}
	if slices.ContainsFunc(inherited, p.conflictsWithLayout) {
		for _, current := range p.sources {
			current.deactivate(now)
		}
		p.output.DiscardQueuedMedia("the encoder has other audio tracks than the broadcast, whose variants must keep theirs")
		p.audioLayouts = nil
	}
	for _, layout := range inherited {
		if !slices.ContainsFunc(p.audioLayouts, layout.hasSameVariant) {
			p.audioLayouts = appendBounded(p.audioLayouts, layout, MaxTrackCount)
		}
	}
}

func (p *Packager) conflictsWithLayout(inherited audioLayout) bool {
	return slices.ContainsFunc(p.audioLayouts, func(own audioLayout) bool {
		return own.hasSameVariant(inherited) && (own.isMultiplexed != inherited.isMultiplexed || own.format == nil && inherited.format != nil)
	})
}

// readAudioLayouts returns the layout of each variant of heads that has not ended, is in its ladder, and is fMP4.
func readAudioLayouts(heads map[string]segment.Record) (layouts []audioLayout) {
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		head := heads[name]
		hasVideo, audio := readTracks(&head)
		if !hasVideo || !head.Multivariant.HasRendition(name) {
			continue
		}
		layout := audioLayout{variantName: name, isMultiplexed: audio != nil, format: audio}
		// The variant's connection gets no silence for a separate rendition that another connection has supplied.
		audioName := strings.TrimPrefix(name+"-audio", defaultVariantName+"-")
		if separate := heads[audioName]; audio == nil && head.Multivariant.HasRendition(audioName) && separate.Init != nil && separate.Init.Path == formatAudioPath(name) {
			_, layout.format = readTracks(&separate)
		}
		layouts = append(layouts, layout)
	}
	return layouts
}

// formatAudioPath returns the Resource.Path of the separate audio renditions that the connection of variantName supplies.
func formatAudioPath(variantName string) string { return "/connection/" + variantName + "/audio" }

// readTracks describes the initialization section of head. audio is nil without a track that the packager can fill with silence.
func readTracks(head *segment.Record) (hasVideo bool, audio *format) {
	var section fmp4.Init
	if head.Kind == segment.KindEnd || head.Init == nil || section.Unmarshal(bytes.NewReader(head.Init.Data)) != nil {
		return false, nil
	}
	for _, described := range section.Tracks {
		hasVideo, audio = hasVideo || described.Codec.IsVideo(), cmp.Or(audio, convertAudioCodec(described.Codec))
	}
	return hasVideo, audio
}

// convertAudioCodec returns the format of codec, or nil if it is no supported audio.
func convertAudioCodec(codec codecs.Codec) (converted *format) {
	// A frame of AC-3 has maxSilenceSize bytes at minBitRateCode.
	const minBitRateCode, maxBitRateCode, eac3Version = 4, 18, 16
	convertDolby := func(family Codec, sampleRate int, bitRateCode uint8, information ac3.BSI) *format {
		rateCode := slices.Index([]int{48000, 44100, 32000}, sampleRate)
		if rateCode < 0 || bitRateCode > maxBitRateCode {
			return nil
		}
		model := syncFrame{SyncInfo: ac3.SyncInfo{Fscod: uint8(rateCode), Frmsizecod: max(bitRateCode, minBitRateCode) << 1}, BSI: information, channelCount: information.ChannelCount()}
		model.size = model.FrameSize()
		parsed, _ := parseDolbyFormat(buildDolbySilence(family, model), nil)
		return parsed
	}
	switch described := codec.(type) {
	case *codecs.MPEG4Audio:
		if config, err := described.Config.Marshal(); err == nil {
			converted, _ = parseAACFormat(config)
		}
	case *codecs.AC3:
		converted = convertDolby(CodecAC3, described.SampleRate, described.BitRateCode, ac3.BSI{Bsid: described.Bsid, Bsmod: described.Bsmod, Acmod: described.Acmod, LfeOn: described.LfeOn})
	case *codecs.EAC3:
		converted = convertDolby(CodecEAC3, described.SampleRate, 0, ac3.BSI{Bsid: eac3Version, Acmod: described.Acmod, LfeOn: described.LfeOn})
	}
	return converted
}
