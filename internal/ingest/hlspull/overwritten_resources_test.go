package hlspull

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// overwritingOrigin lists segments of 1 s, of which the newest is 100 at elapsed 0. They all name one resource.
type overwritingOrigin struct {
	// hasKey selects an AES-128 key as the resource, instead of an initialization section.
	hasKey bool
	// hasOpaqueKey serves a key file that does not decrypt the segments.
	hasOpaqueKey bool
	entryCount   int
	// The encoder overwrites the resource one second before it lists each of overwrittenMSNs.
	discontinuityMSNs, overwrittenMSNs []int
	// Requests fail from 1 s until outageEnd.
	outageEnd time.Duration
}

func (o overwritingOrigin) formatResource(msn int) string {
	version, _ := slices.BinarySearch(o.overwrittenMSNs, msn+1)
	return fmt.Sprintf("version %8d", version)
}

func (o overwritingOrigin) getBody(request *http.Request, elapsed time.Duration) string {
	endMSN, msn := 101+int(elapsed.Seconds()), 0
	if elapsed >= time.Second && elapsed < o.outageEnd {
		return ""
	} else if request.URL.Path == "/resource.bin" {
		return o.formatResource(endMSN)
	} else if _, err := fmt.Sscanf(request.URL.Path, "/%d.ts", &msn); err == nil {
		key := o.formatResource(msn)
		if o.hasOpaqueKey {
			key = strings.ToUpper(key)
		}
		block, _ := aes.NewCipher([]byte(key))
		body := append(fmt.Appendf(nil, "%16d", msn), bytes.Repeat([]byte{aes.BlockSize}, aes.BlockSize)...)
		cipher.NewCBCEncrypter(block, make([]byte, aes.BlockSize)).CryptBlocks(body, body)
		return string(body)
	}
	tag := map[bool]string{true: "KEY:METHOD=AES-128,", false: "MAP:"}[o.hasKey]
	text := fmt.Sprintf("%s#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-%sURI=\"resource.bin\"\n", mediaHeader, endMSN-o.entryCount, tag)
	for msn := endMSN - o.entryCount; msn < endMSN; msn++ {
		if slices.Contains(o.discontinuityMSNs, msn) {
			text += "#EXT-X-DISCONTINUITY\n"
		}
		text += fmt.Sprintf("#EXTINF:1,\n%d.ts\n", msn)
	}
	return text
}

// listRecords returns a record for each segment that the pull has output. The error names one with the wrong resource.
func (o overwritingOrigin) listRecords(uploads []timedUpload) (records []*segment.Record, violation error) {
	for _, upload := range uploads {
		if next := upload.whole; next != nil {
			records = append(records, newRecord(next))
			resource := next.Init
			if o.hasKey {
				resource = next.Keys[0].Resource
			}
			if expected := o.formatResource(int(next.Number)); string(resource.Data) != expected {
				violation = fmt.Errorf("resource of segment %d: expected %q, got %q", next.Number, expected, resource.Data)
			}
		}
	}
	return records, violation
}

func newRecord(published *hlspush.Segment) *segment.Record {
	return &segment.Record{Source: segment.NewSource(published.Number, published.Body), Init: published.Init, InitKeys: published.InitKeys, Keys: published.Keys}
}

// verifyPull checks that output has the segments in expected first, each with its resource, and the report of a loss if isLossExpected.
func (o overwritingOrigin) verifyPull(t *testing.T, output *timedRecorder, expected string, isLossExpected bool) []*segment.Record {
	t.Helper()
	records := o.verifySegments(t, output, expected)
	if strings.Contains(fmt.Sprint(output.problems), "has overwritten") != isLossExpected {
		t.Fatalf("expected the report of an overwritten file: %t, got %q", isLossExpected, output.problems)
	}
	return records
}

func (o overwritingOrigin) verifySegments(t *testing.T, output *timedRecorder, expected string) []*segment.Record {
	t.Helper()
	records, violation := o.listRecords(output.uploads)
	testutil.Must(t, violation)
	var actual string
	for _, record := range records {
		actual += fmt.Sprint(record.Source.Number, " ")
	}
	if !strings.HasPrefix(actual, expected) {
		t.Fatalf("expected the segments %s first, got %s and %q", expected, actual, output.problems)
	}
	return records
}

