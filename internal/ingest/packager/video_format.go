package packager

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

const (
	videoTimescale = 90000
	maxDimension   = 1<<16 - 1
	// unspecifiedColor is the code point of ITU-T H.273 for unknown primaries, transfer characteristics or matrix coefficients.
	unspecifiedColor = 2
)

// videoRanges holds the VIDEO-RANGE of each transfer characteristic that is not SDR (ITU-T H.273).
var videoRanges = map[uint8]string{16: "PQ", 18: "HLG"}

// aspectRatio is the width and the height of a pixel. Either is 0 if it is unspecified.
type aspectRatio [2]uint16

// decodeAspectRatio applies table E-1 of H.264 and H.265.
func decodeAspectRatio(index uint8, extended aspectRatio) aspectRatio {
	return map[uint8]aspectRatio{
		2: {12, 11}, 3: {10, 11}, 4: {16, 11}, 5: {40, 33}, 6: {24, 11}, 7: {20, 11}, 8: {32, 11}, 9: {80, 33},
		10: {18, 11}, 11: {15, 11}, 12: {64, 33}, 13: {160, 99}, 14: {4, 3}, 15: {3, 2}, 16: {2, 1}, 255: extended,
	}[index]
}

func (r aspectRatio) isAnamorphic() bool { return r[0] != r[1] && r[0] != 0 && r[1] != 0 }

// colorInfo holds the code points of ITU-T H.273.
type colorInfo struct {
	primaries, transfer, matrix uint8
	isFullRange                 bool
}

var unspecifiedColorInfo = colorInfo{primaries: unspecifiedColor, transfer: unspecifiedColor, matrix: unspecifiedColor}

// hdrMetadata is what SEI messages add to the SPS. The zero value adds nothing.
type hdrMetadata struct {
	// preferredTransfer replaces the transfer characteristics of the SPS. Broadcasters signal HLG that way.
	preferredTransfer uint8
	// masteringDisplay and lightLevel are the payloads of the messages, and also of the mdcv and clli boxes.
	masteringDisplay, lightLevel string
}

// readUnits updates m from the SEI messages among units (annex D of H.264 and H.265).
func (m *hdrMetadata) readUnits(codec Codec, units [][]byte) {
	const masteringDisplayType, lightLevelType, alternativeTransferType = 137, 144, 147
	const masteringDisplaySize, lightLevelSize = 24, 4
	for _, unit := range units {
		for messageType, payload := range listSEIMessages(codec, unit) {
			switch {
			case messageType == masteringDisplayType && len(payload) >= masteringDisplaySize:
				m.masteringDisplay = string(payload[:masteringDisplaySize])
			case messageType == lightLevelType && len(payload) >= lightLevelSize:
				m.lightLevel = string(payload[:lightLevelSize])
			case messageType == alternativeTransferType && len(payload) > 0 && payload[0] != unspecifiedColor:
				m.preferredTransfer = payload[0]
			}
		}
	}
}

func parseVideoFormat(codec Codec, sets parameterSets, hdr hdrMetadata) (*format, error) {
	parsed := &format{family: codec, timescale: videoTimescale, color: unspecifiedColorInfo, hdr: hdr}
	readSets := parsed.readH264Sets
	if codec == CodecH265 {
		readSets = parsed.readH265Sets
	}
	if err := readSets(sets); err != nil {
		return nil, fmt.Errorf("parse the sequence parameter set: %w", err)
	}
	if min(parsed.width, parsed.height) < 1 || max(parsed.width, parsed.height) > maxDimension {
		return nil, fmt.Errorf("the sequence parameter set has the invalid resolution %dx%d", parsed.width, parsed.height)
	}
	parsed.color.transfer = cmp.Or(hdr.preferredTransfer, parsed.color.transfer)
	return parsed, nil
}

// prefixLength returns unit after its length of 16 bits.
func prefixLength(unit []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(unit))), unit...)
}

