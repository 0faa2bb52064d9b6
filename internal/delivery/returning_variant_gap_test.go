package delivery

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestFFmpegGetsNoUnplayedGapWhenItsVariantReturns(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	run := f.startRun(0, 100, "high", "low")
	run.appendRecords(segment.KindMedia, 5, "high", "low")
	path, ffmpeg := f.join("")+"high/index.m3u8", transport.Request{UserAgent: "Lavf/59"}
	run.appendRecords(segment.KindGap, 2, "high")
	run.appendRecords(segment.KindMedia, 2, "low")
	f.start(path, ffmpeg).finish(302) // The replacement ends with MSN 106.

	run.appendRecords(segment.KindGap, 1, "high")
	run.appendRecords(segment.KindMedia, 1, "high")
	run.appendRecords(segment.KindMedia, 2, "low")
	var violation error
	if response := f.start(path, ffmpeg).finish(0); bytes.Count(response.Body(), []byte("#EXT-X-GAP")) == 3 {
		violation = fmt.Errorf("MSN 107 is a gap, although low has it:\n%s", response.Body())
	}
	testutil.ExpectFailure(t, "N363", violation)
}
