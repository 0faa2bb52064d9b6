package publisher

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestStandbyShortensItsBacklogInsteadOfRefusingItsEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		f.origins.isFenced = true
		f.heldBytes.Add(maxHeldBytes - 1<<20) // The backlogs of other streams.
		text, body := "#EXTM3U\n#EXT-X-TARGETDURATION:1\n", strings.Repeat("x", 1500<<10)
		for number := range 30 {
			time.Sleep(time.Second)
			if response := f.send(http.MethodPut, fmt.Sprintf("/ingest/final/%d.ts", number), body); response.Code != http.StatusOK {
				t.Fatalf("segment %d: expected 200, got %d: %s", number, response.Code, response.Body)
			}
			text += fmt.Sprintf("#EXTINF:1,\n%d.ts\n", number)
			f.send(http.MethodPut, "/ingest/final/a.m3u8", text)
			f.send(http.MethodPut, "/ingest/final/master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n")
		}
		f.origins.mu.Lock()
		f.origins.isFenced = false
		f.origins.mu.Unlock()
		time.Sleep(time.Second)
		synctest.Wait()
		if actual := len(f.origins.published); actual < 8 {
			t.Errorf("the takeover published %d segments of the backlog, expected at least 8", actual)
		}
	})
}
