package packager

import (
	"encoding/binary"
	"slices"
)

// aspectRatio is the width and the height of a pixel. Either is 0 if it is unspecified.
type aspectRatio [2]uint16

// decodeAspectRatio applies table E-1 of H.264 and H.265.
func decodeAspectRatio(index uint8, extended aspectRatio) aspectRatio {
	return map[uint8]aspectRatio{
		2: {12, 11}, 3: {10, 11}, 4: {16, 11}, 5: {40, 33}, 6: {24, 11}, 7: {20, 11}, 8: {32, 11}, 9: {80, 33},
		10: {18, 11}, 11: {15, 11}, 12: {64, 33}, 13: {160, 99}, 14: {4, 3}, 15: {3, 2}, 16: {2, 1}, 255: extended,
	}[index]
}

// insertAspectRatio adds a pasp box, which mediacommon does not write, to the first sample entry of its initialization section.
func insertAspectRatio(section []byte, ratio aspectRatio) []byte {
	const headerSize, stsdFieldsSize, paspSize = 8, 8, 16
	if ratio[0] == ratio[1] || ratio[0] == 0 || ratio[1] == 0 {
		return section
	}
	offset := 0
	readSize := func() int { return int(binary.BigEndian.Uint32(section[offset:])) }
	enlargeBox := func() { binary.BigEndian.PutUint32(section[offset:], uint32(readSize()+paspSize)) }
	for _, boxType := range []string{"moov", "trak", "mdia", "minf", "stbl", "stsd"} {
		for string(section[offset+4:offset+headerSize]) != boxType {
			offset += readSize()
		}
		enlargeBox()
		offset += headerSize
	}
	offset += stsdFieldsSize
	entryEnd := offset + readSize()
	enlargeBox()
	box := append(binary.BigEndian.AppendUint32(nil, paspSize), "pasp"...)
	box = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(box, uint32(ratio[0])), uint32(ratio[1]))
	return slices.Insert(section, entryEnd, box...)
}