// readH264Sets follows ISO 14496-15, section 5.3.3.1.
func (f *format) readH264Sets(sets parameterSets) error {
	const baselineProfile, mainProfile, extendedProfile = 66, 77, 88
	var sps h264.SPS
	if err := sps.Unmarshal(sets[unitSPS]); err != nil {
		return err
	}
	profile := sets[unitSPS][1:4]
	f.codec, f.codecName = &codecs.H264{SPS: sets[unitSPS], PPS: sets[unitPPS]}, fmt.Sprintf("avc1.%x", profile)
	f.width, f.height = sps.Width(), sps.Height()
	if crop := sps.FrameCropping; crop != nil && (sps.ChromaFormatIdc == 0 || sps.SeparateColourPlaneFlag) {
		f.width = 16*(int(sps.PicWidthInMbsMinus1)+1) - int(crop.LeftOffset) - int(crop.RightOffset) // Width omits the cropping without chroma arrays.
	}
	if vui := sps.VUI; vui != nil {
		f.pixelAspectRatio = decodeAspectRatio(vui.AspectRatioIdc, aspectRatio{vui.SarWidth, vui.SarHeight})
		if f.color.isFullRange = vui.VideoFullRangeFlag; vui.ColourDescriptionPresentFlag {
			f.color = colorInfo{vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients, vui.VideoFullRangeFlag}
		}
	}
	record := slices.Concat([]byte{1}, profile, []byte{0xff, 0xe1}, prefixLength(sets[unitSPS]), []byte{1}, prefixLength(sets[unitPPS]))
	if !slices.Contains([]uint8{baselineProfile, mainProfile, extendedProfile}, sps.ProfileIdc) {
		record = append(record, 0xfc|byte(sps.ChromaFormatIdc), 0xf8|byte(sps.BitDepthLumaMinus8), 0xf8|byte(sps.BitDepthChromaMinus8), 0)
	}
	f.decoderConfig = buildBox("avcC", record)
	return nil
}

// readH265Sets follows ISO 14496-15, sections 8.3.3.1 and E.3.
func (f *format) readH265Sets(sets parameterSets) error {
	const completeArrayFlag, lengthSizeMinusOne = 0x80, 3
	var sps h265.SPS
	parsableSPS := removeSubLayerLevels(sets[unitSPS])
	if err := sps.Unmarshal(parsableSPS); err != nil {
		return err
	}
	profile := h264.EmulationPreventionRemove(parsableSPS[2:])[1:13] // The general part of profile_tier_level.
	f.codecName = fmt.Sprintf("hvc1.%s%d.%X.%c%d", []string{"", "A", "B", "C"}[profile[0]>>6], profile[0]&0x1f,
		bits.Reverse32(binary.BigEndian.Uint32(profile[1:])), "LH"[profile[0]>>5&1], profile[11])
	for _, constraints := range bytes.TrimRight(profile[5:11], "\x00") {
		f.codecName += fmt.Sprintf(".%X", constraints)
	}
	f.codec, f.width, f.height = &codecs.H265{VPS: sets[unitVPS], SPS: parsableSPS, PPS: sets[unitPPS]}, sps.Width(), sps.Height()
	if vui := sps.VUI; vui != nil {
		f.pixelAspectRatio = decodeAspectRatio(vui.AspectRatioIdc, aspectRatio{vui.SarWidth, vui.SarHeight})
		if f.color.isFullRange = vui.VideoFullRangeFlag; vui.ColourDescriptionPresentFlag {
			f.color = colorInfo{vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients, vui.VideoFullRangeFlag}
		}
	}
	record := slices.Concat([]byte{1}, profile, []byte{
		0xf0, 0, 0xfc, // The spatial segmentation and the parallelism are unspecified.
		0xfc | byte(sps.ChromaFormatIdc), 0xf8 | byte(sps.BitDepthLumaMinus8), 0xf8 | byte(sps.BitDepthChromaMinus8),
		0, 0, // So is the frame rate.
		(sps.MaxSubLayersMinus1+1)<<3 | byte(convertToBit(sps.TemporalIDNestingFlag))<<2 | lengthSizeMinusOne, byte(len(sets)),
	})
	for kind, unit := range sets {
		record = slices.Concat(record, []byte{completeArrayFlag | byte(int(h265.NALUType_VPS_NUT)+kind), 0, 1}, prefixLength(unit))
	}
	f.decoderConfig = buildBox("hvcC", record)
	return nil
}
