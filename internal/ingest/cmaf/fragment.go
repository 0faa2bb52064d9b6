package cmaf

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/mp4box"
)

const (
	// maxSeconds admits decoding times since the Unix epoch, and keeps their differences within a time.Duration.
	maxSeconds = 1 << 32
	// maxReorderedDuration keeps a picture that lasts through a pause before the audio of that pause.
	maxReorderedDuration = 500 * time.Millisecond
)

// fragmentParser converts a moof box and its mdat box to frames.
type fragmentParser struct {
	tracks       map[int64]*track
	header, data topLevelBox
	reader       *mp4box.FragmentReader
	// sampleBytes includes the tracks that are not carried.
	sampleBytes int64
	frames      []packager.Frame
}

// parseFragment returns the frames of all tracks in the order in which they complete a part.
func parseFragment(tracks map[int64]*track, header, data topLevelBox) (frames []packager.Frame, err error) {
	parser := fragmentParser{tracks: tracks, header: header, data: data, reader: mp4box.NewFragmentReader(header.offset)}
	for boxType, box := range mp4box.NewCursor(header.payload, &err).ListChildren() {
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

func (p *fragmentParser) readTrackFragment(box mp4box.Cursor) {
	id := mp4box.ReadTrackID(box)
	owner := p.tracks[id]
	if owner == nil {
		box.Fail(fmt.Errorf("track %d is not in the moov box", id))
		return
	}
	if ticks, isPresent := mp4box.ReadDecodeTime(box); isPresent {
		owner.nextTicks = ticks
	}
	for sample := range p.reader.ListSamples(box, owner.defaults) { // The packager finds keyframes in the bitstream.
		start, available := sample.Offset-p.data.payloadOffset, int64(len(p.data.payload))
		if p.sampleBytes += sample.Size; start < 0 || start > available-sample.Size || p.sampleBytes > available {
			box.Fail(fmt.Errorf("the samples of track %d exceed the mdat box", owner.ID))
			return
		}
		if seconds := owner.nextTicks / owner.timescale; seconds > maxSeconds || seconds < -maxSeconds {
			box.Fail(fmt.Errorf("track %d has a decoding time of %d s, which exceeds the limit of %d", owner.ID, seconds, maxSeconds))
		}
		if owner.skipReason == "" {
			convertTicks := func(ticks int64) time.Duration {
				return mediatime.ConvertToDuration(owner.nextTicks+ticks, owner.timescale) + owner.editOffset
			}
			p.frames = append(p.frames, packager.Frame{
				Track: owner.Track, DTS: convertTicks(0), PTS: convertTicks(sample.CompositionOffset),
				Duration: convertTicks(sample.Duration) - convertTicks(0), Data: p.data.payload[start : start+sample.Size],
			})
		}
		owner.nextTicks += sample.Duration
	}
}
