package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestViewersLeaveAStoppedVariant(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	run := f.startRun(0, 100, "high", "middle", "low", "radio")
	run.appendRecords(segment.KindMedia, 5, "high", "middle", "low", "radio")
	session := f.join("")
	script, ffmpeg := transport.Request{FetchDestination: "empty"}, transport.Request{UserAgent: "Lavf/59"}
	run.appendRecords(segment.KindGap, 1, "high")
	f.start(session+"high/index.m3u8", script).finish(200)
	f.start(session+"high/index.m3u8", ffmpeg).finish(200)

	run.appendRecords(segment.KindGap, 1, "high")
	run.appendRecords(segment.KindMedia, 2, "middle", "low")
	requireHeader(t, f.start(session+"high/index.m3u8", script).finishAfter(0, 410), "Segrelay-Reason", "rendition-stopped")
	requireHeader(t, f.start(session+"high/index.m3u8", ffmpeg).finishAfter(0, 302), "Location", "../middle/index.m3u8")
	requireContains(t, f.get(session+"high/index.m3u8", 200), "#EXT-X-GAP")
	run.appendRecords(segment.KindGap, 28, "high", "low")
	run.appendRecords(segment.KindMedia, 28, "middle")
	f.get(session+"high/index.m3u8", 410)
	requireHeader(t, f.start(session+"low/index.m3u8", ffmpeg).finish(302), "Location", "../middle/index.m3u8")

	// Without another variant that has video, the viewers wait for its return.
	run.appendRecords(segment.KindGap, 2, "middle")
	f.start(session+"high/index.m3u8", script).finish(200)
	run.appendRecords(segment.KindMedia, 1, "high", "middle")
	f.start(session+"high/index.m3u8", ffmpeg).finish(200)
}

func TestViewersLeaveARenditionThatLeftTheLadder(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.startRun(0, 100, "high", "low", "english", "german").appendRecords(segment.KindMedia, 5, "high", "low", "english", "german")
	session := f.join("")

	withoutHigh := f.startRun(1, 105, "low", "english", "german")
	withoutHigh.appendRecords(segment.KindMedia, 64, "low", "english", "german")
	withoutHigh.appendRecords(segment.KindGap, 64, "high")
	requireHeader(t, f.get(session+"high/index.m3u8", 410), "Segrelay-Reason", "rendition-stopped")

	renamed := f.startRun(2, 169, "hd", "sd", "deutsch")
	renamed.appendRecords(segment.KindMedia, 3, "hd", "sd", "deutsch")
	renamed.appendRecords(segment.KindGap, 1, "low", "english", "german")
	for name, replacement := range map[string]string{"high": "hd", "low": "sd", "german": "deutsch"} {
		requireHeader(t, f.get(session+name+"/index.m3u8?_HLS_msn=169&_HLS_skip=YES", 302), "Location", "../"+replacement+"/index.m3u8?_HLS_msn=169")
	}
	f.get(session+"english/index.m3u8", 410)
	f.start(session+"high/index.m3u8", transport.Request{UserAgent: "GStreamer"}).finish(410)

	fileName := f.store.Rendition("final", "hd").Head().FileName()
	f.get(session+"high/"+fileName, 200)
	f.get(session+"sd/"+fileName, 404)
}
