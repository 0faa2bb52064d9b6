package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/transport"
)

// countSharedResponses returns the segments that clients with one session's URLs get from edgeCount edges in 20 s, after their burst.
func countSharedResponses(t *testing.T, edgeCount int) (responseCount int) {
	var edges []*fixture
	for range edgeCount {
		edges = append(edges, newFixture(t))
	}
	path, subjects := edges[0].getSegmentPath(edges[0].join(edges[0].requireJWT("fan")), "high", 109), audience.NewSubjectTable()
	for second := range 40 {
		var reports []audience.Report
		for _, edge := range edges {
			edge.now = edge.now.Add(time.Second)
			for edge.start(path, transport.Request{}).result.Response != nil {
				responseCount += second / 20
			}
			edge.handler.audience.Tick(edge.now)
			reports = append(reports, edge.handler.audience.GetReport())
		}
		rules := subjects.AddReports(reports, func(string) int { return 0 }, edges[0].now)
		for _, edge := range edges {
			edge.handler.audience.Limits.Merge(rules)
		}
	}
	return responseCount
}

func TestSharedSessionHasOneByteRateOnAllEdges(t *testing.T) {
	if expected, actual := countSharedResponses(t, 1), countSharedResponses(t, 4); expected == 0 || actual > expected*11/10 || actual < expected*9/10 {
		t.Errorf("expected about the %d segments of one edge from four, got %d", expected, actual)
	}
}
