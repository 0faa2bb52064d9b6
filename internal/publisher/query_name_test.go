package publisher

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestNameInAQueryWithOtherParametersIsPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const prefix = "/ingest/final/upload?cid=abcd&copy=0&file="
		f, text := newFixture(t, Options{}, nil), "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MAP:URI=\"init.mp4\"\n"
		f.send(http.MethodPut, prefix+"init.mp4", "section")
		for number := range 3 {
			text += fmt.Sprintf("#EXTINF:1,\n%d.m4s\n", number)
			f.send(http.MethodPut, fmt.Sprint(prefix, number, ".m4s"), fmt.Sprint("s", number))
			f.send(http.MethodPut, prefix+"a.m3u8", text)
			time.Sleep(time.Second)
		}
		if expected, actual := "0:s0 1:s1 2:s2", f.origins.describe(); actual != expected {
			t.Fatalf("expected %s, got %s and %v", expected, actual, f.problems.listProblems())
		}
	})
}
