package hlspull

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// verifyKeyUploads checks that output has the segments in expected first, each with its key, and reports those in withheldMSNs.
func (o overwritingOrigin) verifyKeyUploads(t *testing.T, output *timedRecorder, expected string, withheldMSNs ...int) {
	t.Helper()
	o.verifySegments(t, output, expected)
	for _, msn := range withheldMSNs {
		if !strings.Contains(fmt.Sprint(output.problems), fmt.Sprintf("segment %d of a.m3u8 ", msn)) {
			t.Errorf("expected a report of segment %d, got %q", msn, output.problems)
		}
	}
	if len(withheldMSNs) == 0 && len(output.problems) > 0 {
		t.Errorf("expected no problem, got %q", output.problems)
	}
}

func TestSegmentIsUploadedOnlyWithItsKey(t *testing.T) {
	for name, test := range map[string]struct {
		overwrittenMSNs []int
		expected        string
		withheldMSNs    []int
	}{
		"each segment has its own key":    {[]int{98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108}, "101 102 103 104 105 106", []int{99, 100}},
		"rotation before the start":       {[]int{100}, "100 101 102", []int{98, 99}},
		"later rotations are overwritten": {[]int{102, 105, 106, 107}, "98 99 100 101 102 103 104 105 106 107", nil},
	} {
		t.Run(name, func(t *testing.T) {
			origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: test.overwrittenMSNs}
			origin.verifyKeyUploads(t, recordPull(t, "/a.m3u8", nil, 8*time.Second, origin.getBody), test.expected, test.withheldMSNs...)
		})
	}
}

// getTwoKeysBody is getBody with a second key format.
func (o overwritingOrigin) getTwoKeysBody(request *http.Request, elapsed time.Duration) string {
	return strings.Replace(o.getBody(request, elapsed), "#EXTINF", "#EXT-X-KEY:METHOD=AES-128,KEYFORMAT=\"other\",URI=\"skd://key\"\n#EXTINF", 1)
}

func TestSegmentWhoseFirstRotatedKeyIsOverwrittenIsWithheld(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103, 104}}
	origin.verifyKeyUploads(t, recordPull(t, "/a.m3u8", nil, 8*time.Second, origin.getTwoKeysBody), "98 99 100 101 102 104 105", 103)
}

func TestOutageOfTheKeyServerLosesNoSegment(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103}}
	uploads := pullOnVirtualTime(t, "/a.m3u8", 12*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/resource.bin" && elapsed > time.Second && elapsed < 10500*time.Millisecond {
			return ""
		}
		return origin.getBody(request, elapsed)
	})
	for msn := 98; msn <= 111; msn++ {
		if _, isFound := findSegmentUpload(uploads, "a.m3u8", msn); !isFound {
			t.Errorf("expected an upload of segment %d, got none", msn)
		}
	}
	_, violation := origin.listRecords(uploads)
	testutil.Must(t, violation)
}

// ffmpeg's periodic_rekey reads the key when it begins a segment, so the file is up to two segments ahead of the playlist.
func TestNewStreamWithholdsSegmentsBeforeAKeyThatIsTwoSegmentsAhead(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{102}}
	origin.verifyKeyUploads(t, recordPull(t, "/a.m3u8", nil, 4*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/resource.bin" {
			elapsed += time.Second
		}
		return origin.getBody(request, elapsed)
	}), "102 103", 99, 100, 101)
}

func TestResumedPullWithholdsTheSegmentsOfALostKey(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 6, overwrittenMSNs: []int{101, 104}}
	records := origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 900*time.Millisecond, overwritingOrigin{hasKey: true, entryCount: 6}.getBody), "98 99 100", false)
	for outageEnd, expected := range map[time.Duration]string{5 * time.Second: "100 104 105 106", 7 * time.Second: "104 105 106"} {
		output := recordPull(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": records[2]}, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
			return origin.getBody(request, outageEnd+elapsed)
		})
		origin.verifyKeyUploads(t, output, expected, 102, 103)
	}
}

func TestWithheldSegmentIsUploadedOnceItsKeyIsServed(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103}}
	output := recordPull(t, "/a.m3u8", nil, 6*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/103.ts" && elapsed > 3200*time.Millisecond {
			t.Errorf("expected one request for segment 103, got another at %s", elapsed)
		}
		if elapsed > time.Second && elapsed < 3500*time.Millisecond && request.URL.Path == "/resource.bin" {
			return origin.formatResource(0) // A cache has the previous key.
		}
		return origin.getTwoKeysBody(request, elapsed)
	})
	origin.verifyKeyUploads(t, output, "98 99 100 101 102 103 104", 103)
}

// replaceKeyTag returns o.getBody with replacement instead of the start of the EXT-X-KEY tag.
func (o overwritingOrigin) replaceKeyTag(replacement string) func(*http.Request, time.Duration) string {
	return func(request *http.Request, elapsed time.Duration) string {
		return strings.Replace(o.getBody(request, elapsed), "#EXT-X-KEY:METHOD=AES-128,", replacement, 1)
	}
}

