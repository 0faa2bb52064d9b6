package hlspull

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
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
func verifyResources(t *testing.T, uploads []timedUpload) map[uint64]*segment.Record {
	t.Helper()
	bodies, records := map[string]string{}, map[uint64]*segment.Record{}
	getResource := func(attributes playlist.Attributes) *segment.Resource {
		return &segment.Resource{Path: attributes.Get("URI"), Data: []byte(bodies[attributes.Get("URI")])}
	}
	for _, upload := range uploads {
		if bodies[upload.path] = upload.body; upload.path != "a.m3u8" {
			continue
		}
		media, err := playlist.ParseMedia([]byte(upload.body))
		testutil.Must(t, err)
		for _, entry := range media.Entries {
			if bodies[entry.URI] == "" || records[entry.MSN] != nil {
				continue
			}
			records[entry.MSN] = &segment.Record{
				Source: segment.NewSource(entry.MSN, []byte(bodies[entry.URI])), Init: getResource(entry.Map), Keys: []segment.Key{{Resource: getResource(entry.Keys[0])}},
			}
			for _, resource := range records[entry.MSN].Resources() {
				if expected := fmt.Sprint("restarted=", entry.MSN >= 105); string(resource.Data) != expected {
					t.Errorf("%s of segment %d: expected %q, got %q", resource.Path, entry.MSN, expected, resource.Data)
				}
			}
		}
	}
	if records[104] == nil || records[105] == nil || records[107] == nil {
		t.Fatalf("expected the segments 104, 105 and 107, got %v", records)
	}
	return records
}

func TestBacklogBeforeARestartKeepsItsKeyAndSection(t *testing.T) {
	for _, entryCount := range []int{4, 10} { // With 4, segments expire in the outage.
		published := verifyResources(t, pullOnVirtualTime(t, "/a.m3u8", 8*time.Second, func(request *http.Request, elapsed time.Duration) string {
			return getOverwritingOriginBody(request, elapsed, entryCount)
		}))
		verifyResources(t, resumeFromRecords(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": published[100]}, 2*time.Second, func(request *http.Request, elapsed time.Duration) string {
			return getOverwritingOriginBody(request, elapsed+6*time.Second, entryCount)
		}))
	}
}
