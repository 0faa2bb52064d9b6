package hlspull

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// A backup origin that trails the first would send the same responses.
func TestUnseenRestartThatRepeatsItsBytesIsReported(t *testing.T) {
	origin := restartingOrigin{
		startedAt: -4 * time.Second, restartedAt: 12500 * time.Millisecond, faultStart: 13 * time.Second, faultEnd: 18 * time.Second, hasConstantInput: true,
	}
	var uploaded []string
	output := recordPull(t, "/a.m3u8", nil, 24*time.Second, origin.getBody)
	for _, upload := range output.uploads {
		if match := localSegmentPattern.FindStringSubmatch(upload.path); match != nil {
			uploaded = append(uploaded, match[1]+"/"+match[2])
		}
	}
	if !slices.Contains(uploaded, "1/15") {
		t.Fatalf("expected the first process's last segment, got %q", uploaded)
	}
	if uploaded[len(uploaded)-1] != "1/15" || !strings.Contains(fmt.Sprint(output.problems), "the pull waits for segment 16") {
		t.Errorf("expected no repetition and a report, got %q and %q", uploaded, output.problems)
	}
}
