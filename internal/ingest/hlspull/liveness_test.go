package hlspull

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestKnownStreamIsRelayedOnlyFromALiveSource(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		// The playlist is constant until startedAt, and has suffix for as long.
		startedAt    time.Duration
		suffix       string
		isSingleFile bool
	}{
		"live":                {0, "", false},
		"live single file":    {0, "", true},
		"ended":               {20 * second, "#EXT-X-ENDLIST\n", false},
		"stopped":             {20 * second, "", false},
		"stopped single file": {20 * second, "", true},
	} {
		origin := restartingOrigin{startedAt: -10 * second, isSingleFile: test.isSingleFile}
		uploads := recordPullWithOptions(t, "/a.m3u8", Options{IsKnownStream: true}, 25*second, func(request *http.Request, elapsed time.Duration) string {
			body := origin.getBody(request, max(0, elapsed-test.startedAt))
			if strings.HasSuffix(request.URL.Path, ".m3u8") && elapsed < test.startedAt {
				body += test.suffix
			}
			return body
		}).uploads
		if len(uploads) == 0 || uploads[0].elapsed < test.startedAt+second || uploads[0].elapsed > test.startedAt+2100*time.Millisecond {
			t.Errorf("%s: expected the first upload within 1.1 s of the next segment at %s, got %v", name, test.startedAt+second, uploads[:min(1, len(uploads))])
		}
	}
}
