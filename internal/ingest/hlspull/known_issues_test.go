package hlspull

import (
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// The origin serves the key of segment 101, which it never lists. A key that only players parse would decrypt no segment either.
func TestNewPullOfAStoppedOriginGivesNoSegmentALaterKey(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{101}}
	_, violation := origin.listRecords(pullOnVirtualTime(t, "/a.m3u8", 6*time.Second, func(request *http.Request, _ time.Duration) string {
		return origin.getBody(request, 0)
	}))
	testutil.ExpectFailure(t, "N328", violation)
}

// Both encoders take their numbers from the clock, so the second one's playlists continue those of the first.
func TestSecondEncoderOfAPulledOriginKeepsItsSection(t *testing.T) {
	origin := overwritingOrigin{entryCount: 10, overwrittenMSNs: []int{104}}
	_, violation := origin.listRecords(pullOnVirtualTime(t, "/a.m3u8", 8*time.Second, origin.getBody))
	testutil.ExpectFailure(t, "N436", violation)
}
