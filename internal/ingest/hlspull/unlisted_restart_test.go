package hlspull

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestNewStreamWithASectionLosesNoSegmentToItsBuffer(t *testing.T) {
	origin := overwritingOrigin{entryCount: 3}
	output := recordPull(t, "/a.m3u8", nil, 3*time.Second, origin.getBody)
	origin.verifyPull(t, output, "98 99 100 101 102", false)
	if elapsed := output.uploads[0].elapsed; elapsed < time.Second || elapsed > 1100*time.Millisecond {
		t.Errorf("expected the first upload within 100ms of the next segment at 1s, got %s", elapsed)
	}
	origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 5*time.Second, func(request *http.Request, _ time.Duration) string {
		return origin.getBody(request, 0)
	}), "98 99 100", false)
}

func TestAllRenditionsOfANewStreamStartAtARestartThatWasNotListed(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{101}, overwrittenMSNs: []int{101}}
	for _, clearDelay := range []time.Duration{-300 * time.Millisecond, 0, 300 * time.Millisecond} {
		output := recordPull(t, "/master.m3u8", nil, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
			switch request.URL.Path {
			case "/master.m3u8":
				return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nclear.m3u8\n"
			case "/clear.m3u8":
				return strings.Replace(origin.getBody(request, max(0, elapsed-clearDelay)), "#EXT-X-MAP:URI=\"resource.bin\"\n", "", 1)
			}
			return origin.getBody(request, elapsed)
		})
		origin.verifyPull(t, output, "101 102", false)
		for _, upload := range output.uploads {
			if strings.Contains(upload.path, "/clear.m3u8-1/") {
				if !strings.HasSuffix(upload.path, "/101.ts") {
					t.Errorf("clearDelay %s: expected clear.m3u8 to start with segment 101, got %s", clearDelay, upload.path)
				}
				break
			}
		}
	}
}

// The restart is certain only at its second segment, which follows the buffer's timeout.
func TestNewStreamGetsNoSectionOfARestartWithLowerNumbers(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, overwrittenMSNs: []int{101}}
	uploads := pullOnVirtualTime(t, "/a.m3u8", 7*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if elapsed < 3*time.Second || request.URL.Path != "/a.m3u8" {
			return origin.getBody(request, 0)
		}
		return mediaHeader + "#EXT-X-MAP:URI=\"resource.bin\"\n#EXTINF:3,\n0.ts\n" + strings.Repeat("#EXTINF:3,\n1.ts\n", int(elapsed/(6*time.Second)))
	})
	if records, _ := origin.listRecords(t, uploads); len(records) != 2 || records[0].Source.Number != 0 {
		t.Errorf("expected only the segments 0 and 1, got %v", uploads)
	}
}

func TestNewStreamGetsNoSectionOfARestartThatHasOnlyParts(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{101}, overwrittenMSNs: []int{101}}
	origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
		body := origin.getBody(request, elapsed)
		if request.URL.Path == "/a.m3u8" && elapsed < time.Second {
			body += "#EXT-X-PART-INF:PART-TARGET=0.5\n#EXT-X-DISCONTINUITY\n#EXT-X-PART:DURATION=0.5,URI=\"101.ts\"\n"
		}
		return body
	}), "101 102", false)
}

func TestRestartWithHigherNumbersIsRelayedWithoutAWait(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, overwrittenMSNs: []int{500}}
	uploads := selectUploads(pullOnVirtualTime(t, "/a.m3u8", 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if elapsed < 2*time.Second {
			return origin.getBody(request, elapsed)
		}
		return overwritingOrigin{entryCount: 1, overwrittenMSNs: []int{500}}.getBody(request, 398*time.Second+elapsed)
	}), "/500.ts")
	if len(uploads) == 0 || uploads[0].elapsed > 2100*time.Millisecond {
		t.Errorf("expected a playlist with segment 500 within 100ms of its listing at 2s, got %v", uploads)
	}
}

// resumeAt pulls origin from outageEnd, after an earlier process has published segment 100.
func (o overwritingOrigin) resumeAt(t *testing.T, outageEnd time.Duration, getBody func(*http.Request, time.Duration) string) *timedRecorder {
	records := o.verifyPull(t, recordPull(t, "/a.m3u8", nil, 1500*time.Millisecond, getBody), "98 99 100", false)
	return recordPull(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": records[2]}, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
		return getBody(request, outageEnd+elapsed)
	})
}

func TestResumedPullGetsNoSectionOfARestartThatIsNotListed(t *testing.T) {
	for name, test := range map[string]struct {
		entryCount, restartMSN int
		expected               string
	}{
		"published segment is listed": {10, 108, "100 101 102 103 104 105 106 107 108"},
		"segments have expired":       {4, 108, "105 106 107 108"},
		"restart has expired":         {4, 103, "105 106 107 108"},
	} {
		t.Run(name, func(t *testing.T) {
			origin := overwritingOrigin{entryCount: test.entryCount, discontinuityMSNs: []int{test.restartMSN}, overwrittenMSNs: []int{test.restartMSN}}
			origin.verifyPull(t, origin.resumeAt(t, 7*time.Second, origin.getBody), test.expected, false)
		})
	}
}

func TestBacklogGetsNoOverwrittenSectionWithANewName(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{103, 105}, overwrittenMSNs: []int{105}}
	origin.verifyPull(t, origin.resumeAt(t, 7*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/second.bin" {
			request.URL.Path = "/resource.bin"
		}
		return strings.Replace(origin.getBody(request, elapsed), "#EXTINF:1,\n103.ts", "#EXT-X-MAP:URI=\"second.bin\"\n#EXTINF:1,\n103.ts", 1)
	}), "100 101 102 105 106", true)
}

func TestBacklogGetsNoSectionOfASecondRestartThatIsNotListed(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{104, 108}, overwrittenMSNs: []int{104, 108}}
	records, violation := origin.listRecords(t, origin.resumeAt(t, 7*time.Second, origin.getBody).uploads)
	if len(records) == 0 {
		t.Fatal("expected an uploaded segment, got none")
	}
	testutil.ExpectFailure(t, "N227", violation)
}
