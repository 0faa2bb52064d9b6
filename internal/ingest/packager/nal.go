package packager

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"golang.org/x/crypto/cryptobyte"
)

// maxUnitCount bounds the NAL units of one frame.
const maxUnitCount = 4096

// unitKind classifies a NAL unit of either codec. The first three values index parameterSets.
type unitKind int

const (
	unitVPS unitKind = iota
	unitSPS
	unitPPS
	unitKeyframeSlice
	unitSlice
	unitRecoveryPoint
	unitOther
)

// classifyUnit returns the kind of unit, which is not empty.
func classifyUnit(codec Codec, unit []byte) unitKind {
	if codec == CodecH265 {
		switch unitType := h265.NALUType(unit[0] >> 1 & 0x3f); {
		case unitType < h265.NALUType_BLA_W_LP:
			return unitSlice
		case unitType <= h265.NALUType_CRA_NUT:
			return unitKeyframeSlice
		case unitType >= h265.NALUType_VPS_NUT && unitType <= h265.NALUType_PPS_NUT:
			return unitKind(unitType - h265.NALUType_VPS_NUT)
		}
		return unitOther
	}
	switch h264.NALUType(unit[0] & 0x1f) {
	case h264.NALUTypeNonIDR:
		return unitSlice
	case h264.NALUTypeIDR:
		return unitKeyframeSlice
	case h264.NALUTypeSPS:
		return unitSPS
	case h264.NALUTypePPS:
		return unitPPS
	case h264.NALUTypeSEI:
		if hasImmediateRecoveryPoint(unit) {
			return unitRecoveryPoint
		}
	}
	return unitOther
}

// isSEI reports whether unit, which is not empty, holds SEI messages.
func isSEI(codec Codec, unit []byte) bool {
	if unitType := h265.NALUType(unit[0] >> 1 & 0x3f); codec == CodecH265 {
		return unitType == h265.NALUType_PREFIX_SEI_NUT || unitType == h265.NALUType_SUFFIX_SEI_NUT
	}
	return h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSEI
}

// listSEIMessages yields the type and the payload of each message of unit, which is not empty, if it is an SEI unit.
func listSEIMessages(codec Codec, unit []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		if !isSEI(codec, unit) {
			return
		}
		messages := cryptobyte.String(h264.EmulationPreventionRemove(unit))
		readNumber := func() (sum int) {
			for value := uint8(0xff); value == 0xff && messages.ReadUint8(&value); {
				sum += int(value)
			}
			return sum
		}
		for messages.Skip(1 + convertToBit(codec == CodecH265)); !messages.Empty(); {
			var payload []byte
			if messageType := readNumber(); !messages.ReadBytes(&payload, readNumber()) || !yield(messageType, payload) {
				return
			}
		}
	}
}

// hasImmediateRecoveryPoint reports whether the H.264 SEI unit marks the keyframe of an open GOP: a recovery point
// with recovery_frame_cnt 0 (section D.2.8). Intra refresh has a greater count.
func hasImmediateRecoveryPoint(unit []byte) bool {
	const recoveryPointType = 6
	for messageType, payload := range listSEIMessages(CodecH264, unit) {
		if messageType == recoveryPointType && len(payload) > 0 {
			return payload[0]&0x80 != 0
		}
	}
	return false
}

// splitUnits returns the NAL units of data that are not empty. Each has a length of lengthSize bytes before it, or
// a start code if lengthSize is 0.
func splitUnits(data []byte, lengthSize int) (units [][]byte, err error) {
	startCode := []byte{0, 0, 1}
	if lengthSize == 0 {
		_, data, _ = bytes.Cut(data, startCode)
	}
	for len(data) > 0 {
		var unit []byte
		if lengthSize == 0 {
			unit, data, _ = bytes.Cut(data, startCode)
			unit = bytes.TrimRight(unit, "\x00")
		} else {
			length := 0
			for _, value := range data[:min(lengthSize, len(data))] {
				length = length<<8 | int(value)
			}
			if length > len(data)-lengthSize {
				return nil, fmt.Errorf("a NAL unit of %d bytes exceeds the remaining %d bytes of its frame", length, len(data))
			}
			unit, data = data[lengthSize:lengthSize+length], data[lengthSize+length:]
		}
		if len(unit) > 0 {
			units = append(units, unit)
		}
		if len(units) > maxUnitCount {
			return nil, fmt.Errorf("a frame has more than %d NAL units", maxUnitCount)
		}
	}
	return units, nil
}

// parseDecoderConfig returns the NAL units of an avcC or hvcC payload, and the lengthSize for splitUnits (ISO 14496-15).
func parseDecoderConfig(codec Codec, config cryptobyte.String) (units [][]byte, lengthSize int, err error) {
	readUnits := func(count int) bool {
		for range count {
			var unit cryptobyte.String
			if !config.ReadUint16LengthPrefixed(&unit) || unit.Empty() || len(units) == maxUnitCount {
				return false
			}
			units = append(units, unit)
		}
		return true
	}
	errMalformed := errors.New("the decoder configuration record is malformed")
	var header []byte
	if codec == CodecH264 {
		var ppsCount uint8
		if !config.ReadBytes(&header, 6) || !readUnits(int(header[5]&0x1f)) || !config.ReadUint8(&ppsCount) || !readUnits(int(ppsCount)) {
			return nil, 0, errMalformed
		}
		return units, int(header[4]&3) + 1, nil
	}
	if !config.ReadBytes(&header, 23) {
		return nil, 0, errMalformed
	}
	for range header[22] {
		var count uint16
		if !config.Skip(1) || !config.ReadUint16(&count) || !readUnits(int(count)) {
			return nil, 0, errMalformed
		}
	}
	return units, int(header[21]&3) + 1, nil
}

// countDelimiters returns 1 if firstUnit is an access unit delimiter, which must stay first in its frame, and otherwise 0.
func countDelimiters(codec Codec, firstUnit []byte) int {
	if codec == CodecH264 && h264.NALUType(firstUnit[0]&0x1f) == h264.NALUTypeAccessUnitDelimiter ||
		codec == CodecH265 && h265.NALUType(firstUnit[0]>>1&0x3f) == h265.NALUType_AUD_NUT {
		return 1
	}
	return 0
}

// isIDR reports whether payload is a picture that resets the decoder. The keyframe of an open GOP is not.
func isIDR(codec codecs.Codec, payload []byte) bool {
	var units h264.AVCC
	_, isH265 := codec.(*codecs.H265)
	return units.Unmarshal(payload) == nil && slices.ContainsFunc(units, func(unit []byte) bool {
		if unitType := h265.NALUType(unit[0] >> 1 & 0x3f); isH265 {
			return unitType == h265.NALUType_IDR_W_RADL || unitType == h265.NALUType_IDR_N_LP
		}
		return h264.NALUType(unit[0]&0x1f) == h264.NALUTypeIDR
	})
}
