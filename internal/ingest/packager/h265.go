package packager

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// removeSubLayerLevels returns the H.265 SPS unit without the optional profiles and levels of its sub-layers (section 7.3.3),
// which mediacommon refuses. They do not affect decoding.
func removeSubLayerLevels(unit []byte) []byte {
	const flagsOffset, flagsSize, profileSize, levelSize = 15, 2, 11, 1
	payload := h264.EmulationPreventionRemove(unit)
	end := flagsOffset + flagsSize
	if len(payload) < end {
		return unit
	}
	for index := range int(payload[2] >> 1 & 7) {
		flags := int(payload[flagsOffset+index/4] >> (6 - index%4*2))
		end += flags>>1&1*profileSize + flags&1*levelSize
	}
	if end == flagsOffset+flagsSize || end > len(payload) {
		return unit
	}
	return addEmulationPrevention(slices.Concat(payload[:flagsOffset], make([]byte, flagsSize), payload[end:]))
}

func addEmulationPrevention(payload []byte) (unit []byte) {
	for _, value := range payload {
		if length := len(unit); value <= 3 && length >= 2 && unit[length-1]|unit[length-2] == 0 {
			unit = append(unit, 3)
		}
		unit = append(unit, value)
	}
	return unit
}
