package audience

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// A relay reports only to its parent, so an origin that lacks its link to the other receives one subtree's reports.
func TestPeakIncludesBothSubtreesAfterTheOriginsWereSeparated(t *testing.T) {
	const viewerCount, lastViewerSecond, healedSecond = 40, 20, 45
	edges, origins := []*Tracker{newTestTracker(), newTestTracker()}, []Figures{{}, {}}
	for second := range 60 {
		now := startTime.Add(time.Duration(second) * time.Second)
		for index := 0; index < viewerCount && second <= lastViewerSecond; index++ {
			requestSegment(edges[index%2], Identity{Token: fmt.Sprint(index), Stream: "final", IssuedAt: startTime}, now)
		}
		for index, edge := range edges {
			edge.Tick(now)
			if origins[index].AddReports([]Report{edge.GetReport()}, now); second >= healedSecond {
				origins[1-index].AddReports([]Report{edge.GetReport()}, now)
			}
		}
	}
	origins[0].Merge(origins[1])
	summary := origins[0].Summarize("final", time.Time{})
	if summary.Sessions != viewerCount || summary.PeakViewers < viewerCount/2 || summary.PeakViewers > viewerCount {
		t.Fatalf("expected %d sessions and a peak from %d to %[1]d, got %[3]d and %d", viewerCount, viewerCount/2, summary.Sessions, summary.PeakViewers)
	}
	var violation error
	if summary.PeakViewers != viewerCount {
		violation = fmt.Errorf("expected a peak of %d viewers, got %d", viewerCount, summary.PeakViewers)
	}
	testutil.ExpectFailure(t, "N356", violation)
}
