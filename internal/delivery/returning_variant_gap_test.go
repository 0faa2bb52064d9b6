package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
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
	f.start(path, ffmpeg).finish(302) // MSN 107 is a gap, and low has it.

	run.appendRecords(segment.KindMedia, 2, "high", "low")
	f.start(path, ffmpeg).finish(200)

	// A single lost upload does not change the resolution of a recording.
	run.appendRecords(segment.KindGap, 1, "high")
	run.appendRecords(segment.KindMedia, 1, "high")
	run.appendRecords(segment.KindMedia, 2, "low")
	f.start(path, ffmpeg).finish(200)
}
