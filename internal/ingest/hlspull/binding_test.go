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
// parts of 500 ms and a constant SAMPLE-AES key, whose requests it does not answer for 5 s from keyOutageStart.
func measureLongestPartInterval(t *testing.T, keyOutageStart time.Duration) (longest time.Duration, problems []string) {
	const partDuration, partsPerSegment = 500 * time.Millisecond, 8
	output := recordPull(t, "/a.m3u8", nil, 15*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/key.bin" {
			if elapsed > keyOutageStart && elapsed < keyOutageStart+5*time.Second {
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
	})
	uploads := selectUploads(output.uploads, "media /part")
	if len(uploads) < 3*partsPerSegment {
		t.Fatalf("expected at least %d uploaded parts, got %d", 3*partsPerSegment, len(uploads))
	}
	for index, upload := range uploads[1:] {
		longest = max(longest, upload.elapsed-uploads[index].elapsed)
	}
	return longest, output.problems
}

// Only the response shows that the key has not rotated, so the parts wait for it.
func TestPartsThatWaitForTheirSampleKeyAreReported(t *testing.T) {
	if longest, problems := measureLongestPartInterval(t, time.Hour); longest >= 1500*time.Millisecond || len(problems) > 0 {
		t.Errorf("expected each part within PART-HOLD-BACK=1.5 of its predecessor and no problem, got %s and %q", longest, problems)
	}
	if _, problems := measureLongestPartInterval(t, time.Second); !strings.Contains(fmt.Sprint(problems), "request for its SAMPLE-AES key") {
		t.Errorf("expected a report of the wait, got %q", problems)
	}
}

// The stream starts near a discontinuity, at which the section or the key of a.m3u8 changes. Either rendition may trail.
func TestRenditionsThatStartOnBothSidesOfADiscontinuityGetEqualSequenceNumbers(t *testing.T) {
	for _, hasKey := range []bool{false, true} {
		for _, restartMSN := range []int{102, 103, 104} {
			for _, lag := range []time.Duration{-3000, 0, 500, 2500, 3000} {
				t.Run(fmt.Sprintf("hasKey=%t,restartMSN=%d,lag=%dms", hasKey, restartMSN, lag), func(t *testing.T) {
					origin := overwritingOrigin{hasKey: hasKey, entryCount: 10, discontinuityMSNs: []int{restartMSN}, overwrittenMSNs: []int{restartMSN}}
					expectEqualSequences(t, pullLadder(t, 10*time.Second, func(request *http.Request, elapsed time.Duration) string {
						return origin.getBody(request, elapsed+3*time.Second)
					}, func(request *http.Request, elapsed time.Duration) string {
						return strings.Replace(origin.getBody(request, elapsed+3*time.Second-lag*time.Millisecond), `AES-128,URI="resource.bin"`, "NONE", 1)
					}), 108)
				})
			}
		}
	}
}

func TestSegmentThatIsRetriedAcrossARestartKeepsItsSection(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{104}, overwrittenMSNs: []int{104}}
	uploads := pullOnVirtualTime(t, "/a.m3u8", 7*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if strings.HasSuffix(request.URL.Path, ".ts") && elapsed > 1400*time.Millisecond && elapsed < 4400*time.Millisecond {
			return ""
		}
		return origin.getBody(request, elapsed)
	})
	records, violation := origin.listRecords(uploads)
	if len(records) == 0 || records[len(records)-1].Source.Number < 105 {
		t.Fatalf("expected uploads up to segment 105, got %d segments", len(records))
	}
	testutil.Must(t, violation)
}

func TestRestartWhoseSectionCannotBeFetchedDoesNotGetTheEarlierOne(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{104}, overwrittenMSNs: []int{104}}
	records, violation := origin.listRecords(pullOnVirtualTime(t, "/a.m3u8", 12*time.Second, failResourceUntil(9*time.Second, origin.getBody)))
	if len(records) == 0 || records[len(records)-1].Source.Number < 110 {
		t.Fatalf("expected uploads up to segment 110, got %d segments", len(records))
	}
	testutil.Must(t, violation)
}
