package peer

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/credentials"
)

// countForwardedAudiences returns how many of each edge's audience reports a parent passes on in 20 s. The first edge has session samples.
func countForwardedAudiences(t *testing.T, edgeCount int, mode SummaryMode) map[string]int {
	counts := map[string]int{}
	synctest.Test(t, func(*testing.T) {
		server := &Server{watchers: map[*watcher]struct{}{}}
		for index := range edgeCount {
			server.watchers[&watcher{identity: credentials.Identity{Name: fmt.Sprint("edge-", index), Role: credentials.RoleEdge}}] = struct{}{}
		}
		for range 20 {
			time.Sleep(reportInterval)
			for w := range server.watchers {
				server.recordReport(w, Report{IsParent: true, Summaries: []Summary{{
					Name: w.identity.Name, Status: json.RawMessage("{}"), Audience: json.RawMessage("{}"), HasSessionSamples: w.identity.Name == "edge-0",
				}}})
			}
			for _, summary := range server.BuildSummaries(Summary{}, mode) {
				if summary.Audience != nil && (summary.Status != nil) == (mode != SummariesMerged) {
					counts[summary.Name]++
				}
			}
		}
	})
	return counts
}

func TestParentForwardsFewerAudienceReportsOfMoreEdges(t *testing.T) {
	for _, test := range []struct {
		edgeCount     int
		mode          SummaryMode
		expectedCount int
	}{{8, SummariesMerged, 20}, {16, SummariesMerged, 10}, {100, SummariesMerged, 4}, {100, SummariesFull, 20}, {100, "", 20}} {
		counts := countForwardedAudiences(t, test.edgeCount, test.mode)
		if len(counts) != test.edgeCount || counts["edge-0"] != 20 || counts["edge-1"] != test.expectedCount {
			t.Errorf("expected %+v and 20 reports with samples, got %d and %d of %d edges", test, counts["edge-1"], counts["edge-0"], len(counts))
		}
	}
}
