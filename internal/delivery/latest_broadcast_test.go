package delivery

import (
	"net/http"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

var uncompressedCacheRequest = transport.Request{Authorization: cacheRequest.Authorization}

func TestPollForTheNextBroadcastEndsWhenThatLacksItsRendition(t *testing.T) {
	for _, nextRendition := range []string{"low", "sd"} {
		f := newColdFixture(t, "edge-1")
		f.enableCDN()
		first := f.startRun(0, 100, "low", "high")
		first.appendRecords(segment.KindMedia, 5, "low", "high")
		paths := []string{f.join("") + "high/index.m3u8", "/cdn/final/high/index.m3u8"}
		first.appendRecords(segment.KindEnd, 1, "low", "high")
		for _, path := range paths {
			requireContains(t, f.start(path+"?segrelay-latest=1", uncompressedCacheRequest).finish(http.StatusOK), "#EXT-X-ENDLIST")
		}
		f.startRun(1, 106, nextRendition).appendRecords(segment.KindMedia, 1, nextRendition)
		for _, path := range paths {
			f.start(path+"?segrelay-latest=1", uncompressedCacheRequest).finishAfter(0, http.StatusGone)
			requireContains(t, f.start(path, uncompressedCacheRequest).finish(http.StatusOK), "#EXT-X-ENDLIST")
		}
	}
}
