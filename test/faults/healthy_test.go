package faults

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

func TestJitterBusyCPUAndPausedEncoderCauseNoFailover(t *testing.T) {
	b := startBroadcast(t, standardSizes, encoder.Options{Jitter: 400 * time.Millisecond})
	b.startViewers()
	startBusyLoops(t.Context(), t, runtime.NumCPU())
	start := time.Now()
	time.Sleep(testutil.SelectByMode(8*time.Second, 10*time.Minute))
	t.Logf("worst delivery delay %v", b.stopViewers(start))

	b.encoder.Pause()
	time.Sleep(testutil.SelectByMode(5*time.Second, 30*time.Second))
	if _, err := findMediaPlaylists(b.cluster.GetNode("edge-1")); err != nil {
		t.Errorf("join while the encoder is paused: %v", err)
	}
	b.encoder.Resume()
	time.Sleep(2 * time.Second)

	var sent, fetched float64
	for name, metrics := range b.readCounters() {
		if failovers, retries := metrics.Sum(failoversMetric), metrics.Sum(retriesMetric); failovers != 0 || retries != 0 {
			t.Errorf("%s counts %v failovers and %v retries, expected none", name, failovers, retries)
		}
		if fetches, stored := metrics.Sum(fetchesMetric), metrics.Sum(storedMetric); fetches > stored {
			t.Errorf("%s fetched %v bodies for %v segments", name, fetches, stored)
		}
		sent, fetched = sent+metrics.Sum(sentMetric), fetched+metrics.Sum(fetchesMetric)
	}
	if sent != fetched || sent == 0 {
		t.Errorf("the nodes sent %v bodies and received %v", sent, fetched)
	}
}

// startBusyLoops starts count processes that use a CPU each until ctx ends. They begin together when a pipe
// closes, so that the first do not delay the start of the last.
func startBusyLoops(ctx context.Context, t *testing.T, count int) {
	reader, writer, err := os.Pipe()
	testutil.Must(t, err)
	defer reader.Close()
	defer writer.Close()
	for range count {
		spinner := exec.CommandContext(ctx, "sh", "-c", "read line; while :; do :; done")
		spinner.Stdin, spinner.SysProcAttr = reader, localcluster.NewChildAttributes()
		testutil.Must(t, spinner.Start())
		t.Cleanup(func() { _ = spinner.Wait() })
	}
}

// TestStarvedTreeKeepsItsShape lets 25 busy loops per CPU start at once beside a quarter of the reference tree.
func TestStarvedTreeKeepsItsShape(t *testing.T) {
	testutil.RequireLongMode(t)
	b := startTree(t, config.TierSizes{Origins: 2, Shields: 4, Regionals: 15, Edges: 225}, nil)
	b.startEncoder(encoder.Options{BitrateScale: 0.01})
	b.load = loadtest.StartPlaying(t, time.Minute, b.newViewerOptions(900, streamName))
	before, start := b.scrapeNodes(), time.Now()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	startBusyLoops(ctx, t, 25*runtime.NumCPU())
	time.Sleep(20 * time.Second)
	cancel()
	time.Sleep(5 * time.Second)
	report := b.load.Stop()
	t.Logf("worst delivery delay %v, %d stalls", report.MergeSeconds(start, report.End).Delay.Max(), report.Stalls)
	b.expectNoFailover(before, b.scrapeNodes())
}

func TestPausedEdgeFillsForwardAndKeepsItsParent(t *testing.T) {
	checkPausedEdge(t, 6*time.Second)
}

// The parent closes the connection of a process that has been silent for 22 s.
func TestPausedEdgeReconnectsAndKeepsItsParent(t *testing.T) {
	checkPausedEdge(t, 24*time.Second)
}

// checkPausedEdge requires a current first playlist and no failover after an edge was paused for pauseDuration.
func checkPausedEdge(t *testing.T, pauseDuration time.Duration) {
	testutil.RunInParallel(t)
	b := startBroadcast(t, standardSizes, encoder.Options{})
	edge := b.cluster.GetNode("edge-1")
	cluster.RestartUnsupervised(t, edge.Process)
	playlists, err := findMediaPlaylists(edge)
	testutil.Must(t, err)
	reference, err := findMediaPlaylists(b.cluster.GetNode("edge-2"))
	testutil.Must(t, err)

	testutil.Must(t, edge.Pause())
	time.Sleep(pauseDuration)
	expected, err := client.FetchURIs(reference[0])
	testutil.Must(t, err)
	testutil.Must(t, edge.Resume())
	actual, err := client.FetchURIs(playlists[0])
	testutil.Must(t, err)

	newest := expected[len(expected)-1]
	if name := newest[strings.LastIndex(newest, "/"):]; !strings.Contains(strings.Join(actual, " "), name) {
		t.Errorf("the first playlist after the pause lacks %s: %v", name, actual)
	}
	if failovers := cluster.ReadMetric(t, edge, failoversMetric); failovers != 0 {
		t.Errorf("%v failovers, expected none", failovers)
	}
}

func TestEdgesServeTheFrozenWindowUntilTheyReachNoParent(t *testing.T) {
	testutil.RunInParallel(t)
	b := startBroadcast(t, standardSizes, encoder.Options{})
	edge := b.cluster.GetNode("edge-1")
	playlists, err := findMediaPlaylists(edge)
	testutil.Must(t, err)
	for _, origin := range b.cluster.ListNodes(config.TierOrigin) {
		origin.Kill()
	}
	time.Sleep(4 * time.Second)
	segments, err := client.FetchURIs(playlists[0])
	testutil.Must(t, err)

	b.links.SetConditions(edge.Name, networktest.Condition{IsBlocked: true}, networktest.Condition{IsBlocked: true})
	time.Sleep(3 * time.Second)
	response, err := client.SendRequest(http.MethodGet, playlists[0], nil)
	testutil.Must(t, err)
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("an isolated edge answered a playlist with %d, expected 503", response.StatusCode)
	}
	for _, uri := range segments {
		_, err := client.FetchBody(uri)
		testutil.Must(t, err)
	}
}

// TestPausedParentKeepsItsConnections checks that children wait for a process whose host still answers,
// and so do not all repeat their handshakes when it has least time for them.
func TestPausedParentKeepsItsConnections(t *testing.T) {
	testutil.RunInParallel(t)
	testCluster := cluster.Create(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1, Edges: 1}})
	testutil.Must(t, testCluster.StartNodes(t.Context()))
	origin, edge := testCluster.GetNode("origin-1"), testCluster.GetNode("edge-1")
	earlierLog := edge.ReadLog()
	testutil.Must(t, origin.Pause())
	time.Sleep(6 * time.Second)
	testutil.Must(t, origin.Resume())
	if log := strings.TrimPrefix(edge.ReadLog(), earlierLog); strings.Contains(log, "watch failed") {
		t.Errorf("the edge closed its connection:\n%s", log)
	}
}
