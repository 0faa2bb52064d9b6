package publisher

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestStreamIsReportedAsEndingDuringItsGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		requireEnding := func(stage string, expected ...string) {
			if synctest.Wait(); !slices.Equal(f.listEndingStreams(), expected) {
				t.Fatalf("%s: expected the ending streams %q, got %q", stage, expected, f.listEndingStreams())
			}
		}
		f.pushSegment(0)
		requireEnding("a live encoder")
		f.send(http.MethodPut, "/ingest/final/a.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n0.ts\n#EXT-X-ENDLIST\n")
		time.Sleep(time.Second)
		requireEnding("the grace period", "final")
		time.Sleep(2 * f.cluster.Load().Ingest.EndGracePeriod)
		requireEnding("a published end")
	})
}
