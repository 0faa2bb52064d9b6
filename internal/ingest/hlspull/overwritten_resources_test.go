package hlspull

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestNewStreamPublishesNoSegmentWithALaterKey(t *testing.T) {
	// The pull starts when the playlist ends with segment 105, the first after the encoder has overwritten its key.
	uploads := pullOnVirtualTime(t, "/a.m3u8", time.Second/2, func(request *http.Request, _ time.Duration) string {
		return strings.Replace(getOverwritingOriginBody(request, 6*time.Second, 10), "#EXTINF:1,\n106.ts\n", "", 1)
	})
	var violation error
	bodies, hasNewestSegment := map[string]string{}, false
	for _, upload := range uploads {
		if bodies[upload.path] = upload.body; upload.path != "a.m3u8" {
			continue
		}
		media, err := playlist.ParseMedia([]byte(upload.body))
		testutil.Must(t, err)
		for _, entry := range media.Entries {
			if bodies[entry.URI] == "" {
				continue
			}
			hasNewestSegment = hasNewestSegment || entry.MSN == 105
			if expected, actual := fmt.Sprint("restarted=", entry.MSN >= 105), bodies[entry.Keys[0].Get("URI")]; actual != expected {
				violation = fmt.Errorf("key of segment %d: expected %q, got %q", entry.MSN, expected, actual)
			}
		}
	}
	if !hasNewestSegment {
		t.Fatalf("expected segment 105 to be listed, got %v", uploads)
	}
	testutil.ExpectFailure(t, "N227", violation)
}
