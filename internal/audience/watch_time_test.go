package audience

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

func TestViewersWhoAlternateBetweenEdgesCountOnce(t *testing.T) {
	const viewerCount, secondCount = 10, 60
	for _, segmentsPerEdge := range []int{1, 2, 3} {
		figures, edges := Figures{}, []*Tracker{newTestTracker(), newTestTracker()}
		for step := range (secondCount + 10) * viewerCount {
			now, viewer, second := startTime.Add(time.Duration(step)*time.Second/viewerCount), step%viewerCount, step/viewerCount
			if second < secondCount {
				requestSegment(edges[(second+viewer)/segmentsPerEdge%2], Identity{Token: fmt.Sprint(viewer), Stream: "final"}, now)
			}
			for _, edge := range edges {
				edge.Tick(now)
				figures.AddReports([]Report{edge.GetReport()}, now)
			}
		}
		if actual := figures.Summarize("final", time.Time{}); actual.PeakViewers > viewerCount || actual.PeakViewers < viewerCount*countedShare ||
			math.Abs(actual.WatchSeconds/(viewerCount*secondCount)-1) > 0.02 {
			t.Errorf("%d segments per edge: expected a peak of %d and %d s, got %d and %g s",
				segmentsPerEdge, viewerCount, viewerCount*secondCount, actual.PeakViewers, actual.WatchSeconds)
		}
	}
}

func TestMovedSessionCountsAtMostOneSegmentBeforeItsFirstMediaRequest(t *testing.T) {
	for wait, expectedSeconds := range map[time.Duration]float64{0: 0, 500 * time.Millisecond: 0.5, 3 * time.Second: 1} {
		edge, identity, now := newTestTracker(), Identity{Token: "token", Stream: "final"}, startTime.Add(wait)
		edge.Start(identity, Arrival{}, startTime)
		requestSegment(edge, identity, now)
		edge.Tick(now)
		if actual := edge.GetReport().Streams["final"]; actual.WatchSeconds != expectedSeconds || slices.Max(actual.RecentViewers[:]) != 0 {
			t.Errorf("wait of %v: expected %g s of watch time and no viewer, got %+v", wait, expectedSeconds, actual)
		}
	}
}
