package packager

import (
	"bytes"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const captionGroup = "captions"

// captionChannels has bit N-1 of cea608 set for channel CCN, and bit N of cea708 for SERVICEN.
type captionChannels struct{ cea608, cea708 uint64 }

func (c *captionChannels) addChannels(other captionChannels) {
	c.cea608, c.cea708 = c.cea608|other.cea608, c.cea708|other.cea708
}

// findCaptionChannels returns the channels that unit, a NAL unit that is not empty, has data for (ATSC A/72, section 6.4).
func findCaptionChannels(codec Codec, unit []byte) (channels captionChannels) {
	// These are cc_valid and cc_type, the low bits of a triplet's first byte.
	const firstField, secondField, packetData, packetStart = 4, 5, 6, 7
	if !isSEI(codec, unit) {
		return channels
	}
	_, data, _ := bytes.Cut(h264.EmulationPreventionRemove(unit), []byte("GA94\x03"))
	if len(data) < 2 {
		return channels
	}
	var packet []byte
	for tripletCount, triplets := data[0]&0x1f, data[2:]; tripletCount > 0 && len(triplets) >= 3; tripletCount, triplets = tripletCount-1, triplets[3:] {
		switch kind := triplets[0] & 7; {
		case (kind == firstField || kind == secondField) && triplets[1]&0x70 == 0x10: // A control code names one of its field's two channels.
			channels.cea608 |= 1 << (2*(kind-firstField) + triplets[1]>>3&1)
		case kind == packetStart:
			channels.cea708 |= findCaptionServices(packet)
			packet = []byte{triplets[2]}
		case kind == packetData && packet != nil:
			packet = append(packet, triplets[1:3]...)
		}
	}
	channels.cea708 |= findCaptionServices(packet)
	return channels
}

// findCaptionServices returns the captionChannels.cea708 of the service blocks of one packet, which may be truncated.
func findCaptionServices(blocks []byte) (services uint64) {
	const extendedService = 7
	for len(blocks) > 0 && blocks[0]>>5 != 0 {
		number, blockSize := blocks[0]>>5, 1+int(blocks[0]&0x1f)
		if number == extendedService {
			if len(blocks) < 2 {
				break
			}
			number, blockSize = blocks[1]&0x3f, blockSize+1
		}
		services, blocks = services|1<<number, blocks[min(blockSize, len(blocks)):]
	}
	return services
}

// buildCaptionGroup declares the channels that variants have carried, and always CC1. A player reads the multivariant
// playlist once, and shows no captions of a channel that was undeclared then. See journal/design/players/part-hold-back.md.
// Captions do not name their language. By convention the first channel has audioLanguage, which may be "und".
func buildCaptionGroup(variants []*rendition, audioLanguage string) (entries []segment.MultivariantEntry) {
	channels := captionChannels{cea608: 1}
	for _, variant := range variants {
		channels.addChannels(variant.captions)
	}
	addEntries := func(prefix string, numbers uint64) {
		for number := 1; number < 64; number++ {
			if numbers>>number&1 != 0 {
				language := undeterminedLanguage
				if number == 1 {
					language = audioLanguage
				}
				attributes := fmt.Sprintf(`TYPE=CLOSED-CAPTIONS,GROUP-ID="%s",NAME="%s%d",LANGUAGE="%s",INSTREAM-ID="%[2]s%[3]d"`, captionGroup, prefix, number, language)
				entries = append(entries, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: attributes})
			}
		}
	}
	addEntries("CC", channels.cea608<<1)
	addEntries("SERVICE", channels.cea708)
	return entries
}
