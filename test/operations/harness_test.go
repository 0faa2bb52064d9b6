package operations

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

const (
	streamName  = "final"
	waitTimeout = 20 * time.Second
)

var (
	twoPerTier   = config.TierSizes{Origins: 2, Shields: 2, Regionals: 2, Edges: 2}
	originsEdges = config.TierSizes{Origins: 2, Edges: 2}
)

// runCommand returns the standard output and standard error of segrelay, and its exit status.
func runCommand(t *testing.T, arguments ...string) (string, int) {
	t.Helper()
	command := exec.Command(cluster.BuildBinary(t), arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return string(output), command.ProcessState.ExitCode()
}

func mustRunCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, exitStatus := runCommand(t, arguments...)
	if exitStatus != 0 {
		t.Fatalf("segrelay %v: exit status %d:\n%s", arguments, exitStatus, output)
	}
	return output
}

func requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, exitStatus := runCommand(t, arguments...); exitStatus == 0 || !strings.Contains(output, expected) {
		t.Errorf("segrelay %v: expected a failure with %q, got exit status %d:\n%s", arguments, expected, exitStatus, output)
	}
}

// sendRequest returns the status and body of a request with headerPairs (name, value...), or 0 and the error.
func sendRequest(method, url string, headerPairs ...string) (int, string) {
	client := hlsclient.Client{Timeout: waitTimeout, Header: http.Header{}}
	for pair := range slices.Chunk(headerPairs, 2) {
		client.Header.Set(pair[0], pair[1])
	}
	response, err := client.SendRequest(method, url, nil)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(response.Body)
}

// waitForTree returns the first result of segrelay status that check accepts.
func waitForTree(t *testing.T, configPath string, check func(*status.Tree) bool) *status.Tree {
	t.Helper()
	var tree *status.Tree
	testutil.WaitUntil(t, waitTimeout, func() error {
		output, _ := runCommand(t, "status", "--config", configPath, "--json")
		if tree = new(status.Tree); json.Unmarshal([]byte(output), tree) != nil || !check(tree) {
			time.Sleep(200 * time.Millisecond)
			return fmt.Errorf("unexpected status:\n%s", output)
		}
		return nil
	})
	return tree
}

// waitForProblems waits until each of expected is part of a problem. With none, it waits until there is no problem.
func waitForProblems(t *testing.T, configPath string, expected ...string) *status.Tree {
	t.Helper()
	return waitForTree(t, configPath, func(tree *status.Tree) bool {
		messages := fmt.Sprint(tree.Problems)
		isAbsent := func(text string) bool { return !strings.Contains(messages, text) }
		return !slices.ContainsFunc(expected, isAbsent) && (len(expected) > 0 || len(tree.Problems) == 0)
	})
}

func waitForParent(t *testing.T, node *localcluster.Node, expected string) {
	t.Helper()
	testutil.WaitUntil(t, waitTimeout, func() error {
		if actual, err := node.ReadParent(t.Context()); err != nil || actual != expected {
			return fmt.Errorf("%s: expected parent %s, got %q, %v", node.Name, expected, actual, err)
		}
		return nil
	})
}

// broadcast is a running cluster with one synthetic stream.
type broadcast struct {
	*localcluster.Cluster
	t         *testing.T
	publisher *localcluster.Publisher
	encoder   *encoder.Encoder
	viewerTLS *tls.Config
}

func startBroadcast(t *testing.T, options localcluster.Options) *broadcast {
	t.Helper()
	b := &broadcast{t: t, Cluster: cluster.Start(t, options)}
	b.publisher, b.encoder = b.startEncoder()
	waitForTree(t, b.ConfigPath, func(tree *status.Tree) bool { return len(tree.Streams) == 1 && len(tree.Problems) == 0 })
	return b
}

// startEncoder pushes the reference load through a new publisher, at a twentieth of its bitrate unless in long mode.
func (b *broadcast) startEncoder() (*localcluster.Publisher, *encoder.Encoder) {
	publisher := cluster.StartPublisher(b.t, b.Cluster)
	options := encoder.Options{URL: publisher.URL + "/ingest", Streams: []string{streamName}, BitrateScale: 0.05, InitialSegments: 3}
	if testutil.IsLongMode() {
		options.BitrateScale = 1
	}
	return publisher, loadtest.StartEncoder(b.t, options)
}

// startViewers returns once viewerCount viewers play on nodes, or on every edge if nodes is empty.
func (b *broadcast) startViewers(viewerCount int, nodes ...*localcluster.Node) *viewer.Load {
	b.t.Helper()
	if len(nodes) == 0 {
		nodes = b.ListNodes(config.TierEdge)
	}
	options := viewer.Options{Viewers: viewerCount, PollingFraction: 0.2, TLS: b.viewerTLS}
	for _, node := range nodes {
		options.URLs = append(options.URLs, node.GetJoinURL(streamName))
	}
	return loadtest.StartPlaying(b.t, waitTimeout, options)
}

func (b *broadcast) reloadAll() {
	b.t.Helper()
	for _, process := range b.ListProcesses() {
		testutil.Must(b.t, process.Reload())
	}
}

// waitForSegments returns when the viewers of load have received segmentCount more segments on average.
func waitForSegments(t *testing.T, load *viewer.Load, segmentCount int) {
	t.Helper()
	start := load.Progress()
	testutil.WaitUntil(t, waitTimeout, func() error {
		if progress := load.Progress(); progress.Segments < start.Segments+int64(segmentCount*start.Playing) {
			return fmt.Errorf("expected %d more segments per viewer than %+v, got %+v", segmentCount, start, progress)
		}
		return nil
	})
}

// requireUninterruptedPlayback stops load, and fails if a promise was broken or a viewer stalled or joined again.
func requireUninterruptedPlayback(t *testing.T, load *viewer.Load) *report.Report {
	t.Helper()
	waitForSegments(t, load, 2)
	report := load.Stop()
	loadtest.RequireNoStall(t, report)
	if report.Joins != int64(report.Viewers) {
		t.Fatalf("expected one join per viewer, got:\n%v", report)
	}
	t.Logf("%d viewers, %d segments, %d failovers, %d failed requests, delay %v", report.Viewers, report.Segments, report.Failovers, report.Errors, report.Delay)
	return report
}
