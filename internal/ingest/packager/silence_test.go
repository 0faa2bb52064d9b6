package packager

import (
	"encoding/binary"
	"testing"
)

// Shaka Player's caption parser reads the first audio frame of a multiplexed part as a NAL unit. It fails if the frame
// ends within the header or has the type of an SEI, and returns cleanly if the size exceeds the part.
func TestAACSilenceEndsShakaPlayersCaptionParser(t *testing.T) {
	const minLength, minSize = 6, 1 << 20
	for channelConfig := uint8(1); channelConfig <= 7; channelConfig++ {
		frame := buildAACSilence(channelConfig)
		if len(frame) < minLength || binary.BigEndian.Uint32(frame) < minSize || frame[4]&0x1f != 0 || frame[4]>>1&0x3f >= 32 {
			t.Errorf("channelConfig %d: expected at least %d bytes that declare a NAL unit of at least %d bytes and no SEI, got %x", channelConfig, minLength, minSize, frame)
		}
	}
}
