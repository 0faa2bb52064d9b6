package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// newStoppedVariantFixture returns an edge with a CDN, whose variant high has just stopped.
func newStoppedVariantFixture(t *testing.T) *fixture {
	f := newColdFixture(t, "edge-1")
	f.configure(func(s *Settings) {
		s.CDN = CDNSettings{AcceptsToken: func(string) bool { return true }, URL: "http://cdn.invalid", Copies: 4}
	})
	run := f.startRun(0, 100, "high", "low")
	run.appendRecords(segment.KindMedia, 5, "high", "low")
	run.appendRecords(segment.KindGap, 2, "high")
	run.appendRecords(segment.KindMedia, 2, "low")
	return f
}

func TestFFmpegLeavesAStoppedVariantThroughACDN(t *testing.T) {
	f, query := newStoppedVariantFixture(t), player.AppendForm("", &transport.Request{UserAgent: "Lavf/59"})
	requireContains(t, f.start(cdnJoinPath+query, cacheRequest).finish(200), "low/index.m3u8?player=ffmpeg")
	requireHeader(t, f.start("/cdn/final/high/index.m3u8"+query, cacheRequest).finishAfter(0, 302), "Location", "../low/index.m3u8?player=ffmpeg")
}

func TestScriptIsRefusedAStoppedVariantThroughACDN(t *testing.T) {
	f, query := newStoppedVariantFixture(t), player.AppendForm("", &transport.Request{FetchDestination: "empty"})
	requireContains(t, f.start(cdnJoinPath+query, cacheRequest).finish(200), "low/index.m3u8?player=script")
	f.start("/cdn/final/high/index.m3u8"+query, cacheRequest).finishAfter(0, 410)
}
