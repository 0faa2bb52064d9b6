package cmaf

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
)

// Flags of the tfhd and trun boxes (ISO 14496-12, section 8.8).
const (
	hasBaseOffset       = 0x1
	hasDescriptionIndex = 0x2
	hasDefaultDuration  = 0x8
	hasDefaultSize      = 0x10
	isBaseAtFragment    = 0x20000

	hasDataOffset        = 0x1
	hasFirstSampleFlags  = 0x4
	hasSampleDuration    = 0x100
	hasSampleSize        = 0x200
	hasSampleFlags       = 0x400
	hasCompositionOffset = 0x800
)

const (
	maxSampleCount = 1 << 16
	// maxSeconds admits decoding times since the Unix epoch, and keeps their differences within a time.Duration.
	maxSeconds = 1 << 32
	// maxReorderedDuration keeps a picture that lasts through a pause before the audio of that pause.
	maxReorderedDuration = 500 * time.Millisecond
)

// fragmentParser converts a moof box and its mdat box to frames.
type fragmentParser struct {
	tracks       map[int64]*track
	header, data topLevelBox
	// position is the offset in the stream of the next sample.
	position int64
	// sampleCount and sampleBytes include the tracks that are not carried.
	sampleCount, sampleBytes int64
	frames                   []packager.Frame
}

// parseFragment returns the frames of all tracks in the order in which they complete a part.
func parseFragment(tracks map[int64]*track, header, data topLevelBox) (frames []packager.Frame, err error) {
	parser := fragmentParser{tracks: tracks, header: header, data: data, position: header.offset}
	for boxType, box := range (cursor{header.payload, &err}).listChildren() {
		if boxType == "traf" {
			parser.readTrackFragment(box)
		}
	}
	getOrder := func(frame packager.Frame) time.Duration {
		if !frame.Codec.IsVideo() {
			return frame.DTS
		}
		return frame.DTS + min(frame.Duration, maxReorderedDuration)
	}
	slices.SortStableFunc(parser.frames, func(a, b packager.Frame) int { return cmp.Compare(getOrder(a), getOrder(b)) })
	return parser.frames, err
}

func (p *fragmentParser) readTrackFragment(box cursor) {
	header := box.findBox("tfhd")
	_, flags := header.readFullHeader()
	id := header.readNumber(4)
	owner := p.tracks[id]
	if owner == nil {
		box.fail(fmt.Errorf("track %d is not in the moov box", id))
		return
	}
	if flags&hasBaseOffset != 0 {
		p.position = header.readNumber(8)
	} else if flags&isBaseAtFragment != 0 {
		p.position = p.header.offset
	}
	header.readOptional(flags&hasDescriptionIndex, 0)
	defaults := sampleDefaults{header.readOptional(flags&hasDefaultDuration, owner.defaults.duration), header.readOptional(flags&hasDefaultSize, owner.defaults.size)}
	if decodingTime := box.findBox("tfdt"); decodingTime.data != nil {
		timeSize, _ := decodingTime.readFullHeader()
		owner.nextTicks = decodingTime.readNumber(timeSize)
	}
	baseOffset := p.position
	for boxType, run := range box.listChildren() {
		if boxType == "trun" {
			p.readTrackRun(run, owner, defaults, baseOffset)
		}
	}
}

func (p *fragmentParser) readTrackRun(run cursor, owner *track, defaults sampleDefaults, baseOffset int64) {
	_, flags := run.readFullHeader()
	count := run.readNumber(4)
	if p.sampleCount += count; p.sampleCount > maxSampleCount {
		run.fail(fmt.Errorf("the fragment has more than %d samples", maxSampleCount))
	}
	if flags&hasDataOffset != 0 {
		p.position = baseOffset + int64(int32(run.readNumber(4)))
	}
	run.readOptional(flags&hasFirstSampleFlags, 0) // The packager finds keyframes in the bitstream.
	for ; count > 0 && *run.err == nil; count-- {
		duration, size := run.readOptional(flags&hasSampleDuration, defaults.duration), run.readOptional(flags&hasSampleSize, defaults.size)
		run.readOptional(flags&hasSampleFlags, 0)
		compositionOffset := int64(int32(run.readOptional(flags&hasCompositionOffset, 0)))
		start, available := p.position-p.data.payloadOffset, int64(len(p.data.payload))
		if p.sampleBytes += size; start < 0 || start > available-size || p.sampleBytes > available {
			run.fail(fmt.Errorf("the samples of track %d exceed the mdat box", owner.ID))
			return
		}
		if seconds := owner.nextTicks / owner.timescale; seconds > maxSeconds || seconds < -maxSeconds {
			run.fail(fmt.Errorf("track %d has a decoding time of %d s, which exceeds the limit of %d", owner.ID, seconds, maxSeconds))
		}
		if owner.skipReason == "" {
			convertTicks := func(ticks int64) time.Duration {
				return packager.ConvertToDuration(owner.nextTicks+ticks, owner.timescale) + owner.editOffset
			}
			p.frames = append(p.frames, packager.Frame{
				Track: owner.Track, DTS: convertTicks(0), PTS: convertTicks(compositionOffset), Duration: convertTicks(duration) - convertTicks(0),
				Data: p.data.payload[start : start+size],
			})
		}
		p.position += size
		owner.nextTicks += duration
	}
}
