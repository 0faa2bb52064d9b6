package faults

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
	"github.com/segrelay/segrelay/internal/topology"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	streamName = "final"

	fetchesMetric   = "segrelay_upstream_fetches_total"
	storedMetric    = "segrelay_segments_stored_total"
	sentMetric      = "segrelay_peer_segments_sent_total"
	retriesMetric   = "segrelay_upstream_retries_total"
	failoversMetric = "segrelay_failovers_total"
)

var (
	standardSizes = config.TierSizes{Origins: 2, Shields: 2, Regionals: 3, Edges: 6}
	bitrateScale  = testutil.SelectByMode(0.1, 1)
	relayTiers    = []config.Tier{config.TierShield, config.TierRegional, config.TierEdge}
)

// broadcast is a cluster behind proxies, with a synthetic encoder. The long mode uses the reference
// bitrates and 2,600 viewers, and the short mode a tenth of the bitrates and 90 viewers.
type broadcast struct {
	*testing.T
	cluster   *localcluster.Cluster
	links     *networktest.PeerLinks
	publisher *localcluster.Publisher
	encoder   *encoder.Encoder
	load      *viewer.Load
	// allowsSlowParent is true if the fault is so mild that a child may keep its parent or fail back to it.
	allowsSlowParent bool
	// uploads receives a value at the start of an upload if somebody is waiting.
	uploads     chan struct{}
	uploadCount atomic.Int64
}

// startBroadcast starts a cluster behind proxies in which every edge follows the stream.
func startBroadcast(t *testing.T, sizes config.TierSizes, options encoder.Options, edits ...func(*config.Cluster)) *broadcast {
	b := startTree(t, sizes, &networktest.PeerLinks{}, edits...)
	b.startEncoder(options)
	for _, edge := range b.cluster.ListNodes(config.TierEdge) {
		testutil.WaitUntil(t, 20*time.Second, func() error {
			_, err := findMediaPlaylists(edge)
			return err
		})
	}
	b.waitUntilRanked()
	return b
}

