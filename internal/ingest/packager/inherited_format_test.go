package packager

import (
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestInheritedDolbyTrackKeepsItsFormat(t *testing.T) {
	for family, codec := range map[Codec]codecs.Codec{
		CodecAC3:  &codecs.AC3{SampleRate: 48000, ChannelCount: 6, Bsid: 8, Acmod: 7, LfeOn: true, BitRateCode: 15},
		CodecEAC3: &codecs.EAC3{SampleRate: 48000, ChannelCount: 6, Acmod: 7, LfeOn: true, DataRate: 384},
	} {
		section, err := marshalInit([]fragmentTrack{{format: &format{codec: codec, timescale: 48000}}})
		testutil.Must(t, err)
		if _, actual := readTracks(&segment.Record{Init: section}); actual == nil || actual.family != family || actual.channelCount != 6 || actual.timescale != 48000 {
			t.Errorf("expected 6 channels of %s at 48000 Hz, got %+v", family, actual)
		}
	}
}
