package hlspull

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

// failResourceUntil returns getBody, but with 404 for resource.bin from 1 s until outageEnd.
func failResourceUntil(outageEnd time.Duration, getBody func(*http.Request, time.Duration) string) func(*http.Request, time.Duration) string {
	return func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/resource.bin" && elapsed >= time.Second && elapsed < outageEnd {
			return ""
		}
		return getBody(request, elapsed)
	}
}

// The discontinuity is listed at 4 s, so the requests for the section's key end at 8 s, and those for the segments' key succeed.
func TestEncryptedSectionGetsTheKeyThatArrivesAfterItsOwnRequestsFailed(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, discontinuityMSNs: []int{104}, overwrittenMSNs: []int{104}}
	getBody := origin.replaceKeyTag("#EXT-X-KEY:METHOD=AES-128,IV=0x01,URI=\"resource.bin\"\n#EXT-X-MAP:URI=\"0.ts\"\n#EXT-X-KEY:METHOD=AES-128,")
	var sectionKey string
	for _, upload := range pullOnVirtualTime(t, "/a.m3u8", 12*time.Second, failResourceUntil(9*time.Second, getBody)) {
		if strings.Contains(upload.path, "/mapkey-") {
			sectionKey = upload.body
		} else if expected := origin.formatResource(104); upload.body == expected {
			if sectionKey != expected {
				t.Errorf("expected %q as the key of the section before that of the segments, got %q", expected, sectionKey)
			}
			return
		}
	}
	t.Error("expected an upload of the key of segment 104, got none")
}
