package hlspull

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestResumedSingleFilePullNeitherRepeatsNorOmits(t *testing.T) {
	const second = time.Second
	old := restartingOrigin{startedAt: -20 * second} // It lists the segments 15 to 19 at first.
	for name, test := range map[string]struct {
		origin          restartingOrigin
		publishedNumber uint64
		publishedBody   string
		// Until faultEnd, a request for failingRange gets 404, and each other range takes delay.
		failingRange    string
		faultEnd, delay time.Duration
		// expected has the first uploads as NUMBER=INDEX, where INDEX counts the segments of the file.
		expected string
	}{
		"one failed request":           {old, 100, "1  18", "bytes=90-94", 100 * time.Millisecond, 0, "100=18 101=19 102=20"},
		"failures for two seconds":     {old, 100, "1  18", "bytes=90-94", 2 * second, 0, "100=18 101=19 102=20"},
		"failures of a later segment":  {old, 100, "1  16", "bytes=95-99", time.Hour, 0, "100=16 101=17 102=18 104=20"},
		"slow responses":               {old, 100, "1  19", "", 2 * second, 1500 * time.Millisecond, "100=19 101=20 102=21"},
		"expired in the first window":  {restartingOrigin{startedAt: -12 * second}, 3, "1   3", "", 0, 0, "5=7 6=8 7=9"},
		"only the published expired":   {old, 100, "1  14", "", 0, 0, "101=15 102=16 103=17"},
		"expired range is not served":  {old, 100, "1   9", "bytes=70-74", time.Hour, 0, "102=15 103=16 104=17"},
		"previous playlist from cache": {restartingOrigin{startedAt: -20 * second, faultEnd: second, copiedAt: -second}, 100, "1  19", "", 0, 0, "100=19 101=20 102=21"},
		"restarted encoder":            {restartingOrigin{startedAt: -2 * second}, 100, "0  19", "", 0, 0, "0=0 1=1 2=2"},
	} {
		test.origin.isSingleFile = true
		published := map[string]segment.Source{"a.m3u8": segment.NewSource(test.publishedNumber, []byte(test.publishedBody))}
		var actual []string
		for _, upload := range resumeOnVirtualTime(t, "/a.m3u8", published, 6*second, func(request *http.Request, elapsed time.Duration) string {
			if requested := request.Header.Get("Range"); requested != "" && elapsed < test.faultEnd {
				if requested == test.failingRange {
					return ""
				}
				time.Sleep(test.delay)
			}
			return test.origin.getBody(request, elapsed)
		}) {
			if match := localSegmentPattern.FindStringSubmatch(upload.path); match != nil {
				actual = append(actual, fmt.Sprintf("%s=%s", match[2], strings.TrimSpace(upload.body[1:])))
			}
		}
		if text := strings.Join(actual, " "); !strings.HasPrefix(text, test.expected) {
			t.Errorf("%s: expected %s first, got %s", name, test.expected, text)
		}
	}
}
