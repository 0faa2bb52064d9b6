package hlspull

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var localPlaylistPattern = regexp.MustCompile(`[^/]*\.ts/|/\d+\.ts$`)

// checkVariant asserts that the segments of variant from firstMSN to 125 were each uploaded once, all for one local
// playlist and without a restart. It returns that playlist's path and restart count.
func checkVariant(t *testing.T, uploads []timedUpload, variant string, firstMSN int) (localPath string) {
	t.Helper()
	for msn := 100; msn <= 125; msn++ {
		selected := selectUploads(uploads, fmt.Sprintf("[%s_%d.ts]", variant, msn))
		if len(selected) > 1 || len(selected) == 0 && (msn == 100 || msn >= firstMSN) {
			t.Fatalf("expected segment %d of %s once, got %v", msn, variant, selected)
		}
		for _, upload := range selected {
			if actual := localPlaylistPattern.ReplaceAllString(upload.path, ""); msn == 100 {
				localPath = actual
			} else if actual != localPath {
				t.Fatalf("expected segment %d of %s in %s, got it in %s", msn, variant, localPath, actual)
			}
		}
	}
	return localPath
}

func TestOmittedVariantReturnsToItsRendition(t *testing.T) {
	for _, uriFormat := range []string{"%s.m3u8", "variant.m3u8?name=%s"} {
		uploads := pullOnVirtualTime(t, "/master.m3u8", 30*time.Second, func(request *http.Request, elapsed time.Duration) string {
			multivariant := "#EXTM3U\n"
			for index, variant := range []string{"low", "high"} {
				if uri := fmt.Sprintf(uriFormat, variant); variant == "low" && elapsed > 4*time.Second && elapsed < 7*time.Second {
					continue
				} else if multivariant += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d\n%s\n", index+1, uri); request.RequestURI == "/"+uri {
					return formatLivePlaylist(variant+"_", elapsed)
				}
			}
			if strings.HasSuffix(request.URL.Path, ".ts") {
				return "[" + request.URL.Path[1:] + "]"
			}
			return map[string]string{"/master.m3u8": multivariant}[request.URL.Path]
		})
		if low, high := checkVariant(t, uploads, "low", 108), checkVariant(t, uploads, "high", 100); low == high {
			t.Errorf("%s: both variants have the path %s", uriFormat, low)
		}
	}
}

func TestSessionIDInNamesChangesNoRendition(t *testing.T) {
	namePattern := regexp.MustCompile(`_w(\d+)_(low|high)(.*)`)
	var sessionCount atomic.Int64
	uploads := pullOnVirtualTime(t, "/master.m3u8", 30*time.Second, func(request *http.Request, elapsed time.Duration) string {
		switch match := namePattern.FindStringSubmatch(request.URL.Path); {
		case match == nil:
			return fmt.Sprintf("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1%[1]d\nchunklist_w%[1]d_low.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=9%[1]d\nchunklist_w%[1]d_high.m3u8\n", sessionCount.Add(1))
		case match[3] != ".m3u8":
			return "[" + match[2] + match[3] + "]"
		case elapsed > 5*time.Second && elapsed < 5150*time.Millisecond:
			return ""
		default:
			return formatLivePlaylist("media_w"+match[1]+"_"+match[2]+"_", elapsed)
		}
	})
	for _, variant := range []string{"low", "high"} {
		if actual, expected := checkVariant(t, uploads, variant, 100), "chunklist_"+variant+".m3u8-1"; actual != expected {
			t.Errorf("expected the path %s, which another publisher derives too, got %s", expected, actual)
		}
	}
}

func TestVariantThatAppearsLaterIsRelayed(t *testing.T) {
	uploads := pullOnVirtualTime(t, "/master.m3u8", 40*time.Second, func(request *http.Request, elapsed time.Duration) string {
		switch name := request.URL.Path[1:]; {
		case name == "master.m3u8" && elapsed < time.Second:
			return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n"
		case name == "master.m3u8":
			return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhigh.m3u8\n"
		case strings.HasSuffix(name, ".m3u8"):
			return formatLivePlaylist(name, elapsed)
		default:
			return "[" + name + "]"
		}
	})
	if len(selectUploads(uploads, "[high")) == 0 {
		t.Fatal("expected segments of the added variant")
	}
}