const sampleKeyTag = "#EXT-X-KEY:METHOD=SAMPLE-AES,"

func TestSampleKeyThatChangesAtADiscontinuityLosesNoSegment(t *testing.T) {
	for name, test := range map[string]struct {
		origin   overwritingOrigin
		expected string
	}{
		"listed":                 {overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{104}}, "101 102 103 104 105"},
		"listed after an outage": {overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{105}, outageEnd: 2 * time.Second}, "101 102 103 104 105"},
	} {
		t.Run(name, func(t *testing.T) {
			test.origin.hasKey, test.origin.overwrittenMSNs = true, test.origin.discontinuityMSNs
			test.origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 9*time.Second, test.origin.replaceKeyTag(sampleKeyTag)), test.expected, false)
		})
	}
}

// A record embeds no key for its section unless that key's method is AES-128.
func TestResumedPullKeepsABacklogWhoseSampleKeyPrecedesItsSection(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, discontinuityMSNs: []int{103, 105}}
	getBody := func(request *http.Request, elapsed time.Duration) string {
		return strings.Replace(origin.replaceKeyTag(sampleKeyTag)(request, elapsed), "#EXTINF", "#EXT-X-MAP:URI=\"0.ts\"\n#EXTINF", 1)
	}
	published := newRecord(pullOnVirtualTime(t, "/a.m3u8", 1500*time.Millisecond, getBody)[0].whole)
	origin.verifyPull(t, recordPull(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": published}, 2*time.Second, func(request *http.Request, elapsed time.Duration) string {
		return getBody(request, 7*time.Second+elapsed)
	}), "101 102 103 104 105 106", false)
}

func TestSampleKeyChangeIsReportedIfThePlaylistStops(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{104}}
	origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 8*time.Second, func(request *http.Request, elapsed time.Duration) string {
		return origin.replaceKeyTag(sampleKeyTag)(request, min(elapsed, 3*time.Second))
	}), "101 102", true)
}

func TestConsecutiveRotationsOfASampleKeyGiveNoSegmentAnotherKey(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, discontinuityMSNs: []int{106}, overwrittenMSNs: []int{104, 105}}
	origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 8*time.Second, origin.replaceKeyTag(sampleKeyTag)), "101 102 105 106 107", true)
}

func TestRotatedSampleKeyReachesOnlyItsOwnSegments(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10}
	origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 5*time.Second, origin.replaceKeyTag(sampleKeyTag)), "101 102 103 104", false)
	origin.overwrittenMSNs = []int{104}
	records := origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 7*time.Second, origin.replaceKeyTag(sampleKeyTag)), "101 102 104 105 106", true)
	resumed := recordPull(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": records[0]}, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
		return origin.replaceKeyTag(sampleKeyTag)(request, 5*time.Second+elapsed)
	})
	origin.verifyPull(t, resumed, "101 106 107", true)
}

func TestSampleKeyThatDiffersInEachResponseWithholdsNothing(t *testing.T) {
	origin, requestCount := overwritingOrigin{hasKey: true, entryCount: 10}, 0
	output := recordPull(t, "/a.m3u8", nil, 5*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/resource.bin" {
			if requestCount++; requestCount > 1 {
				return fmt.Sprintf("%16d", requestCount)
			}
		}
		return origin.replaceKeyTag(sampleKeyTag)(request, elapsed)
	})
	origin.verifyPull(t, output, "101 102 103 104", false)
}

func TestEncryptedSectionKeepsItsKeyWhenThatOfTheSegmentsRotates(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103}}
	output := recordPull(t, "/a.m3u8", nil, 6*time.Second, origin.replaceKeyTag(
		"#EXT-X-KEY:METHOD=AES-128,IV=0x01,URI=\"resource.bin\"\n#EXT-X-MAP:URI=\"0.ts\"\n#EXT-X-KEY:METHOD=AES-128,"))
	origin.verifyKeyUploads(t, output, "98 99 100 101 102 103 104 105")
	for _, upload := range output.uploads {
		if actual := string(upload.whole.InitKeys[0].Resource.Data); actual != origin.formatResource(0) {
			t.Errorf("expected %q as the key of the section, got %q", origin.formatResource(0), actual)
		}
	}
}

// The key may have changed at the expired discontinuity or at any segment since, so the backlog is reported.
func TestSampleKeyThatChangedWhileSegmentsExpiredReachesOnlyLaterSegments(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 4, discontinuityMSNs: []int{102}, overwrittenMSNs: []int{102}, outageEnd: 7 * time.Second}
	output := recordPull(t, "/a.m3u8", nil, 11*time.Second, origin.replaceKeyTag(sampleKeyTag))
	origin.verifyKeyUploads(t, output, "108 109", 104, 105, 106, 107)
}
