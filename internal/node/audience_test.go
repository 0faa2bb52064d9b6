package node

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func recordJoin(edge *Node) *audience.Record {
	return edge.audience.Start(audience.Identity{Token: "token", Stream: "final"}, audience.Arrival{IsJoin: true}, time.Now())
}

// buildAudiencePath returns the path of one of the files in which node keeps figures and revocations.
func buildAudiencePath(node *Node, name string) string {
	return filepath.Join(node.options.DataDirectory, "audience", "v1", name)
}

// countJoins makes origin count sessionCount sessions of the stream final.
func countJoins(origin *Node, sessionCount int) {
	for index := range sessionCount {
		origin.audience.Start(audience.Identity{Token: fmt.Sprint(index), Stream: "final"}, audience.Arrival{IsJoin: true}, time.Now())
	}
	origin.audience.Tick(time.Now())
	origin.audience.Counter.AddReports()
}

func TestLastReportOfACrashedEdgeReachesTheOrigin(t *testing.T) {
	t.Parallel()
	const crashCount = 3
	files := createClusterFiles(t, config.TierSizes{Origins: 1, Regionals: 1, Edges: 1})
	origin, regional := startNodeInProcess(t, files, "origin-1", t.TempDir()), startNodeInProcess(t, files, "regional-1", t.TempDir())
	for range crashCount {
		edge := startNodeInProcess(t, files, "edge-1", t.TempDir())
		startedAt := time.Now()
		if recordJoin(edge); edge.buildSummary().Audience == nil {
			t.Error("expected the join in the next summary, before the tracker's next tick")
		}
		testutil.WaitUntil(t, revocationTimeout, func() error {
			if summaries := regional.peers.GetSummaries(false); len(summaries) == 0 || summaries[0].Audience == nil || summaries[0].ReportedAt.Before(startedAt) {
				return fmt.Errorf("the parent lacks the edge's report, and has %d summaries", len(summaries))
			}
			return nil
		})
		edge.Close()
	}
	testutil.WaitUntil(t, revocationTimeout, func() error {
		if actual := origin.audience.Counter.CopyFigures("final").Summarize("final", time.Time{}).Sessions; actual != crashCount {
			return fmt.Errorf("expected %d sessions, got %d", crashCount, actual)
		}
		return nil
	})
}
