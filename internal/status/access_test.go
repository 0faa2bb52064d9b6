package status

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/access"
	"github.com/segrelay/segrelay/internal/config"
)

func TestNodeThatMayLackAccessRulesIsCritical(t *testing.T) {
	for expected, edit := range map[string]func(*Report){
		"No problems.": func(*Report) {},
		"CRITICAL edge-3: requires a JWT for other streams": func(r *Report) { r.AccessDigest = access.ComputeStreamsDigest(&config.Cluster{}) },
		"CRITICAL edge-3: may lack access rules":            func(r *Report) { r.AccessDigest, r.ConfigDigest = "", "old" },
		"CRITICAL edge-3: stream final: lacks a secret":     func(r *Report) { r.AccessProblem = "stream final: lacks a secret" },
	} {
		tree := buildEditedTree(func(cluster *config.Cluster, reports map[string]*Report) {
			cluster.Streams = []config.Stream{{Name: "final", JWT: &config.JWT{}}}
			reports["edge-1"].AccessDigest = access.ComputeStreamsDigest(cluster)
			edit(reports["edge-3"])
		})
		if actual := strings.Join(strings.Fields(formatTree(t, tree)), " "); !strings.Contains(actual, expected) {
			t.Errorf("expected %q in %.400s", expected, actual)
		}
	}
}