func TestNewStreamPublishesNoSegmentWithALaterKey(t *testing.T) {
	for name, test := range map[string]struct {
		origin   overwritingOrigin
		expected string
	}{
		"key":                         {overwritingOrigin{hasKey: true, discontinuityMSNs: []int{100}, overwrittenMSNs: []int{100}}, "100 101"},
		"section":                     {overwritingOrigin{discontinuityMSNs: []int{99}, overwrittenMSNs: []int{99}}, "99 100 101"},
		"two restarts":                {overwritingOrigin{discontinuityMSNs: []int{99, 100}, overwrittenMSNs: []int{99, 100}}, "100 101"},
		"restart that is not listed":  {overwritingOrigin{hasKey: true, discontinuityMSNs: []int{101}, overwrittenMSNs: []int{101}}, "101 102"},
		"no restart":                  {overwritingOrigin{hasKey: true}, "98 99 100 101"},
		"key that only players parse": {overwritingOrigin{hasKey: true, hasOpaqueKey: true}, "98 99 100 101"},
	} {
		t.Run(name, func(t *testing.T) {
			test.origin.entryCount = 10
			test.origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 3*time.Second, test.origin.getBody), test.expected, false)
		})
	}
}

func TestNewStreamStartsIfItsKeyIsOpaqueAndItsPlaylistConstant(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, hasOpaqueKey: true, entryCount: 10}
	origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 5*time.Second, func(request *http.Request, _ time.Duration) string {
		return origin.getBody(request, 0)
	}), "98 99 100", false)
}

func TestBacklogGetsNoResourceOfAnotherEncoderProcess(t *testing.T) {
	const outageEnd = 7 * time.Second // The playlist then ends with segment 107.
	for name, test := range map[string]struct {
		hasKey                             bool
		entryCount                         int
		discontinuityMSNs, overwrittenMSNs []int
		// expected has the first segments after 100.
		expected       string
		isLossExpected bool
	}{
		"key overwritten twice":         {true, 10, []int{103, 105}, []int{103, 105}, "101 102 105 106", true},
		"section overwritten twice":     {false, 10, []int{103, 105}, []int{103, 105}, "101 102 105 106", true},
		"key overwritten first":         {true, 10, []int{103, 105}, []int{103}, "101 102 103 104 105", false},
		"key overwritten last":          {true, 10, []int{103, 105}, []int{105}, "101 102 103 104 105", false},
		"key kept":                      {true, 10, []int{103, 105}, nil, "101 102 103 104 105", false},
		"section kept":                  {false, 10, []int{103, 105}, nil, "101 102 103 104 105", false},
		"first of two restarts expired": {true, 4, []int{102, 106}, []int{102, 106}, "106 107", true},
		"only restart expired":          {true, 4, []int{102}, []int{102}, "104 105 106", false},
		"restart that is not listed":    {true, 10, []int{108}, []int{108}, "101 102 103 104 105 106 107 108", false},
	} {
		t.Run(name, func(t *testing.T) {
			origin := overwritingOrigin{test.hasKey, false, test.entryCount, test.discontinuityMSNs, test.overwrittenMSNs, outageEnd}
			records := origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 10*time.Second, origin.getBody), "98 99 100 "+test.expected, test.isLossExpected)
			resumed := recordPull(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": records[2]}, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
				return origin.getBody(request, outageEnd+elapsed)
			})
			if test.entryCount == 10 {
				test.expected = "100 " + test.expected // The sequencer drops the repetition.
			}
			origin.verifyPull(t, resumed, test.expected, test.isLossExpected)
		})
	}
}

func TestNewStreamGetsNoSectionOfARestartThatIsNotListed(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, discontinuityMSNs: []int{101}, overwrittenMSNs: []int{101}}
	records, violation := origin.listRecords(pullOnVirtualTime(t, "/a.m3u8", 3*time.Second, origin.getBody))
	if len(records) == 0 {
		t.Fatal("expected an uploaded segment, got none")
	}
	testutil.Must(t, violation)
}
