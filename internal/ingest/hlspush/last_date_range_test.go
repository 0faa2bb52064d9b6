package hlspush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestDateRangeThatFollowsTheLastSegmentIsPublished(t *testing.T) {
	const postRoll = `#EXT-X-DATERANGE:ID="post-roll",START-DATE="2030-05-18T15:00:00Z",CUE="POST"`
	checkPostRoll := func(laterSegmentCount int) error {
		f := newFixture(t)
		e := f.startEncoder("", 0, "a")
		e.startTime = f.now
		e.run(3)
		e.header = postRoll + "\n"
		e.run(laterSegmentCount)
		e.putEndList()
		f.advance(2 * time.Minute)
		records := f.published["a"]
		if kind := records[len(records)-1].Kind; kind != segment.KindEnd {
			t.Fatalf("expected the last record to be an end, got the kind %v", kind)
		}
		if !slices.ContainsFunc(records, func(sealed *segment.Segment) bool { return slices.Contains(sealed.Tags, postRoll) }) {
			return fmt.Errorf("no record has the post-roll; problems: %q", f.problems)
		}
		return nil
	}
	testutil.Must(t, checkPostRoll(1))
	testutil.ExpectFailure(t, "N491", checkPostRoll(0))
}
