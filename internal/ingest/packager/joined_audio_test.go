package packager_test

import (
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestFirstAudioFrameOfAJoinedPartNeverResemblesAnSEIUnit(t *testing.T) {
	const seiType = 6
	recorder := packagertest.NewRecorder()
	writeFrames(newEncoder(0, 4*time.Second).generateFrames(recorder.AddSource("a", "connection")))
	part := recorder.Media["a"][5]
	var fragments fmp4.Parts
	testutil.Must(t, fragments.Unmarshal(part.Body))
	for _, frame := range fragments[0].Tracks[1].Samples[1:] {
		frame.Payload = []byte{1, 2, 3, 4, seiType, 0}
	}
	var buffer seekablebuffer.Buffer
	testutil.Must(t, fragments.Marshal(&buffer))
	part.Body = buffer.Bytes()

	result, err := part.Run.JoinParts([]*sequencer.Media{&part}, part.Start+100*time.Millisecond)
	testutil.Must(t, err)
	var joined fmp4.Parts
	testutil.Must(t, joined.Unmarshal(result.Body))
	if first := joined[0].Tracks[1].Samples[0].Payload; first[4]&0x1f == seiType {
		t.Errorf("the joined audio starts with %x", first)
	}
}
