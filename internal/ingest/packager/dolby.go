package packager

import (
	"errors"
	"fmt"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/eac3"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/segrelay/segrelay/internal/mediatime"
)

// Constants of AC-3 and E-AC-3 (ETSI TS 102 366).
const (
	// syncHeaderSize covers every field that parseSyncFrame reads.
	syncHeaderSize = 12
	maxAC3Version  = 8
	blockTicks     = 256
	// dolbyFrameTicks is the duration of an MP4 sample, which may consist of several sync frames.
	dolbyFrameTicks     = 6 * blockTicks
	streamTypeDependent = 1
)

// syncFrame is the header of one sync frame.
type syncFrame struct {
	size, sampleRate, channelCount int
	// ticks is 0 unless the frame belongs to the first independent substream.
	ticks       int
	isDependent bool
	// channelMap is the chanmap of a dependent substream, or 0.
	channelMap uint64
	ac3.SyncInfo
	ac3.BSI
}

// parseSyncFrame requires syncHeaderSize bytes.
func parseSyncFrame(data []byte) (frame syncFrame, err error) {
	if data[5]>>3 <= maxAC3Version {
		if err := errors.Join(frame.SyncInfo.Unmarshal(data), frame.BSI.Unmarshal(data[5:])); err != nil {
			return frame, err
		}
		frame.size, frame.sampleRate, frame.channelCount, frame.ticks = frame.FrameSize(), frame.SampleRate(), frame.ChannelCount(), dolbyFrameTicks
		return frame, nil
	}
	var header eac3.SyncInfo
	if err := header.Unmarshal(data); err != nil {
		return frame, err
	}
	frame = syncFrame{size: header.FrameSize(), sampleRate: header.SampleRate(), channelCount: header.ChannelCount(), isDependent: header.Strmtyp == streamTypeDependent}
	frame.Fscod, frame.BSI = header.Fscod, ac3.BSI{Bsid: header.Bsid, Acmod: header.Acmod, LfeOn: header.Lfeon}
	if frame.size < syncHeaderSize || frame.sampleRate < 32000 {
		return frame, fmt.Errorf("a sync frame has %d bytes at %d Hz, expected at least %d bytes and 32000 Hz", frame.size, frame.sampleRate, syncHeaderSize)
	}
	if frame.isDependent {
		frame.channelMap = readChannelMap(data, header.Acmod)
	} else if header.Substreamid == 0 {
		frame.ticks = header.NumBlocks() * blockTicks
	}
	return frame, nil
}

// readChannelMap returns the chanmap of a dependent sync frame, or 0 (section E.1.2.2).
func readChannelMap(data []byte, codingMode uint8) uint64 {
	const dialnormPosition = 45
	position := dialnormPosition
	for range countPrograms(codingMode) {
		if position += 5; bits.ReadFlagUnsafe(data, &position) { // dialnorm, compre
			position += 8
		}
	}
	if !bits.ReadFlagUnsafe(data, &position) {
		return 0
	}
	return bits.ReadBitsUnsafe(data, &position, 16)
}

// countPrograms returns 2 if codingMode, an acmod, is dual mono, which repeats several fields.
func countPrograms(codingMode uint8) int {
	if codingMode == 0 {
		return 2
	}
	return 1
}

// splitSyncFrames returns the sync frames of the MP4 sample at the start of data, and their size. The size is 0 if more
// data is needed. Dependent substreams follow their independent one, so only the next sample or isAtEnd shows the end.
func splitSyncFrames(data []byte, isAtEnd bool) (frames []syncFrame, size int, err error) {
	ticks := 0
	for len(data)-size >= syncHeaderSize {
		next, err := parseSyncFrame(data[size:])
		switch {
		case err != nil:
			return nil, 0, err
		case next.ticks > 0 && ticks == dolbyFrameTicks:
			return frames, size, nil
		case next.ticks == 0 && ticks == 0, ticks+next.ticks > dolbyFrameTicks, size+next.size > maxAudioFrameSize:
			return nil, 0, fmt.Errorf("expected 6 blocks of the first independent substream in at most %d bytes", maxAudioFrameSize)
		}
		frames, size, ticks = append(frames, next), size+next.size, ticks+next.ticks
	}
	if !isAtEnd || size != len(data) || ticks < dolbyFrameTicks {
		return nil, 0, nil
	}
	return frames, size, nil
}

// MeasureDolbyFrame returns the size and duration of the Frame of AC-3 or E-AC-3 at the start of data, or zeros if more
// data is needed. isAtEnd is true if data ends where a frame may end.
func MeasureDolbyFrame(data []byte, isAtEnd bool) (size int, duration time.Duration, err error) {
	frames, size, err := splitSyncFrames(data, isAtEnd)
	if size == 0 {
		return 0, 0, err
	}
	return size, mediatime.ConvertToDuration(dolbyFrameTicks, int64(frames[0].sampleRate)), nil
}

// parseDolbyFormat returns the format of data, one frame. It returns previous, which may be nil, if that is equal.
func parseDolbyFormat(data []byte, previous *format) (*format, error) {
	frames, size, err := splitSyncFrames(data, true)
	if err != nil {
		return nil, err
	} else if size == 0 || size != len(data) {
		return nil, fmt.Errorf("a frame of %d bytes does not consist of 6 audio blocks", len(data))
	}
	first := frames[0]
	parsed := &format{timescale: int64(first.sampleRate), channelCount: first.channelCount, frameTicks: dolbyFrameTicks}
	if first.Bsid <= maxAC3Version && len(frames) == 1 {
		parsed.family, parsed.codecName, parsed.codec = CodecAC3, "ac-3", &codecs.AC3{
			SampleRate: first.sampleRate, ChannelCount: first.channelCount, Bsid: first.Bsid, Bsmod: first.Bsmod, Acmod: first.Acmod, LfeOn: first.LfeOn, BitRateCode: first.Frmsizecod >> 1,
		}
	} else {
		described := &codecs.EAC3{SampleRate: first.sampleRate, Acmod: first.Acmod, LfeOn: first.LfeOn, DataRate: uint16(size * 8 * first.sampleRate / dolbyFrameTicks / 1000)}
		for _, next := range frames[1:] {
			if !next.isDependent {
				break
			}
			described.NumDepSub, described.ChanLoc = described.NumDepSub+1, described.ChanLoc|convertChannelMap(next.channelMap)
		}
		for index, channelCount := range []int{2, 2, 1, 1, 2, 2, 2, 1, 1} {
			parsed.channelCount += channelCount * int(described.ChanLoc>>index&1)
		}
		parsed.family, parsed.codecName, parsed.codec, described.ChannelCount = CodecEAC3, "ec-3", described, parsed.channelCount
	}
	if previous != nil && previous.family == parsed.family && previous.timescale == parsed.timescale && previous.channelCount == parsed.channelCount {
		return previous, nil // Sync frames describe themselves, so a decoder follows any other change.
	}
	parsed.silence = buildDolbySilence(parsed.family, first)
	return parsed, nil
}

// convertChannelMap returns the chan_loc of a dec3 box, which omits the locations of 5.1 (tables E.1.4 and F.6.1).
func convertChannelMap(channelMap uint64) (locations uint16) {
	for index, bit := range []int{10, 9, 8, 7, 6, 5, 4, 3, 1} {
		locations |= uint16(channelMap>>bit&1) << index
	}
	return locations
}
