package publisher

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryUploadThatStartedBeforeTheFenceIsReported(t *testing.T) {
	for name, finish := range map[string]func(*fixture){
		"the publisher runs on": func(*fixture) { time.Sleep(5 * time.Second) },
		"the publisher stops":   func(f *fixture) { f.stop() },
	} {
		synctest.Test(t, func(t *testing.T) {
			f, renditions := newFixture(t, Options{}, nil), []string{"a", "b", "c", "d"}
			multivariant := "#EXTM3U\n"
			for _, rendition := range renditions {
				multivariant += "#EXT-X-STREAM-INF:BANDWIDTH=1\n" + rendition + ".m3u8\n"
			}
			f.send(http.MethodPut, "/ingest/final/master.m3u8", multivariant)
			entries := ""
			for number := range 4 {
				time.Sleep(time.Second)
				entries += fmt.Sprintf("#EXTINF:1,\nNAME%d.ts\n", number)
				for _, rendition := range renditions {
					f.send(http.MethodPut, fmt.Sprintf("/ingest/final/%s%d.ts", rendition, number), fmt.Sprint(rendition, number))
				}
				if number == 3 {
					f.origins.mu.Lock()
					f.origins.failureCount, f.origins.fenceAtFailure = 1, true
					f.origins.mu.Unlock()
				}
				for _, rendition := range renditions {
					time.Sleep(8 * time.Millisecond)
					f.send(http.MethodPut, "/ingest/final/"+rendition+".m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n"+strings.ReplaceAll(entries, "NAME", rendition))
					synctest.Wait()
				}
			}
			finish(f)
			problems := fmt.Sprint(f.problems.listProblems())
			for _, rendition := range renditions {
				if count := strings.Count(problems, "rendition "+rendition+" was not published"); count != 1 {
					t.Errorf("%s: expected one report for rendition %s, got %d: %s", name, rendition, count, problems)
				}
			}
		})
	}
}

func TestWriterThatWasFencedWithoutAnEncoderReportsNoLossAsTheStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		f.pushSegment(0)
		f.pushSegment(1)
		if response := f.send(http.MethodPost, "/v1/streams/final/end", ""); response.Code != http.StatusOK {
			t.Fatalf("expected 200 for the end, got %d", response.Code)
		}
		time.Sleep(time.Minute)
		f.origins.mu.Lock()
		f.origins.isFenced = true
		f.origins.mu.Unlock()
		time.Sleep(2 * idleTickInterval)
		for number := range 6 {
			f.pushSegment(number)
		}
		if problems := f.problems.listProblems(); len(problems) > 0 || !f.getStatus().Streams["final"].EncoderLive {
			t.Fatalf("expected a live encoder and no problem, got %v", problems)
		}
	})
}
