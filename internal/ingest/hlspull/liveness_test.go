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

func TestKnownStreamOmitsTheOldSegmentsOfAnAppendedPlaylist(t *testing.T) {
	uploads := recordPullWithOptions(t, "/a.m3u8", Options{IsKnownStream: true}, 13*time.Second, func(request *http.Request, elapsed time.Duration) string {
		return restartingOrigin{startedAt: -10 * time.Second}.getBody(request, max(0, elapsed-10*time.Second))
	}).uploads
	if len(uploads) == 0 || !strings.HasSuffix(uploads[0].path, "/10.ts") {
		t.Errorf("expected a segment after the old segment 9 first, got %v", uploads)
	}
}

func TestLiveVariantReleasesTheOtherRenditionsOfAKnownStream(t *testing.T) {
	for _, appearedAt := range []time.Duration{0, 2 * time.Second} { // The playlist slow.m3u8 is constant from then.
		uploads := recordPullWithOptions(t, "/master.m3u8", Options{IsKnownStream: true}, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
			switch {
			case request.URL.Path == "/master.m3u8":
				return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nslow.m3u8\n"
			case request.URL.Path != "/slow.m3u8":
				return restartingOrigin{startedAt: -10 * time.Second}.getBody(request, elapsed)
			case elapsed < appearedAt:
				return ""
			}
			return formatLivePlaylist("slow", 0)
		}).uploads
		if len(selectUploads(uploads, "segment /slow100.ts")) != 1 {
			t.Errorf("appearedAt %s: expected one upload of slow100.ts, got %v", appearedAt, uploads)
		}
	}
}

func TestKnownStreamGetsTheLadderOfItsNextBroadcast(t *testing.T) {
	const startedAt, firstSegmentAt = 10500 * time.Millisecond, 11500 * time.Millisecond
	uploads := recordPullWithOptions(t, "/master.m3u8", Options{IsKnownStream: true}, 16*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path != "/master.m3u8" {
			return restartingOrigin{startedAt: -10 * time.Second}.getBody(request, max(0, elapsed-startedAt))
		}
		text := "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n"
		if elapsed >= firstSegmentAt {
			text += "#EXT-X-STREAM-INF:BANDWIDTH=2\nadded.m3u8\n"
		}
		return text
	}).uploads
	if len(selectUploads(uploads, "added.m3u8")) == 0 {
		t.Errorf("expected a multivariant playlist with the added variant, got %v", uploads)
	}
}
