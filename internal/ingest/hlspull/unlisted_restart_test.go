package hlspull

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// pullWithClearVariant pulls a ladder for duration. getBody serves a.m3u8, and getClearBody serves clear.m3u8, from which
// EXT-X-MAP is removed.
func pullWithClearVariant(t *testing.T, duration time.Duration, getBody, getClearBody func(*http.Request, time.Duration) string) []timedUpload {
	return pullLadder(t, duration, getBody, getClearBody).uploads
}

// pullLadder is pullWithClearVariant, but returns the whole output.
func pullLadder(t *testing.T, duration time.Duration, getBody, getClearBody func(*http.Request, time.Duration) string) *timedRecorder {
	return recordPull(t, "/master.m3u8", nil, duration, func(request *http.Request, elapsed time.Duration) string {
		switch request.URL.Path {
		case "/master.m3u8":
			return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nclear.m3u8\n"
		case "/clear.m3u8":
			return strings.Replace(getClearBody(request, elapsed), "#EXT-X-MAP:URI=\"resource.bin\"\n", "", 1)
		}
		return getBody(request, elapsed)
	})
}

// findSegmentUpload returns the first upload of segment msn of the playlist called name.
func findSegmentUpload(uploads []timedUpload, name string, msn int) (found timedUpload, isFound bool) {
	index := slices.IndexFunc(uploads, func(upload timedUpload) bool {
		return strings.HasSuffix(upload.path, fmt.Sprintf("/%s-1/%d.ts", name, msn))
	})
	if index < 0 {
		return timedUpload{}, false
	}
	return uploads[index], true
}

func TestLateRenditionWithASectionDoesNotDelayTheOthers(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{106}}
	uploads := pullWithClearVariant(t, 9*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/a.m3u8" && elapsed < 3*time.Second {
			return ""
		}
		return origin.getBody(request, 0)
	}, origin.getBody)
	if _, isFound := findSegmentUpload(uploads, "a.m3u8", 100); !isFound {
		t.Error("expected an upload of segment 100 of a.m3u8, got none")
	}
	for msn := 101; msn <= 108; msn++ {
		deadline := time.Duration(msn-100)*time.Second + 200*time.Millisecond
		if upload, isFound := findSegmentUpload(uploads, "clear.m3u8", msn); !isFound || upload.elapsed > deadline {
			t.Errorf("expected an upload of segment %d of clear.m3u8 by %s, got isFound %t and elapsed %s", msn, deadline, isFound, upload.elapsed)
		}
	}
}

func TestRejectedFirstUploadDoesNotAffectASlowerRendition(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10}
	uploads := pullWithClearVariant(t, 4*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.RawQuery == "slow" {
			time.Sleep(700*time.Millisecond - elapsed)
		} else if request.URL.Path == "/99.ts" {
			return rejectedBody
		}
		return origin.getBody(request, elapsed+800*time.Millisecond)
	}, func(request *http.Request, elapsed time.Duration) string {
		return strings.ReplaceAll(origin.getBody(request, elapsed), ".ts", ".ts?slow")
	})
	for _, msn := range []int{98, 99, 100, 101} {
		if _, isFound := findSegmentUpload(uploads, "clear.m3u8", msn); !isFound {
			t.Errorf("expected an upload of segment %d of clear.m3u8, got none", msn)
		}
	}
}

// Only the next segment shows that the section is not that of a restart which has yet to be listed.
func TestBacklogWithAnotherSectionIsRelayedWithTheNextSegmentAfterExpiry(t *testing.T) {
	origin := overwritingOrigin{entryCount: 4, discontinuityMSNs: []int{102}, overwrittenMSNs: []int{102}, outageEnd: 7 * time.Second}
	output := recordPull(t, "/a.m3u8", nil, 9*time.Second, origin.getBody)
	origin.verifyKeyUploads(t, output, "104 105 106 107 108", 98, 99, 100)
	if upload, _ := findSegmentUpload(output.uploads, "a.m3u8", 107); upload.elapsed > origin.outageEnd+time.Second+2*retryInterval {
		t.Errorf("expected segment 107 within %s of segment 108, got it %s after outageEnd", 2*retryInterval, upload.elapsed-origin.outageEnd)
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
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{108}, overwrittenMSNs: []int{108}}
	origin.verifyPull(t, origin.resumeAt(t, 7*time.Second, origin.getBody), "100 101 102 103 104 105 106 107 108", false)
}

// getRenamedBody is getBody, but the section is called second.bin from segment 103.
func (o overwritingOrigin) getRenamedBody(request *http.Request, elapsed time.Duration) string {
	if request.URL.Path == "/second.bin" {
		request.URL.Path = "/resource.bin"
	}
	return strings.Replace(o.getBody(request, elapsed), "#EXTINF:1,\n103.ts", "#EXT-X-MAP:URI=\"second.bin\"\n#EXTINF:1,\n103.ts", 1)
}

func TestBacklogWithAnUnchangedSectionWithoutACopyIsRelayed(t *testing.T) {
	t.Run("new name", func(t *testing.T) {
		origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{103, 105}}
		origin.verifyPull(t, origin.resumeAt(t, 7*time.Second, origin.getRenamedBody), "100 101 102 103 104 105 106", false)
	})
	t.Run("new session", func(t *testing.T) {
		origin := overwritingOrigin{entryCount: 4, discontinuityMSNs: []int{106}}
		origin.verifyPull(t, origin.resumeAt(t, 7*time.Second, func(request *http.Request, elapsed time.Duration) string {
			return strings.Replace(origin.getBody(request, elapsed), "resource.bin", fmt.Sprintf("resource.bin?session=%d", elapsed/(7*time.Second)), 1)
		}), "104 105 106 107", false)
	})
}

func TestBacklogGetsNoSectionOfALaterEncoderProcess(t *testing.T) {
	for name, test := range map[string]struct {
		origin    overwritingOrigin
		isRenamed bool
	}{
		"unlisted restart after expiry": {overwritingOrigin{entryCount: 4, discontinuityMSNs: []int{108}, overwrittenMSNs: []int{108}}, false},
		"unlisted second restart":       {overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{104, 108}, overwrittenMSNs: []int{104, 108}}, false},
		"section without a copy":        {overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{103, 105}, overwrittenMSNs: []int{105}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			getBody := test.origin.getBody
			if test.isRenamed {
				getBody = test.origin.getRenamedBody
			}
			records, violation := test.origin.listRecords(test.origin.resumeAt(t, 7*time.Second, getBody).uploads)
			if len(records) == 0 {
				t.Fatal("expected an uploaded segment, got none")
			}
			testutil.Must(t, violation)
		})
	}
}
