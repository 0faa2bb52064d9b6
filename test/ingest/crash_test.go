package ingest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestCrashReportsEveryAnsweredUploadThatItLoses(t *testing.T) {
	f := startFixture(t, nil)
	put := func(path, content string) {
		if status := f.put(path, content); status != http.StatusOK {
			t.Fatalf("%s: expected 200, got %d", path, status)
		}
	}
	put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2000\nb.m3u8\n")
	putFirstSegment := func(name, run string) {
		put(name+".m3u8", fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n%s-%s.ts\n", name, run))
		put(name+"-"+run+".ts", "media of "+name+run)
	}
	expectLost := func(expected ...string) {
		t.Helper()
		cluster.Restart(t, f.publisher.Process)
		var actual []string
		for _, problem := range readStatus(t, f.publisher).Problems {
			actual = append(actual, strings.TrimSuffix(problem.Message, " was not published: the publisher crashed before it was in the spool"))
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			t.Fatalf("expected the losses %q, got %q", expected, actual)
		}
	}
	putFirstSegment("a", "first")
	putFirstSegment("b", "first")
	watcher := startViewer(t, f.joinURL, 2)
	putFirstSegment("a", "second")
	putFirstSegment("b", "second")
	watcher.waitForSegments(1, 1)
	expectLost() // The receipts name both segments, and the spool holds them.

	putFirstSegment("a", "third")
	putFirstSegment("b", "third")
	watcher.waitForSegments(2, 1)
	put("unlisted.ts", "waits for its playlist")
	putFirstSegment("a", "fourth") // It waits 3 s for the other variant.
	expectLost("segment a-fourth.ts", "upload unlisted.ts")
	expectLost()
}
