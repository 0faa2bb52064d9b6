package faults

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

var partStreamOptions = encoder.Options{PartDuration: 200 * time.Millisecond, BitrateScale: 0.1}

// TestThrottledEdgeReportsIsolation gives an edge a single parent, so that every announcement is queued behind the part that it lists.
func TestThrottledEdgeReportsIsolation(t *testing.T) {
	testutil.RunInParallel(t)
	b := startBroadcast(t, config.TierSizes{Origins: 1, Edges: 1}, partStreamOptions)
	edge, throttled := b.cluster.GetNode("edge-1"), networktest.Condition{BytesPerSecond: 20_000}
	b.links.SetConditions(edge.Name, throttled, throttled)
	waitForStatus(t, edge.GetJoinURL(streamName), http.StatusServiceUnavailable)
	b.links.SetConditions(edge.Name, networktest.Condition{}, networktest.Condition{})
	waitForStatus(t, edge.GetJoinURL(streamName), http.StatusOK)
}

// TestViewersLeaveAThrottledEdge applies the targets for a failed edge to its viewers of whole segments, on streams with and without parts.
func TestViewersLeaveAThrottledEdge(t *testing.T) {
	testutil.RequireLongMode(t)
	for regionalCount := 1; regionalCount <= 3; regionalCount++ {
		for _, byteRate := range []int{4_000, 20_000, 60_000} {
			t.Run(fmt.Sprintf("regionals=%d/byte_rate=%d", regionalCount, byteRate), func(t *testing.T) {
				checkThrottledEdge(t, regionalCount, networktest.Condition{BytesPerSecond: byteRate})
			})
		}
	}
}

func checkThrottledEdge(t *testing.T, regionalCount int, throttled networktest.Condition) {
	const segmentStream, maxStallDuration, maxDelay = "studio", time.Second, 3 * time.Second
	b := startBroadcast(t, config.TierSizes{Origins: 1, Regionals: regionalCount, Edges: 2}, partStreamOptions)
	loadtest.StartEncoder(t, encoder.Options{URL: b.publisher.URL + "/ingest", Streams: []string{segmentStream}, BitrateScale: 0.02, InitialSegments: 3})
	edge := b.cluster.GetNode("edge-1")
	load := loadtest.StartPlaying(t, time.Minute, viewer.Options{
		Viewers: 20, JoinRate: 20, Seed: 1, URLs: []string{edge.GetJoinURL(streamName) + "?latency=normal", edge.GetJoinURL(segmentStream)},
	})
	time.Sleep(3 * time.Second)
	start := time.Now()
	b.links.SetConditions(edge.Name, throttled, throttled)
	time.Sleep(8 * time.Second)
	report := load.Stop()
	measured := report.MergeSeconds(start, report.End.Add(time.Second))
	t.Logf("longest stall %v, %d repeated stalls, worst delivery delay %v", measured.StallDuration.Max(), measured.RepeatedStalls, measured.Delay.Max())
	if measured.StallDuration.Max() > maxStallDuration || measured.RepeatedStalls > 0 || measured.Delay.Max() > maxDelay {
		t.Errorf("expected at most one stall of %v per viewer and a delivery delay of at most %v:\n%s", maxStallDuration, maxDelay, edge.ReadLog())
	}
}
