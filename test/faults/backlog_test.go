package faults

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// referenceByteRate is the sum of the reference renditions.
const referenceByteRate = 11_400_000 / 8

var smallSizes = config.TierSizes{Origins: 2, Shields: 2, Edges: 2}

// TestLinkThatCarriesTheStreamCausesNoFailover limits what one node receives to twice the stream.
func TestLinkThatCarriesTheStreamCausesNoFailover(t *testing.T) {
	testutil.RunInParallel(t)
	for index, scenario := range []struct {
		node            string
		segmentDuration time.Duration
	}{
		{"edge-1", 6 * time.Second}, {"origin-1", 3 * time.Second},
		{"origin-1", time.Second},
		{"edge-1", time.Second}, {"shield-1", time.Second}, {"shield-1", 6 * time.Second}, {"origin-1", 6 * time.Second},
	} {
		t.Run(fmt.Sprintf("%s/%v", scenario.node, scenario.segmentDuration), func(t *testing.T) {
			if index > 1 {
				testutil.RequireLongMode(t)
			}
			testutil.RunInParallel(t)
			b := startBroadcast(t, smallSizes, encoder.Options{SegmentDuration: scenario.segmentDuration})
			b.load = loadtest.StartPlaying(t, time.Minute, b.newViewerOptions(20, streamName))
			before, start := b.scrapeNodes(), time.Now()
			b.links.SetConditions(scenario.node, networktest.Condition{}, networktest.Condition{BytesPerSecond: int(2 * referenceByteRate * bitrateScale)})
			time.Sleep(testutil.SelectByMode(4*time.Second+2*scenario.segmentDuration, time.Minute))
			t.Logf("worst delivery delay %v", b.stopViewers(start))
			b.expectNoFailover(before, b.scrapeNodes())
		})
	}
}

// TestColdStreamsUseOnlyWhatTheLiveEdgeLeaves has an edge whose nine streams need 34% of its link.
func TestColdStreamsUseOnlyWhatTheLiveEdgeLeaves(t *testing.T) {
	testutil.RunInParallel(t)
	const scale = 0.05 // The buffers of the link then hold seconds of backfill.
	b := startBroadcast(t, config.TierSizes{Origins: 2, Edges: 1}, encoder.Options{BitrateScale: scale})
	b.links.SetConditions("edge-1", networktest.Condition{}, networktest.Condition{BytesPerSecond: int(math.Round(9 * referenceByteRate * scale / 0.34))})
	b.joinColdStreams(8, scale)
}

func TestManyColdStreamsRunBesideTheMainStream(t *testing.T) {
	b := startTree(t, smallSizes, nil)
	b.startEncoder(encoder.Options{})
	b.joinColdStreams(testutil.SelectByMode(12, 200), 0.005)
}

// joinColdStreams starts streamCount further streams. When their windows are full, one viewer joins each on every edge at once.
func (b *broadcast) joinColdStreams(streamCount int, scale float64) {
	var streams []string
	for index := range streamCount {
		streams = append(streams, fmt.Sprintf("cold-%d", index))
	}
	loadtest.StartEncoder(b, encoder.Options{
		URL: b.publisher.URL + "/ingest", Streams: streams, BitrateScale: scale, SizeVariation: 0.3, InitialSegments: testutil.SelectByMode(10, 1), Seed: 2,
	})
	b.load = loadtest.StartPlaying(b, time.Minute, b.newViewerOptions(20, streamName))
	time.Sleep(testutil.SelectByMode(4*time.Second, 32*time.Second))

	before, start := b.scrapeNodes(), time.Now()
	coldLoad := loadtest.StartPlaying(b, time.Minute, b.newViewerOptions(streamCount*len(b.cluster.ListNodes(config.TierEdge)), streams...))
	time.Sleep(testutil.SelectByMode(3*time.Second, 30*time.Second))
	report := coldLoad.Stop()
	if err := report.Err(); err != nil || report.Errors > 0 || report.Refusals > 0 {
		b.Errorf("cold streams: %d errors and %d refusals, expected none: %v\n%v", report.Errors, report.Refusals, err, report)
	}
	b.Logf("slowest cold start %v; main stream's worst delivery delay %v", report.Startup.Max(), b.stopViewers(start))
	b.expectNoFailover(before, b.scrapeNodes())
}

func TestViewerAfterAnIdleMinuteCausesNoSecondFetch(t *testing.T) {
	testutil.RequireLongMode(t)
	b := startBroadcast(t, config.TierSizes{Origins: 2, Edges: 1}, encoder.Options{BitrateScale: 0.1})
	edge := b.cluster.GetNode("edge-1")
	time.Sleep(64 * time.Second)
	b.load = loadtest.StartPlaying(t, time.Minute, b.newViewerOptions(4, streamName))
	time.Sleep(3 * time.Second)
	b.stopViewers(time.Now())
	if fetchCount := b.readCounters()[edge.Name].Sum(fetchesMetric); int64(fetchCount) > b.uploadCount.Load() {
		t.Errorf("%v fetches for %d segments", fetchCount, b.uploadCount.Load())
	}
}

// TestColdEdgesStartTogetherWithoutFailover has 900 edges in the long mode on 32 CPUs.
func TestColdEdgesStartTogetherWithoutFailover(t *testing.T) {
	regionalCount := testutil.SelectByMode(2, max(min(runtime.NumCPU(), 32)*15/8, 2))
	sizes := config.TierSizes{Origins: 2, Shields: max(regionalCount/5, 2), Regionals: regionalCount, Edges: 15 * regionalCount}
	b := startTree(t, sizes, nil)
	b.startEncoder(encoder.Options{BitrateScale: 0.1, InitialSegments: 30})
	b.waitUntilRanked()
	before := b.scrapeNodes()
	b.load = loadtest.StartPlaying(t, time.Minute, b.newViewerOptions(2*sizes.Edges, streamName))
	time.Sleep(testutil.SelectByMode(2*time.Second, 10*time.Second))
	b.expectNoFailover(before, b.scrapeNodes())
	t.Logf("%d edges: slowest start %v", sizes.Edges, b.load.Stop().Startup.Max())
}
