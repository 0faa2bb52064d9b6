// Package cluster adapts package localcluster to tests: it builds the binary,
// stops every process at the end of a test, and prints their logs if the test failed.
package cluster

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

const (
	startTimeout     = time.Minute
	failureLineCount = 25
)

// Create writes a cluster's files and starts no process. Options.Binary defaults to
// BuildBinary and Options.Directory to a temporary directory.
func Create(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	cluster, err := localcluster.Create(options)
	testutil.Must(t, err)
	t.Cleanup(func() {
		cluster.Close()
		for _, process := range cluster.ListProcesses() {
			if log := process.ReadLog(); strings.Contains(log, "\ngoroutine ") || strings.Contains(log, "WARNING: DATA RACE") {
				t.Errorf("%s has a panic or a data race:\n%s", process.LogPath, log)
			}
		}
		for _, process := range cluster.ListProcesses() {
			if t.Failed() {
				t.Logf("end of %s:\n%s", process.LogPath, process.ReadLogTail(failureLineCount))
			}
		}
	})
	return cluster
}

// Start creates a cluster, starts its nodes, and waits until they are ready.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	cluster := Create(t, options)
	StartNodes(t, cluster)
	return cluster
}

// StartNodes starts the nodes of a result of Create, and waits until they are ready.
func StartNodes(t testing.TB, cluster *localcluster.Cluster) {
	t.Helper()
	testutil.Must(t, cluster.StartNodes(newStartContext(t)))
}

// StartPublisher adds a publisher to cluster and waits until it answers.
func StartPublisher(t testing.TB, cluster *localcluster.Cluster) *localcluster.Publisher {
	t.Helper()
	publisher, err := cluster.StartPublisher(newStartContext(t))
	testutil.Must(t, err)
	return publisher
}

// Restart kills process if it is alive, starts it, and waits until it is ready.
func Restart(t testing.TB, process *localcluster.Process) {
	t.Helper()
	testutil.Must(t, process.Restart(newStartContext(t)))
}

// RestartUnsupervised restarts an edge without its watchdog, so that it survives a pause.
func RestartUnsupervised(t testing.TB, process *localcluster.Process) {
	t.Helper()
	process.Kill()
	process.IsSupervised = false
	Restart(t, process)
}

// ReadMetric returns Metrics.Sum(name, labelPairs...) of a new scrape of node.
func ReadMetric(t testing.TB, node *localcluster.Node, name string, labelPairs ...string) float64 {
	t.Helper()
	metrics, err := node.ReadMetrics(t.Context())
	testutil.Must(t, err)
	return metrics.Sum(name, labelPairs...)
}

// WaitForMetric fails the test unless isExpected accepts the sum of node's metric called name within timeout.
func WaitForMetric(t testing.TB, timeout time.Duration, node *localcluster.Node, name string, isExpected func(float64) bool) {
	t.Helper()
	testutil.WaitUntil(t, timeout, func() error {
		if value := ReadMetric(t, node, name); !isExpected(value) {
			return fmt.Errorf("%s of %s is %g", name, node.Name, value)
		}
		return nil
	})
}

func newStartContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	t.Cleanup(cancel)
	return ctx
}
