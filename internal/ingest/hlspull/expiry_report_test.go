package hlspull

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestExpiryReportHasARangeOnlyIfTheCountIsKnown(t *testing.T) {
	for expected, test := range map[string]struct {
		isSingleFile bool
		published    segment.Source
	}{
		"segments 12 to 14":                     {false, segment.NewSource(11, []byte("segment /11.ts of process 1"))},
		"one or more segments after segment 11": {true, segment.NewSource(11, []byte("1  11"))},
	} {
		origin := restartingOrigin{startedAt: -20 * time.Second, isSingleFile: test.isSingleFile} // It lists the segments 15 to 19.
		actual := recordPull(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": {Source: test.published}}, time.Second, origin.getBody).problems
		if expected = "pull: " + expected + " of a.m3u8 were not published: they expired while the publisher was down"; !slices.Equal(actual, []string{expected}) {
			t.Errorf("expected the problem %q, got %q", expected, actual)
		}
	}
}
