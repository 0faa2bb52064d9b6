package hlspull

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestUnansweredSegmentCostsNoOther(t *testing.T) {
	for _, hungRequestCount := range []int64{1, 100} {
		var requestCount atomic.Int64
		uploads := pullOnVirtualTime(t, "/a.m3u8", 30*time.Second, func(request *http.Request, elapsed time.Duration) string {
			if request.URL.Path == "/a.m3u8" {
				return formatLivePlaylist("", elapsed)
			} else if request.URL.Path == "/105.ts" && requestCount.Add(1) <= hungRequestCount {
				<-request.Context().Done()
			}
			return "[" + request.URL.Path + "]"
		})
		for msn := 100; msn < 125; msn++ {
			if msn == 105 && hungRequestCount > 1 {
				continue
			}
			deadline := time.Duration(msn-100)*time.Second + 3500*time.Millisecond
			if selected := selectUploads(uploads, fmt.Sprintf("[/%d.ts]", msn)); len(selected) != 1 || selected[0].elapsed > deadline {
				t.Errorf("%d hung requests: expected segment %d once by %s, got %v", hungRequestCount, msn, deadline, selected)
			}
		}
	}
}

func TestOriginThatAnswersSlowlyLosesNoSegment(t *testing.T) {
	uploads := pullOnVirtualTime(t, "/a.m3u8", 30*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/a.m3u8" {
			return formatLivePlaylist("", elapsed)
		}
		sleep(request.Context(), time.Duration(request.URL.Path[3]%4)*1200*time.Millisecond)
		return "[" + request.URL.Path + "]"
	})
	segments := selectUploads(uploads, "[/")
	for index := range 25 {
		if expected := fmt.Sprintf("[/%d.ts]", 98+index); index >= len(segments) || segments[index].body != expected {
			t.Fatalf("expected %s at index %d of %v", expected, index, segments)
		}
	}
}
