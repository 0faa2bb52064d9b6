package hlspush

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"
)

// splitSegment returns the bodies of the parts of paired, and cuts the lost ones out of segmentBody.
// It returns nil if the bytes differ, or if a boundary between two lost parts is unknown.
func (a *Adapter) splitSegment(current *history, paired *entry, segmentBody []byte, now time.Time) (bodies [][]byte) {
	if paired.hasEncryptedParts {
		return nil
	}
	if paired.number == current.floor {
		bodies = slices.Clone(current.appended.bodies)
	}
	remainder, isValid := bytes.CutPrefix(segmentBody, slices.Concat(bodies...))
	for index := len(bodies); index < len(paired.parts) && isValid; index++ {
		if arrived := a.files.findPart(paired.parts[index], now); arrived != nil {
			lostBytes, following, isFound := bytes.Cut(remainder, arrived.data)
			lostBodies, isSplit := splitLostParts(lostBytes, index-len(bodies))
			bodies, remainder, isValid = append(append(bodies, lostBodies...), arrived.data), following, isFound && isSplit
		}
	}
	if lostBodies, isSplit := splitLostParts(remainder, len(paired.parts)-len(bodies)); isValid && isSplit {
		return append(bodies, lostBodies...)
	}
	return nil
}

// splitLostParts divides data into partCount parts. Several parts must be one fMP4 fragment each.
func splitLostParts(data []byte, partCount int) (bodies [][]byte, isSplit bool) {
	switch partCount {
	case 0:
		return nil, len(data) == 0
	case 1:
		return [][]byte{data}, len(data) > 0
	}
	const boxHeaderSize = 8
	for offset := 0; offset+boxHeaderSize <= len(data); {
		box := data[offset:]
		size := int(binary.BigEndian.Uint32(box))
		if size < boxHeaderSize || size > len(box) {
			return nil, false
		}
		if offset += size; string(box[4:boxHeaderSize]) == "mdat" {
			bodies, data, offset = append(bodies, data[:offset]), data[offset:], 0
		}
	}
	return bodies, len(bodies) == partCount && len(data) == 0
}
