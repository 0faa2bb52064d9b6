package mp4box

import (
	"fmt"
	"iter"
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

// MaxSampleCount bounds the samples of one moof box. A trun box of 16 bytes can declare 2^32 of them.
const MaxSampleCount = 1 << 16

// Sample locates one sample. Its times are in the track's timescale, and Offset counts from the start of the file.
type Sample struct{ Offset, Size, Duration, CompositionOffset int64 }

// FragmentReader reads the traf boxes of one moof box, in order.
type FragmentReader struct {
	fragmentOffset int64
	// position is the offset of the next sample.
	position    int64
	sampleCount int64
}

// NewFragmentReader returns the reader of the moof box that starts at fragmentOffset in its file.
func NewFragmentReader(fragmentOffset int64) *FragmentReader {
	return &FragmentReader{fragmentOffset: fragmentOffset, position: fragmentOffset}
}

// ReadTrackID returns the track to which the traf box trackFragment belongs.
func ReadTrackID(trackFragment Cursor) int64 {
	header := trackFragment.FindBox("tfhd")
	header.ReadFullHeader()
	return header.ReadNumber(4)
}

// ReadDecodeTime returns the decode time of the first sample of the traf box trackFragment, and false if it has no tfdt box.
func ReadDecodeTime(trackFragment Cursor) (ticks int64, isPresent bool) {
	box := trackFragment.FindBox("tfdt")
	if box.Data == nil {
		return 0, false
	}
	timeSize, _ := box.ReadFullHeader()
	return box.ReadNumber(timeSize), true
}

// ListSamples yields the samples of the traf box trackFragment, until an error. defaults are those of its track's header.
func (r *FragmentReader) ListSamples(trackFragment Cursor, defaults SampleDefaults) iter.Seq[Sample] {
	return func(yield func(Sample) bool) {
		header := trackFragment.FindBox("tfhd")
		_, flags := header.ReadFullHeader()
		if header.ReadBytes(4); flags&hasBaseOffset != 0 {
			r.position = header.ReadNumber(8)
		} else if flags&isBaseAtFragment != 0 {
			r.position = r.fragmentOffset
		}
		header.readOptional(flags&hasDescriptionIndex, 0)
		defaults.Duration = header.readOptional(flags&hasDefaultDuration, defaults.Duration)
		defaults.Size = header.readOptional(flags&hasDefaultSize, defaults.Size)
		baseOffset := r.position
		for boxType, run := range trackFragment.ListChildren() {
			if boxType == "trun" && !r.readTrackRun(run, defaults, baseOffset, yield) {
				return
			}
		}
	}
}

// readTrackRun returns false if yield has.
func (r *FragmentReader) readTrackRun(run Cursor, defaults SampleDefaults, baseOffset int64, yield func(Sample) bool) bool {
	_, flags := run.ReadFullHeader()
	count := run.ReadNumber(4)
	if r.sampleCount += count; r.sampleCount > MaxSampleCount {
		run.Fail(fmt.Errorf("the fragment has more than %d samples", MaxSampleCount))
	}
	if flags&hasDataOffset != 0 {
		r.position = baseOffset + int64(int32(run.ReadNumber(4)))
	}
	run.readOptional(flags&hasFirstSampleFlags, 0)
	for ; count > 0; count-- {
		next := Sample{Offset: r.position}
		next.Duration = run.readOptional(flags&hasSampleDuration, defaults.Duration)
		next.Size = run.readOptional(flags&hasSampleSize, defaults.Size)
		run.readOptional(flags&hasSampleFlags, 0)
		next.CompositionOffset = int64(int32(run.readOptional(flags&hasCompositionOffset, 0)))
		if r.position += next.Size; run.HasFailed() || !yield(next) {
			return false
		}
	}
	return true
}
