package packager

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"github.com/segrelay/segrelay/internal/mediatime"
)

// fragmentTrack is one track of a part. Its index plus 1 is its MP4 track ID.
type fragmentTrack struct {
	format  *format
	samples []sample
	// language is an ISO 639 code. An initialization section can state only one of three letters.
	language string
}

// marshalFragment returns the moof and mdat boxes of the part that starts at the media time start.
// timestampOrigin is the timestamp of media time 0.
func marshalFragment(sequenceNumber uint32, start, timestampOrigin time.Duration, tracks []fragmentTrack) ([]byte, error) {
	fragment := fmp4.Part{SequenceNumber: sequenceNumber}
	for trackIndex, current := range tracks {
		if len(current.samples) == 0 {
			continue
		}
		timescale := current.format.timescale
		output := &fmp4.PartTrack{ID: trackIndex + 1, BaseTime: uint64(mediatime.ConvertToTicks(timestampOrigin+current.samples[0].dts, timescale))}
		for index, next := range current.samples {
			dts, end := mediatime.ConvertToTicks(next.dts, timescale), next.getEnd()
			if index+1 < len(current.samples) {
				end = current.samples[index+1].dts
			}
			output.Samples = append(output.Samples, &fmp4.Sample{
				Duration: uint32(mediatime.ConvertToTicks(end, timescale) - dts), PTSOffset: int32(mediatime.ConvertToTicks(next.pts, timescale) - dts),
				IsNonSyncSample: !next.isKeyframe, Payload: next.payload,
			})
		}
		if current.format.family == CodecAAC && tracks[0].format.family.IsVideo() {
			avoidSEIHeader(tracks[0].format.family, output.Samples)
		}
		fragment.Tracks = append(fragment.Tracks, output)
	}
	if len(fragment.Tracks) == 0 { // The part lies within one long frame. Media Source Extensions require a traf box.
		fragment.Tracks = []*fmp4.PartTrack{{ID: 1, BaseTime: uint64(mediatime.ConvertToTicks(timestampOrigin+start, tracks[0].format.timescale))}}
	}
	var buffer seekablebuffer.Buffer
	err := fragment.Marshal(&buffer)
	return buffer.Bytes(), err
}
