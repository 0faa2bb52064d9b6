package hlspull

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// getOverwritingOriginBody serves a playlist of entryCount that ends with segment 100 at elapsed 0, and fails from 1 s to 6 s.
// The encoder restarts with segment 105, and overwrites its key and initialization section.
func getOverwritingOriginBody(request *http.Request, elapsed time.Duration, entryCount int) string {
	endMSN := 101 + int(elapsed.Seconds())
	switch {
	case elapsed >= time.Second && elapsed < 6*time.Second:
		return ""
	case strings.HasSuffix(request.URL.Path, ".ts"):
		return request.URL.Path
	case request.URL.Path != "/a.m3u8":
		return fmt.Sprint("restarted=", endMSN > 105)
	}
	text := fmt.Sprintf("%s#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-KEY:METHOD=AES-128,URI=\"a.key\"\n", mediaHeader, endMSN-entryCount)
	for msn := endMSN - entryCount; msn < endMSN; msn++ {
		if msn == 105 {
			text += "#EXT-X-DISCONTINUITY\n"
		}
		text += fmt.Sprintf("#EXTINF:1,\n%d.ts\n", msn)
	}
	return text
}

// verifyResources checks the files that each uploaded segment has when a playlist first lists it, and returns its record by MSN.
func verifyResources(t *testing.T, uploads []timedUpload, expectedMSNs ...uint64) map[uint64]*segment.Record {
	t.Helper()
	records := map[uint64]*segment.Record{}
	for _, upload := range uploads {
		number := upload.whole.Number
		records[number] = newRecord(upload.whole)
		for _, resource := range records[number].Resources() {
			if expected := fmt.Sprint("restarted=", number >= 105); string(resource.Data) != expected {
				t.Errorf("%s of segment %d: expected %q, got %q", resource.Path, number, expected, resource.Data)
			}
		}
	}
	for _, msn := range expectedMSNs {
		if records[msn] == nil {
			t.Fatalf("expected the segments %v, got %v", expectedMSNs, records)
		}
	}
	return records
}

func TestBacklogBeforeARestartKeepsItsKeyAndSection(t *testing.T) {
	pull := func(entryCount int, records map[string]*segment.Record, start time.Duration) *timedRecorder {
		return recordPull(t, "/a.m3u8", records, 10*time.Second-start, func(request *http.Request, elapsed time.Duration) string {
			return getOverwritingOriginBody(request, start+elapsed, entryCount)
		})
	}
	published := map[string]*segment.Record{"a.m3u8": verifyResources(t, pull(10, nil, 0).uploads, 100, 104, 105, 107)[100]}
	verifyResources(t, pull(10, published, 6*time.Second).uploads, 104, 105, 107)
	// Segments expire in the outage, and another restart may have expired with them.
	for _, output := range []*timedRecorder{pull(4, nil, 0), pull(4, published, 6*time.Second)} {
		if verifyResources(t, output.uploads, 105, 107)[104] != nil || !strings.Contains(fmt.Sprint(output.problems), "segment 104 of a.m3u8") {
			t.Errorf("expected a report instead of segment 104, got %q", output.problems)
		}
	}
}
