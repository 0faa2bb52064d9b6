package hlspull

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// measureLongestPartInterval returns the longest interval between the uploads of two parts. The origin has segments of 4 s,
// parts of 500 ms and a constant SAMPLE-AES key, whose requests it does not answer after keyOutageStart.
func measureLongestPartInterval(t *testing.T, keyOutageStart time.Duration) (longest time.Duration) {
	const partDuration, partsPerSegment = 500 * time.Millisecond, 8
	uploads := selectUploads(pullOnVirtualTime(t, "/a.m3u8", 15*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/key.bin" {
			if elapsed > keyOutageStart {
				<-request.Context().Done()
			}
			return "0123456789abcdef"
		} else if request.URL.Path != "/a.m3u8" {
			return "media " + request.URL.Path
		}
		text := "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=1.5\n#EXT-X-PART-INF:PART-TARGET=0.5\n" + sampleKeyTag + "URI=\"key.bin\"\n"
		for index := range partsPerSegment + int(elapsed/partDuration) {
			if text += fmt.Sprintf("#EXT-X-PART:DURATION=0.5,URI=\"part%d.ts\"\n", index); (index+1)%partsPerSegment == 0 {
				text += fmt.Sprintf("#EXTINF:4,\n%d.ts\n", index/partsPerSegment)
			}
		}
		return text
	}), "media /part")
	if len(uploads) < 4*partsPerSegment {
		t.Fatalf("expected at least %d uploaded parts, got %d", 4*partsPerSegment, len(uploads))
	}
	for index, upload := range uploads[1:] {
		longest = max(longest, upload.elapsed-uploads[index].elapsed)
	}
	return longest
}

func TestUnansweredRequestForAConstantSampleKeyDelaysNoPart(t *testing.T) {
	verifyInterval := func(longest time.Duration) error {
		if longest >= 1500*time.Millisecond {
			return fmt.Errorf("expected each part within PART-HOLD-BACK=1.5 of its predecessor, got an interval of %s", longest)
		}
		return nil
	}
	testutil.Must(t, verifyInterval(measureLongestPartInterval(t, time.Hour)))
	testutil.ExpectFailure(t, "N386", verifyInterval(measureLongestPartInterval(t, time.Second)))
}

// The stream starts just after a.m3u8 has listed a discontinuity.
func TestRenditionThatTrailsByOverTwoSegmentsStartsAtTheSameDiscontinuity(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{103}}
	verifyStart := func(lag time.Duration) error {
		uploads := pullWithClearVariant(t, 8*time.Second, func(request *http.Request, elapsed time.Duration) string {
			return origin.getBody(request, elapsed+3*time.Second)
		}, func(request *http.Request, elapsed time.Duration) string {
			return origin.getBody(request, elapsed+3*time.Second-lag)
		})
		startsBefore := map[string]bool{}
		for _, name := range []string{"a.m3u8", "clear.m3u8"} {
			if _, isFound := findSegmentUpload(uploads, name, 103); !isFound {
				t.Fatalf("expected an upload of segment 103 of %s, got none", name)
			}
			_, startsBefore[name] = findSegmentUpload(uploads, name, 102)
		}
		if startsBefore["a.m3u8"] != startsBefore["clear.m3u8"] {
			return fmt.Errorf("expected segment 102 in both renditions or in neither, got %v", startsBefore)
		}
		return nil
	}
	testutil.Must(t, verifyStart(0))
	testutil.ExpectFailure(t, "N388", verifyStart(2500*time.Millisecond))
}

func TestSegmentThatIsRetriedAcrossARestartKeepsItsSection(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{104}, overwrittenMSNs: []int{104}}
	uploads := pullOnVirtualTime(t, "/a.m3u8", 7*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if strings.HasSuffix(request.URL.Path, ".ts") && elapsed > 1400*time.Millisecond && elapsed < 4400*time.Millisecond {
			return ""
		}
		return origin.getBody(request, elapsed)
	})
	records, violation := origin.listRecords(t, uploads)
	if len(records) == 0 || records[len(records)-1].Source.Number < 105 {
		t.Fatalf("expected uploads up to segment 105, got %d segments", len(records))
	}
	testutil.ExpectFailure(t, "N391", violation)
}

func TestRestartWhoseSectionCannotBeFetchedDoesNotGetTheEarlierOne(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{104}, overwrittenMSNs: []int{104}}
	records, violation := origin.listRecords(t, pullOnVirtualTime(t, "/a.m3u8", 12*time.Second, failResourceUntil(9*time.Second, origin.getBody)))
	if len(records) == 0 || records[len(records)-1].Source.Number < 110 {
		t.Fatalf("expected uploads up to segment 110, got %d segments", len(records))
	}
	testutil.ExpectFailure(t, "N394", violation)
}
