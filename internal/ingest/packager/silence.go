package packager

import (
	"encoding/binary"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// Each function of this file writes an audio frame without spectral data, which decodes to silence.

// maxSilenceSize covers the fields of any silent frame, and is the size of one of E-AC-3.
const maxSilenceSize = 256

type bitWriter struct {
	data     [maxSilenceSize]byte
	position int
}

// writeField appends value as a field of bitCount bits.
func (w *bitWriter) writeField(value, bitCount int) {
	bits.WriteBitsUnsafe(w.data[:], &w.position, uint64(value), bitCount)
}

func (w *bitWriter) writeZeros(bitCount int) { w.position += bitCount }

func (w *bitWriter) getBytes() []byte { return w.data[:(w.position+7)/8] }

func convertToBit(flag bool) int {
	if flag {
		return 1
	}
	return 0
}

// buildAACSilence returns a raw_data_block for channelConfig, which is 1 to 7 (ISO 14496-3, section 4.4.2).
//
// Shaka Player searches multiplexed audio for captions as if it were NAL units, and fails if a frame is shorter than
// a header or declares a size that fits in the part. The gain and the fill element prevent that, and change no sample.
func buildAACSilence(channelConfig uint8) []byte {
	const single, pair, lowFrequency, fill, end = 0, 1, 3, 6, 7
	const singleGain, fillByteCount = 100, 2
	// An individual_channel_stream with max_sfb 0 has global_gain, ics_info and three flags.
	const gainBits, channelStreamBits = 8, 8 + 11 + 3
	layouts := [][]int{
		{single}, {pair}, {single, pair}, {single, pair, single}, {single, pair, pair}, {single, pair, pair, lowFrequency}, {single, pair, pair, pair, lowFrequency},
	}
	var writer bitWriter
	var instanceCounts [end]int
	for _, element := range layouts[channelConfig-1] {
		writer.writeField(element, 3)
		writer.writeField(instanceCounts[element], 4)
		instanceCounts[element]++
		writer.writeField(singleGain*convertToBit(element == single), gainBits)
		if writer.writeZeros(channelStreamBits - gainBits); element == pair {
			writer.writeZeros(1 + channelStreamBits) // common_window
		}
	}
	if channelConfig == 1 {
		writer.writeField(fill<<4|fillByteCount, 3+4)
		writer.writeZeros(8 * fillByteCount)
	}
	writer.writeField(end, 3)
	return writer.getBytes()
}

// dolbyWriter writes a sync frame with the channels of its model. SNR offsets of 0 allocate no bits to mantissas.
type dolbyWriter struct {
	bitWriter
	model syncFrame
	// channelCount excludes the lfeCount low-frequency channels.
	channelCount, lfeCount, programCount int
}

const (
	blockCount     = dolbyFrameTicks / blockTicks
	codingModeTwo  = 2
	neutralDialog  = 31
	rematrixedBits = 4
)

// buildDolbySilence returns a sync frame of family.
func buildDolbySilence(family Codec, model syncFrame) []byte {
	writer := dolbyWriter{model: model, lfeCount: convertToBit(model.LfeOn), programCount: countPrograms(model.Acmod)}
	writer.channelCount = model.channelCount - writer.lfeCount
	writer.writeField(0x0b77, 16)
	frame := make([]byte, maxSilenceSize)
	if family == CodecAC3 {
		frame = make([]byte, model.size)
		writer.writeAC3Frame()
	} else {
		writer.writeEAC3Frame()
	}
	// A decoder checks that the CRC is 0 at 5/8 of the frame and at its end. With the CRC of the fields directly after
	// them, in the unused auxiliary data, it stays 0 through the padding.
	fields, checksum := writer.getBytes(), uint16(0)
	for _, value := range fields[2:] {
		checksum ^= uint16(value) << 8
		for range 8 {
			checksum = checksum<<1 ^ checksum>>15*0x8005
		}
	}
	binary.BigEndian.PutUint16(frame[copy(frame, fields):], checksum)
	return frame
}

// writeAC3Frame follows section 4.3.
func (w *dolbyWriter) writeAC3Frame() {
	mode := w.model.Acmod
	w.writeZeros(16) // crc1
	w.writeField(int(w.model.Fscod<<6|w.model.Frmsizecod), 8)
	w.writeField(int(w.model.Bsid<<3|w.model.Bsmod), 8)
	w.writeField(int(mode), 3)
	w.writeZeros(2 * (convertToBit(mode&1 != 0 && mode != 1) + convertToBit(mode&4 != 0) + convertToBit(mode == codingModeTwo))) // cmixlev, surmixlev, dsurmod
	w.writeField(w.lfeCount, 1)
	for range w.programCount {
		w.writeField(neutralDialog<<3, 8) // dialnorm, compre, langcode, audprodie
	}
	w.writeZeros(5) // copyrightb to addbsie
	for block := range blockCount {
		isFirst := convertToBit(block == 0)
		w.writeZeros(2*w.channelCount + w.programCount) // blksw, dithflag, dynrnge
		w.writeField(isFirst, 1)                        // cplstre
		if w.writeZeros(isFirst); mode == codingModeTwo {
			w.writeField(isFirst, 1) // rematstr
			w.writeZeros(isFirst * rematrixedBits)
		}
		w.writeExponentStrategies(isFirst)
		for range w.lfeCount {
			w.writeField(isFirst, 1) // lfeexpstr
		}
		if block == 0 {
			w.writeExponents()
		}
		w.writeField(isFirst, 1) // baie
		w.writeZeros(isFirst * 11)
		w.writeField(isFirst, 1) // snroffste
		w.writeZeros(isFirst * (6 + 7*w.model.channelCount))
		w.writeZeros(2) // deltbaie, skiple
	}
}

// writeEAC3Frame follows section E.1.2.
func (w *dolbyWriter) writeEAC3Frame() {
	const sixBlocks, version = 3, 16
	mode := w.model.Acmod
	w.writeField(maxSilenceSize/2-1, 16) // strmtyp, substreamid, frmsiz
	w.writeField(int(w.model.Fscod<<6|sixBlocks<<4|mode<<1)|w.lfeCount, 8)
	w.writeField(version, 5)
	for range w.programCount {
		w.writeField(neutralDialog<<1, 6) // dialnorm, compre
	}
	w.writeZeros(3)                                   // mixmdate, infomdate, addbsie
	w.writeField(0b10_00_001_00000, 12)               // Of the flags of audfrm, only expstre and dithflage are set.
	w.writeZeros(blockCount * convertToBit(mode > 1)) // cplinu, cplstre
	for block := range blockCount {
		w.writeExponentStrategies(convertToBit(block == 0))
	}
	for range w.lfeCount {
		w.writeField(1<<(blockCount-1), blockCount) // lfeexpstr
	}
	w.writeZeros(5*w.channelCount + 6 + 4 + 1) // convexpstr, the SNR offsets, blkstrtinfoe
	for block := range blockCount {
		w.writeZeros(w.channelCount + w.programCount + 1) // dithflag, dynrnge, spxinu or spxstre
		if block > 0 {
			w.writeZeros(convertToBit(mode == codingModeTwo)) // rematstr
		} else {
			w.writeZeros(convertToBit(mode == codingModeTwo) * rematrixedBits)
			w.writeExponents()
		}
		w.writeZeros(1) // convsnroffste
	}
}

// writeExponentStrategies writes chexpstr: the coarsest strategy if isFirst is 1, and otherwise reuse.
func (w *dolbyWriter) writeExponentStrategies(isFirst int) {
	const strategyD45 = 3
	for range w.channelCount {
		w.writeField(isFirst*strategyD45, 2)
	}
}

// writeExponents writes the least bandwidth and a constant exponent for each channel.
func (w *dolbyWriter) writeExponents() {
	writeGroups := func(groupCount int) {
		const firstExponent, unchangedGroup = 15, 62
		w.writeField(firstExponent, 4)
		for range groupCount {
			w.writeField(unchangedGroup, 7)
		}
	}
	w.writeZeros(6 * w.channelCount) // chbwcod
	for range w.channelCount {
		writeGroups(6)
		w.writeZeros(2) // gainrng
	}
	for range w.lfeCount {
		writeGroups(2)
	}
}
