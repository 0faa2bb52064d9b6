package delivery

import (
	"regexp"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestScriptsVariantAndAlternatePlaylistsBeginTogether(t *testing.T) {
	for _, alternate := range []string{"english", "subtitles"} {
		f := newColdFixture(t, "edge-1")
		f.startRun(0, 100, "low", alternate).appendRecords(segment.KindMedia, 30, "low", alternate)
		script := transport.Request{FetchDestination: "empty"}
		join := f.start(joinPath, script).finish(200)
		for _, name := range []string{"low", alternate} {
			uri := regexp.MustCompile(name + `/index\.m3u8[^"\n]*`).FindString(string(join.Body()))
			requireContains(t, f.start("/live/final/s/"+join.HeaderValue("Segrelay-Session")+"/"+uri, script).finish(200), "#EXT-X-MEDIA-SEQUENCE:100\n")
		}
	}
}
