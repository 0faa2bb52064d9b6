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

func TestViewerWhoReturnsWithAHeldReloadCountsOnce(t *testing.T) {
	const segmentSeconds = 6
	figures, edges, identity := Figures{}, []*Tracker{newTestTracker(), newTestTracker()}, Identity{Token: "token", Stream: "final"}
	for second := range 60 {
		now, index := startTime.Add(time.Duration(second)*time.Second), second/segmentSeconds
		edge := edges[map[int]int{2: 1, 3: 1, 4: 1}[index]]
		if second%segmentSeconds == 0 {
			record := edge.Start(identity, Arrival{}, now)
			record.ObserveRequest(now, 0)
			record.ObserveVariant("720p", segmentSeconds*time.Second, MediaPosition{MSN: uint64(index)})
		} else if second == 4*segmentSeconds+1 {
			edges[0].Find("token").ObserveRequest(now, 0)
		} else if index == 4 {
			edges[0].Find("token").ObserveWait(now)
		}
		for _, edge := range edges {
			edge.Tick(now)
			figures.AddReports([]Report{edge.GetReport()}, now)
		}
	}
	if actual := figures.Summarize("final", time.Time{}); actual.PeakViewers != 1 {
		t.Errorf("expected a peak of 1, got %d", actual.PeakViewers)
	}
}
