package hlspull

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestKeyThatRotatesUnderOneNameIsFetchedAgain(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103, 106}}
	output := recordPull(t, "/a.m3u8", nil, 10*time.Second, origin.getBody)
	origin.verifyPull(t, output, "98 99 100 101 102 103 104 105 106 107 108", false)
	if keyUploads := slices.DeleteFunc(output.uploads, func(upload timedUpload) bool { return !strings.Contains(upload.path, "key-") }); len(keyUploads) != 3 {
		t.Errorf("expected 3 uploads of the key, got %v", keyUploads)
	}
}

func TestOpaqueKeyThatDiffersInEachResponseIsUploadedOnce(t *testing.T) {
	origin, uploadCount := overwritingOrigin{hasKey: true, hasOpaqueKey: true, entryCount: 10}, 0
	for _, upload := range pullOnVirtualTime(t, "/a.m3u8", 8*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/resource.bin" {
			return fmt.Sprintf("%16d", elapsed.Milliseconds())
		}
		return origin.getBody(request, elapsed)
	}) {
		if strings.Contains(upload.path, "key-") {
			uploadCount++
		}
	}
	if uploadCount != 1 {
		t.Errorf("expected 1 upload of the key, got %d", uploadCount)
	}
}

func TestKeyThatIsOverwrittenBeforeItsOnlySegmentIsListedIsFetched(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103, 104}}
	uploads := pullOnVirtualTime(t, "/a.m3u8", 8*time.Second, origin.getBody)
	hasKey := func(msn int) bool {
		return slices.ContainsFunc(uploads, func(upload timedUpload) bool { return upload.body == origin.formatResource(msn) })
	}
	if !hasKey(104) {
		t.Fatal("expected an upload of the key of segment 104, got none")
	}
	var violation error
	if !hasKey(103) {
		violation = fmt.Errorf("expected an upload of %q, the key of segment 103, got none", origin.formatResource(103))
	}
	testutil.ExpectFailure(t, "N328", violation)
}
