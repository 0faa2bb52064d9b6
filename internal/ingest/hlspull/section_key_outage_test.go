package hlspull

import (
	"net/http"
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
	output := recordPull(t, "/a.m3u8", nil, 12*time.Second, failResourceUntil(9*time.Second, getBody))
	for _, record := range origin.verifySegments(t, output, "98 99 100 101 102 103 104 105 106") {
		if expected, actual := origin.formatResource(int(record.Source.Number)), string(record.InitKeys[0].Resource.Data); actual != expected {
			t.Errorf("segment %d: expected %q as the key of the section, got %q", record.Source.Number, expected, actual)
		}
	}
}
