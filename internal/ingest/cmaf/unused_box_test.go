package cmaf

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/mp4box"
)

func TestUnusedBoxOfAnySizeIsSkipped(t *testing.T) {
	const size = 3 * maxMetadataSize
	index := slices.Concat(binary.BigEndian.AppendUint32(nil, size), []byte("mfra"), make([]byte, size-mp4box.HeaderSize))
	if sink, err := receiveStream(slices.Concat(encodeFragments(t, packagertest.H264, "cmaf"), index)); err != nil || len(sink.Frames) != 40 {
		t.Errorf("expected 40 frames and a clean end, got %d and %v", len(sink.Frames), err)
	}
}
