package publisher

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestStandbyReadsItsUploadsAfterAShortPause(t *testing.T) {
	// The results are those at the end of a pause of 1.4 s, of a second one, and 200 ms later.
	for isStandby, expected := range map[bool]string{true: "[true false false]", false: "[false false false]"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, Options{}, nil)
			f.origins.isFenced = isStandby
			f.send(http.MethodPut, "/ingest/final/master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n")
			f.send(http.MethodPut, "/ingest/final/a0.ts", "a0")
			f.send(http.MethodPut, "/ingest/final/a.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\na0.ts\n")
			time.Sleep(time.Second)
			synctest.Wait()
			paused, now := f.listStreams()[0], time.Now()
			var results []bool
			paused.mu.Lock()
			for _, interval := range []time.Duration{1400 * time.Millisecond, 1400 * time.Millisecond, backlogReadDelay} {
				now = now.Add(interval)
				results = append(results, paused.awaitsBacklog(now))
			}
			paused.mu.Unlock()
			if actual := fmt.Sprint(results); actual != expected {
				t.Errorf("standby %t: expected the results %s of awaitsBacklog, got %s", isStandby, expected, actual)
			}
		})
	}
}
