package hlspull

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// verifyKeyUploads checks that output has the segments in expected first, and that the key of each was uploaded under its URI
// before a playlist listed it. hlspush selects among those uploads.
func (o overwritingOrigin) verifyKeyUploads(t *testing.T, output *timedRecorder, expected string, withheldMSNs ...int) {
	t.Helper()
	bodies, actual := map[string][]string{}, ""
	for _, upload := range output.uploads {
		if bodies[upload.path] = append(bodies[upload.path], upload.body); upload.path != "a.m3u8" {
			continue
		}
		media, err := playlist.ParseMedia([]byte(upload.body))
		testutil.Must(t, err)
		for _, entry := range media.Entries {
			if bodies[entry.URI] == nil {
				continue
			}
			if keys, key := bodies[entry.Keys[0].Get("URI")], o.formatResource(int(entry.MSN)); !slices.Contains(keys, key) {
				t.Errorf("expected the key %q for segment %d, got %q", key, entry.MSN, keys)
			}
			actual += fmt.Sprint(entry.MSN, " ")
			delete(bodies, entry.URI)
		}
	}
	if !strings.HasPrefix(actual, expected) {
		t.Errorf("expected the segments %s first, got %s", expected, actual)
	}
	for _, msn := range withheldMSNs {
		if !strings.Contains(fmt.Sprint(output.problems), fmt.Sprintf("segment %d of a.m3u8 is withheld", msn)) {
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
		"first rotation is overwritten":   {[]int{103, 104}, "98 99 100 101 102 104 105", []int{103}},
		"later rotations are overwritten": {[]int{102, 105, 106, 107}, "98 99 100 101 102 103 104 105 106 107", nil},
	} {
		t.Run(name, func(t *testing.T) {
			origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: test.overwrittenMSNs}
			origin.verifyKeyUploads(t, recordPull(t, "/a.m3u8", nil, 8*time.Second, origin.getBody), test.expected, test.withheldMSNs...)
		})
	}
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
		return origin.getBody(request, elapsed)
	})
	origin.verifyKeyUploads(t, output, "98 99 100 101 102 103 104", 103)
}

// replaceKeyTag returns o.getBody with replacement instead of the start of the EXT-X-KEY tag.
func (o overwritingOrigin) replaceKeyTag(replacement string) func(*http.Request, time.Duration) string {
	return func(request *http.Request, elapsed time.Duration) string {
		return strings.Replace(o.getBody(request, elapsed), "#EXT-X-KEY:METHOD=AES-128,", replacement, 1)
	}
}

func TestRotatedSampleKeyReachesOnlyItsOwnSegments(t *testing.T) {
	const sampleKeyTag = "#EXT-X-KEY:METHOD=SAMPLE-AES,"
	origin := overwritingOrigin{hasKey: true, entryCount: 10}
	origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 5*time.Second, origin.replaceKeyTag(sampleKeyTag)), "98 99 100 101 102 103 104", false)
	origin.overwrittenMSNs = []int{104}
	records := origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 7*time.Second, origin.replaceKeyTag(sampleKeyTag)), "98 99 100 101 102 104 105 106", true)
	resumed := recordPull(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": records[2]}, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
		return origin.replaceKeyTag(sampleKeyTag)(request, 5*time.Second+elapsed)
	})
	origin.verifyPull(t, resumed, "106 107", true)
}

func TestSampleKeyThatDiffersInEachResponseWithholdsNothing(t *testing.T) {
	origin, requestCount := overwritingOrigin{hasKey: true, entryCount: 10}, 0
	output := recordPull(t, "/a.m3u8", nil, 5*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/resource.bin" {
			if requestCount++; requestCount > 1 {
				return fmt.Sprintf("%16d", requestCount)
			}
		}
		return origin.replaceKeyTag("#EXT-X-KEY:METHOD=SAMPLE-AES,")(request, elapsed)
	})
	origin.verifyPull(t, output, "98 99 100 101 102 103 104", false)
}

func TestEncryptedSectionKeepsItsKeyWhenThatOfTheSegmentsRotates(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103}}
	output := recordPull(t, "/a.m3u8", nil, 6*time.Second, origin.replaceKeyTag(
		"#EXT-X-KEY:METHOD=AES-128,IV=0x01,URI=\"resource.bin\"\n#EXT-X-MAP:URI=\"0.ts\"\n#EXT-X-KEY:METHOD=AES-128,"))
	origin.verifyKeyUploads(t, output, "98 99 100 101 102 103 104 105")
	playlists := selectUploads(output.uploads, "#EXTINF")
	media, err := playlist.ParseMedia([]byte(playlists[len(playlists)-1].body))
	testutil.Must(t, err)
	for _, upload := range output.uploads {
		if upload.path == media.Entries[0].MapKeys[0].Get("URI") && upload.body != origin.formatResource(0) {
			t.Errorf("expected %q as the key of the section, got %q", origin.formatResource(0), upload.body)
		}
	}
}