// startTree starts the nodes and a publisher. They connect directly if proxies is nil.
func startTree(t *testing.T, sizes config.TierSizes, proxies *networktest.PeerLinks, edits ...func(*config.Cluster)) *broadcast {
	b := &broadcast{T: t, links: proxies, uploads: make(chan struct{})}
	b.cluster = cluster.Create(t, localcluster.Options{Sizes: sizes})
	for _, edit := range edits {
		testutil.Must(t, b.cluster.EditConfig(edit))
	}
	b.publisher = b.cluster.AddPublisher()
	if proxies != nil {
		for _, node := range b.cluster.ListNodes() {
			proxies.AttachProcess(t, b.cluster, node.Name, node.Process)
		}
		proxies.AttachProcess(t, b.cluster, b.publisher.Name, b.publisher.Process)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	testutil.Must(t, b.cluster.StartNodes(ctx))
	cluster.Restart(t, b.publisher.Process)
	return b
}

// startEncoder starts the main stream.
func (b *broadcast) startEncoder(options encoder.Options) {
	options.URL, options.Streams, options.InitialSegments = b.publisher.URL+"/ingest", []string{streamName}, max(options.InitialSegments, 3)
	options.BitrateScale, options.SizeVariation, options.Seed = cmp.Or(options.BitrateScale, bitrateScale), 0.3, 1
	onUpload := options.OnUpload
	options.OnUpload = func(info encoder.SegmentInfo, body []byte) {
		b.uploadCount.Add(1)
		if onUpload != nil {
			onUpload(info, body)
		}
		wakeup.Send(b.uploads)
	}
	b.encoder = loadtest.StartEncoder(b, options)
}

// waitUntilRanked waits until every relay uses its best-ranked parent.
func (b *broadcast) waitUntilRanked() {
	rankings := topology.RankParents(b.cluster.Config())
	for _, node := range b.cluster.ListNodes(relayTiers...) {
		testutil.WaitUntil(b, 45*time.Second, func() error {
			if actual, _ := node.ReadParent(b.Context()); actual != rankings[node.Name][0] {
				return fmt.Errorf("%s uses %q, expected %s", node.Name, actual, rankings[node.Name][0])
			}
			return nil
		})
	}
}

// startViewers plays viewers that never change edge, so that only the tree can repair a fault.
func (b *broadcast) startViewers() {
	b.load = loadtest.StartPlaying(b, time.Minute, b.newViewerOptions(testutil.SelectByMode(90, 2600), streamName))
	time.Sleep(2 * time.Second)
}

// newViewerOptions spreads viewerCount viewers evenly over streams and all edges.
func (b *broadcast) newViewerOptions(viewerCount int, streams ...string) viewer.Options {
	options := viewer.Options{Viewers: viewerCount, DisableFailover: true, Seed: 1}
	for _, stream := range streams {
		for _, edge := range b.cluster.ListNodes(config.TierEdge) {
			options.URLs = append(options.URLs, edge.GetJoinURL(stream))
		}
	}
	return options
}

// stopViewers checks the promises, and returns the worst delay of the segments uploaded since start.
func (b *broadcast) stopViewers(start time.Time) time.Duration {
	b.Helper()
	report := b.load.Stop()
	loadtest.RequireNoStall(b, report)
	if report.Errors > 0 {
		b.Errorf("expected no error, got:\n%v", report)
	}
	return report.MergeSeconds(start, report.End.Add(time.Second)).Delay.Max()
}

func (b *broadcast) getParent(node *localcluster.Node) *localcluster.Node {
	name, err := node.ReadParent(b.Context())
	testutil.Must(b, err)
	return b.cluster.GetNode(name)
}

// readCounters pauses the encoder, so that no fetch is in flight, and scrapes the running nodes.
func (b *broadcast) readCounters() map[string]localcluster.Metrics {
	b.encoder.Pause()
	defer b.encoder.Resume()
	time.Sleep(1500 * time.Millisecond)
	return b.scrapeNodes()
}

// scrapeBetweenUploads scrapes halfway between two rounds of uploads, when no fetch is in flight.
func (b *broadcast) scrapeBetweenUploads() map[string]localcluster.Metrics {
	for range 10 {
		<-b.uploads
		time.Sleep(250 * time.Millisecond) // The round's other uploads have started by now.
		uploadCount := b.uploadCount.Load()
		time.Sleep(250 * time.Millisecond)
		if scrapes := b.scrapeNodes(); b.uploadCount.Load() == uploadCount {
			return scrapes
		}
	}
	b.Fatal("every scrape lasted until the next upload")
	return nil
}

func (b *broadcast) scrapeNodes() map[string]localcluster.Metrics {
	scrapes := map[string]localcluster.Metrics{}
	var group sync.WaitGroup
	var mu sync.Mutex
	for _, node := range b.cluster.ListNodes() {
		if node.GetState() == localcluster.StateRunning {
			group.Go(func() {
				metrics, err := node.ReadMetrics(b.Context())
				if err != nil {
					b.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				scrapes[node.Name] = metrics
			})
		}
	}
	group.Wait()
	return scrapes
}

// expectSingleFetches checks that each body beyond one per stored segment is a retry with a reason.
func (b *broadcast) expectSingleFetches(scrapes map[string]localcluster.Metrics) {
	b.Helper()
	for name, metrics := range scrapes {
		if fetches, stored, retries := metrics.Sum(fetchesMetric), metrics.Sum(storedMetric), metrics.Sum(retriesMetric); fetches > stored+retries {
			b.Errorf("%s fetched %v bodies for %v segments and %v retries", name, fetches, stored, retries)
		}
	}
}

// expectNoFailover checks that no node has failed over or retried since the scrapes in before.
func (b *broadcast) expectNoFailover(before, after map[string]localcluster.Metrics) {
	b.Helper()
	var failoverCount, retryCount float64
	for name, metrics := range after {
		failoverCount += metrics.Sum(failoversMetric) - before[name].Sum(failoversMetric)
		retryCount += metrics.Sum(retriesMetric) - before[name].Sum(retriesMetric)
	}
	if failoverCount > 0 || retryCount > 0 {
		b.Errorf("%v failovers and %v retries, expected none", failoverCount, retryCount)
		b.logFailovers()
	}
}

func (b *broadcast) logFailovers() {
	for _, node := range b.cluster.ListNodes() {
		for line := range strings.Lines(node.ReadLog()) {
			if strings.Contains(line, "msg=failover") {
				b.Log(strings.TrimSpace(line))
			}
		}
	}
}
