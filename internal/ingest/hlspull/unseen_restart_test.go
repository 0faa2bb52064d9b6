package hlspull

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestPullFollowsAnUnseenRestartThatRepeatsItsBytes(t *testing.T) {
	origin := restartingOrigin{
		startedAt: -4 * time.Second, restartedAt: 12500 * time.Millisecond, faultStart: 13 * time.Second, faultEnd: 18 * time.Second, hasConstantInput: true,
	}
	var uploaded []string
	for _, upload := range pullOnVirtualTime(t, "/a.m3u8", 24*time.Second, origin.getBody) {
		if match := localSegmentPattern.FindStringSubmatch(upload.path); match != nil {
			uploaded = append(uploaded, match[1]+"/"+match[2])
		}
	}
	if !slices.Contains(uploaded, "1/15") {
		t.Fatalf("expected the first process's last segment, got %q", uploaded)
	}
	var violation error
	if !slices.Contains(uploaded, "2/8") {
		violation = fmt.Errorf("expected the second process's segment 8 within 6 s of the origin's return, got %q", uploaded)
	}
	testutil.ExpectFailure(t, "K8", violation)
}
