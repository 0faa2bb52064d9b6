package status

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/peer"
)

func TestTwoProcessesWithOneNameAreAProblem(t *testing.T) {
	now := time.Unix(1e9, 0)
	newSummary := func(uptime, age, clockOffset time.Duration) peer.Summary {
		return peer.Summary{Name: "edge-1", StartedAt: now.Add(clockOffset - uptime), ReportedAt: now.Add(clockOffset - age), Age: age, Status: []byte("{}")}
	}
	first := newSummary(time.Hour, 6*time.Second, 0)
	for name, test := range map[string]struct {
		second       peer.Summary
		isDuplicated bool
	}{
		"second process":               {newSummary(time.Minute, 0, 0), true},
		"second process, clock behind": {newSummary(time.Minute, 0, -2*time.Hour), true},
		"one process on two paths":     {newSummary(time.Hour, 0, 0), false},
		"restart":                      {newSummary(5*time.Second, 0, 0), false},
		"restart, clock behind":        {newSummary(5*time.Second, 0, -2*time.Hour), false},
		"previous release":             {peer.Summary{Name: "edge-1", ReportedAt: now, Status: []byte("{}")}, false},
	} {
		tree := buildEditedTree(func(_ *config.Cluster, reports map[string]*Report) {
			reports["edge-1"].IsDuplicated = decodeNewestReports([][]peer.Summary{{first}, {test.second}, {first}})["edge-1"].IsDuplicated
		})
		if actual := strings.Contains(formatTree(t, tree), "edge-1: several processes"); actual != test.isDuplicated {
			t.Errorf("%s: expected isDuplicated %t, got %t", name, test.isDuplicated, actual)
		}
	}
}
