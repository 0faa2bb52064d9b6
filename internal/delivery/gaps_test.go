package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestJoinOmitsAStoppedRenditionWhileAnAlternativeHasMedia(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	all := []string{"high", "low", "radio", "english", "german", "subtitles"}
	run := f.startRun(0, 100, all...)
	run.appendRecords(segment.KindMedia, 5, all...)
	requireJoin := func(userAgent string, expected ...string) {
		t.Helper()
		requireLadder(t, f.start(joinPath, transport.Request{UserAgent: userAgent}).finishAfter(0, 200), expected...)
	}

	run.appendRecords(segment.KindGap, 1, "high", "german", "subtitles")
	requireJoin("", all...)
	requireJoin("GStreamer", "low", "radio", "english", "subtitles")
	run.appendRecords(segment.KindGap, 1, "high", "german", "subtitles")
	requireJoin("", "low", "radio", "english", "subtitles")

	// A variant without video is no alternative to one with video.
	run.appendRecords(segment.KindGap, 2, "low", "english")
	requireJoin("", all...)
	run.appendRecords(segment.KindMedia, 3, all...)
	requireJoin("GStreamer", all...)
}
