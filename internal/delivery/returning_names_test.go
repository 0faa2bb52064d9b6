package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestReloadWaitsForTheMediaOfAReturningName(t *testing.T) {
	for name, request := range map[string]transport.Request{"standard": {}, "script": {FetchDestination: "empty"}, "ffmpeg": ffmpegRequest} {
		t.Run(name, func(t *testing.T) {
			f := newColdFixture(t, "edge-1")
			f.startRun(0, 100, "high", "german").appendRecords(segment.KindMedia, 5, "high", "german")
			path := f.join("") + "german/index.m3u8"
			f.startRun(1, 105, "hd", "deutsch").appendRecords(segment.KindMedia, 12, "hd", "deutsch")
			requireHeader(t, f.start(path, request).finish(302), "Location", "../deutsch/index.m3u8")

			returned := f.startRun(2, 117, "high", "german")
			returned.appendRecords(segment.KindMedia, 1, "high")
			f.start(path, request).requireHeld()
			returned.appendRecords(segment.KindGap, 12, "german")
			reload := f.start(path, request).requireHeld()
			returned.appendRecords(segment.KindMedia, 1, "german")
			requireContains(t, reload.finish(200), "\n117-")
			f.start(path, request).finishAfter(0, 200)
		})
	}
}
