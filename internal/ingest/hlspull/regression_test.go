package hlspull

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"
)

// restartingOrigin is an encoder with 1 s segments, a playlist of five, and no dates. Its times count from the start of the pull.
type restartingOrigin struct {
	// startedAt is negative. The encoder starts again at restartedAt, unless that is zero.
	startedAt, restartedAt time.Duration
	// Between faultStart and faultEnd, a playlist request gets the playlist of copiedAt, or 404 if that is zero.
	faultStart, faultEnd, copiedAt time.Duration
	// hasConstantInput gives both processes the same bytes.
	hasConstantInput bool
	// isSingleFile lists byte ranges of one file, always from MSN 0, as ffmpeg does.
	isSingleFile bool
}

func (o restartingOrigin) getBody(request *http.Request, elapsed time.Duration) string {
	process, startedAt := 1, o.startedAt
	if o.restartedAt > 0 && elapsed >= o.restartedAt+time.Second {
		process, startedAt = 2, o.restartedAt
	} else if o.restartedAt > 0 {
		elapsed = min(elapsed, o.restartedAt)
	}
	if request.URL.Path != "/a.m3u8" {
		if o.hasConstantInput {
			process = 0
		}
		if !o.isSingleFile {
			return fmt.Sprintf("segment %s of process %d", request.URL.Path, process)
		}
		var content string
		for msn := range int((elapsed - startedAt) / time.Second) {
			content += fmt.Sprintf("%d%4d", process, msn)
		}
		return content
	}
	if o.faultStart <= elapsed && elapsed < o.faultEnd {
		if elapsed = o.copiedAt; elapsed == 0 {
			return ""
		}
	}
	endMSN, text := int((elapsed-startedAt)/time.Second), mediaHeader
	if !o.isSingleFile {
		text += fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", max(0, endMSN-5))
	}
	for msn := max(0, endMSN-5); msn < endMSN; msn++ {
		if o.isSingleFile {
			text += fmt.Sprintf("#EXTINF:1,\n#EXT-X-BYTERANGE:5@%d\nall.ts\n", 5*msn)
		} else {
			text += fmt.Sprintf("#EXTINF:1,\n%d.ts\n", msn)
		}
	}
	return text
}

var localSegmentPattern = regexp.MustCompile(`a\.m3u8-(\d+)/(\d+)\.ts$`)

func TestPullTellsRestartsFromOldCopies(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		origin restartingOrigin
		// expected has the uploaded segments, with "|" at a restart.
		expected string
	}{
		"restart after one segment":     {restartingOrigin{startedAt: -second, restartedAt: 700 * time.Millisecond}, "0 | 0 1 2 3 4 5 6 7 8"},
		"restart after three segments":  {restartingOrigin{startedAt: -second, restartedAt: 2500 * time.Millisecond}, "0 1 2 | 0 1 2 3 4 5 6 7"},
		"restart with the same bytes":   {restartingOrigin{startedAt: -second, restartedAt: 4500 * time.Millisecond, hasConstantInput: true}, "0 1 2 3 4 | 0 1 2 3 4 5"},
		"restart of an old encoder":     {restartingOrigin{startedAt: -2000 * second, restartedAt: 1500 * time.Millisecond}, "1997 1998 1999 2000 | 0 1 2 3 4 5 6 7 8"},
		"unseen restart below the join": {restartingOrigin{startedAt: -25 * second, restartedAt: 1500 * time.Millisecond, faultStart: 2 * second, faultEnd: 5 * second}, "22 23 24 25 | 2 3 4 5 6 7 8"},
		"unseen restart that overtakes": {restartingOrigin{startedAt: -3 * second, restartedAt: 1500 * time.Millisecond, faultStart: 2 * second, faultEnd: 7 * second}, "0 1 2 3 | 2 3 4 5 6 7 8"},
		"outage":                        {restartingOrigin{startedAt: -3 * second, faultStart: 2 * second, faultEnd: 5 * second}, "0 1 2 3 4 5 6 7 8 9 10 11 12"},
		"single file":                   {restartingOrigin{startedAt: -3 * second, isSingleFile: true}, "0 1 2 3 4 5 6 7 8 9 10 11 12"},
		"single file with a copy":       {restartingOrigin{startedAt: -3 * second, isSingleFile: true, faultStart: 7 * second, faultEnd: 9 * second, copiedAt: 3 * second}, "0 1 2 3 4 5 6 7 8 9 10 11 12"},
		"single file with an outage":    {restartingOrigin{startedAt: -3 * second, isSingleFile: true, faultStart: second, faultEnd: 8 * second}, "0 1 2 4 5 6 7 8 9 10"},
		"single file with a restart":    {restartingOrigin{startedAt: -3 * second, isSingleFile: true, restartedAt: 3500 * time.Millisecond}, "0 1 2 3 4 5 | 0 1 2 3 4 5 6"},
		"copy of the first playlist":    {restartingOrigin{startedAt: -second, faultStart: 5 * second, faultEnd: 8 * second, copiedAt: 1}, "0 1 2 3 4 5 6 7 8 9 10"},
		"copy from before the join":     {restartingOrigin{startedAt: -50 * second, faultStart: 2 * second, faultEnd: 5 * second, copiedAt: -48 * second}, "47 48 49 50 51 52 53 54 55 56 57 58 59"},
	} {
		t.Run(name, func(t *testing.T) {
			var words []string
			restartCount := "1"
			for _, upload := range pullOnVirtualTime(t, "/a.m3u8", 10680*time.Millisecond, test.origin.getBody) {
				if match := localSegmentPattern.FindStringSubmatch(upload.path); match != nil {
					if match[1] != restartCount {
						words, restartCount = append(words, "|"), match[1]
					}
					words = append(words, match[2])
				}
			}
			if actual := strings.Join(words, " "); !strings.HasPrefix(actual, test.expected) || strings.Count(actual, "|") != strings.Count(test.expected, "|") {
				t.Errorf("expected %s, got %s", test.expected, actual)
			}
		})
	}
}
