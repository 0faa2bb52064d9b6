package hlspull

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestResumedSingleFilePullIgnoresAnOlderCachedPlaylist(t *testing.T) {
	const publishedBody = "1  19"
	findRepetition := func(cacheAge time.Duration) error {
		origin := restartingOrigin{startedAt: -20 * time.Second, faultEnd: time.Second, copiedAt: -cacheAge, isSingleFile: true}
		published := map[string]segment.Source{"a.m3u8": segment.NewSource(100, []byte(publishedBody))}
		for _, upload := range resumeOnVirtualTime(t, "/a.m3u8", published, 4*time.Second, origin.getBody) {
			if !localSegmentPattern.MatchString(upload.path) {
				continue
			}
			if upload.body < publishedBody {
				return fmt.Errorf("%s repeats the segment %q, which precedes the published %q", upload.path, upload.body, publishedBody)
			}
			return nil
		}
		t.Fatal("expected an uploaded segment, got none")
		return nil
	}
	testutil.Must(t, findRepetition(time.Second))
	testutil.ExpectFailure(t, "N200", findRepetition(2*time.Second))
}
