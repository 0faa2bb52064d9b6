package delivery

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestFirstPartHoldBackOfAScriptIsAtLeastTwoPartTargets(t *testing.T) {
	f := newPartFixture(t)
	f.store.InsertPart(f.sealPart("low", 111, 0))
	f.store.Rendition("final", "low").PartWindow().ListedAt = f.now.Add(-time.Second)
	response := f.start(f.join("?latency=low")+"low/parts.m3u8", scriptRequest).finish(200)
	requireCompressedText(t, response, "PART-HOLD-BACK=0.506\n#EXT-X-PART-INF:PART-TARGET=0.253\n")
}

func TestPartPlaylistWithoutPartsHasAPartHoldBack(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	run := f.startRun(0, 100, "low", "subtitles")
	run.appendRecords(segment.KindMedia, 5, "low", "subtitles")
	directory := f.join("")
	for _, rendition := range []string{"low", "subtitles"} {
		requireContains(t, f.get(directory+rendition+"/parts.m3u8", 200), "PART-HOLD-BACK=3\n#EXT-X-MEDIA-SEQUENCE")
	}
	if body := string(f.get(directory+"low/index.m3u8", 200).Body()); strings.Contains(body, "PART-HOLD-BACK") {
		t.Errorf("expected no PART-HOLD-BACK in index.m3u8, got:\n%s", body)
	}
	run.appendRecords(segment.KindMedia, 1, "subtitles")
	run.template.PartTarget = 250 * time.Millisecond
	run.appendRecords(segment.KindMedia, 1, "low")
	requireContains(t, f.get(directory+"subtitles/parts.m3u8", 200), "PART-HOLD-BACK=0.75\n#EXT-X-MEDIA-SEQUENCE")
}
