package hlspull

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestKeyThatRotatesUnderOneNameIsFetchedAgain(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103, 106}}
	output := recordPull(t, "/a.m3u8", nil, 10*time.Second, origin.getBody)
	origin.verifyPull(t, output, "98 99 100 101 102 103 104 105 106 107 108", false)

}

func TestResumedPullUploadsKeyThatRotatedDuringTheOutage(t *testing.T) {
	for _, rotationMSN := range []int{101, 104} {
		origin := overwritingOrigin{hasKey: true, entryCount: 6, overwrittenMSNs: []int{rotationMSN}}
		records := origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 900*time.Millisecond, overwritingOrigin{hasKey: true, entryCount: 6}.getBody), "98 99 100", false)
		uploads := resumeFromRecords(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": records[2]}, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
			return origin.getBody(request, 5*time.Second+elapsed)
		})
		origin.verifySegments(t, &timedRecorder{uploads: uploads}, "100 101 102 103 104 105 106")
	}
}

func TestKeyIsNotFetchedAgainForMediaWithOneByteOfPadding(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10}
	output := recordPull(t, "/a.m3u8", nil, 5500*time.Millisecond, func(request *http.Request, elapsed time.Duration) string {
		var msn uint64
		if _, err := fmt.Sscanf(request.URL.Path, "/%d.ts", &msn); err == nil {
			block, _ := aes.NewCipher([]byte(origin.formatResource(0)))
			body := fmt.Appendf(nil, "\x00\x00\x00\x1fstyp%23d\x01", msn)
			cipher.NewCBCEncrypter(block, binary.BigEndian.AppendUint64(make([]byte, 8), msn)).CryptBlocks(body, body)
			return string(body)
		}
		if request.URL.Path == "/resource.bin" && elapsed > 2*time.Second {
			t.Errorf("expected no request for the key after 2s, got one at %s", elapsed)
		}
		return origin.getBody(request, elapsed)
	})
	origin.verifyPull(t, output, "98 99 100 101 102 103 104 105", false)
}

func TestOpaqueKeyThatDiffersInEachResponseIsUploadedOnce(t *testing.T) {
	origin, keys := overwritingOrigin{hasKey: true, hasOpaqueKey: true, entryCount: 10}, map[string]bool{}
	uploads := pullOnVirtualTime(t, "/a.m3u8", 8*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/resource.bin" {
			return fmt.Sprintf("%16d", elapsed.Milliseconds())
		}
		return origin.getBody(request, elapsed)
	})
	for _, upload := range uploads {
		keys[string(upload.whole.Keys[0].Resource.Data)] = true
	}
	if len(keys) != 1 || len(uploads) < 9 {
		t.Errorf("expected at least 9 segments with one key, got %d with %d", len(uploads), len(keys))
	}
}

// The origin never serves the key of segment 103 while it lists that segment.
func TestSegmentWhoseKeyIsOverwrittenBeforeItIsListedIsReported(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103, 104}}
	origin.verifyKeyUploads(t, recordPull(t, "/a.m3u8", nil, 8*time.Second, origin.getBody), "98 99 100 101 102 104 105", 103)
}
