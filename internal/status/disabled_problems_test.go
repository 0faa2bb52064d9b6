package status

import (
	"testing"

	"github.com/segrelay/segrelay/internal/config"
)

func TestRunningDisabledEdgeReportsItsProblems(t *testing.T) {
	for expected, editReport := range map[string]func(*Report){
		"edge-900: reload failed: no key":     func(report *Report) { report.ReloadError = "no key" },
		"edge-900: " + textClusterFileDiffers: func(report *Report) { report.ConfigDigest = "other" },
		"edge-900: a certificate has expired": func(report *Report) { report.CertificateDays = -1 },
		"edge-900: not ready: isolated":       func(report *Report) { report.NotReady = "isolated" },
		"":                                    func(report *Report) { report.Draining, report.NotReady = true, "draining" },
	} {
		tree := buildEditedTree(func(cluster *config.Cluster, reports map[string]*Report) {
			cluster.Nodes[973].Disabled, reports["edge-900"].RefusesJoins = true, true
			editReport(reports["edge-900"])
		})
		var actual string
		for _, problem := range tree.Problems {
			actual += problem.Message
		}
		if health := tree.Nodes[973].Health; actual != expected || health != HealthDisabled {
			t.Errorf("expected the problem %q and the health disabled, got %q and %s", expected, actual, health)
		}
	}
}
