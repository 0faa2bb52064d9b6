package hlspull

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestResumedPullFindsItsSegmentInASingleFile(t *testing.T) {
	origin := restartingOrigin{startedAt: -20 * time.Second, isSingleFile: true} // It lists the segments 15 to 19.
	for publishedIndex, expected := range map[int][]string{
		19: {"100=1  19"}, 16: {"100=1  16", "101=1  17", "102=1  18", "103=1  19"}, 9: {"102=1  15", "103=1  16", "104=1  17", "105=1  18", "106=1  19"},
	} {
		published := map[string]segment.Source{"a.m3u8": segment.NewSource(100, fmt.Appendf(nil, "1%4d", publishedIndex))}
		var actual []string
		for _, upload := range resumeOnVirtualTime(t, "/a.m3u8", published, 500*time.Millisecond, origin.getBody) {
			if match := localSegmentPattern.FindStringSubmatch(upload.path); match != nil {
				actual = append(actual, match[2]+"="+upload.body)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("after segment %d: expected %q, got %q", publishedIndex, expected, actual)
		}
	}
}
