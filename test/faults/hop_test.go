package faults

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/testutil"
)

// TestEdgeFollowsOneStreamCheaply measures edges without viewers at the reference bitrates.
func TestEdgeFollowsOneStreamCheaply(t *testing.T) {
	testutil.RequireLongMode(t)
	t.Setenv("GOMAXPROCS", "2") // The reference edge has two cores.
	const maxCores, edgeCount, duration = 0.01, 4, 20 * time.Second
	b := startTree(t, config.TierSizes{Origins: 2, Edges: edgeCount}, nil, func(file *config.Cluster) {
		file.Streams = []config.Stream{{Name: streamName, Prewarm: true}}
	})
	b.startEncoder(encoder.Options{InitialSegments: 100}) // The heap reaches its steady size.
	time.Sleep(10 * time.Second)
	before := b.scrapeNodes()
	time.Sleep(duration)
	after := b.scrapeNodes()
	computeRatePerEdge := func(tier config.Tier, metric string) (rate float64) {
		for _, node := range b.cluster.ListNodes(tier) {
			rate += (after[node.Name].Sum(metric) - before[node.Name].Sum(metric)) / duration.Seconds() / edgeCount
		}
		return rate
	}
	cores, segmentRate := computeRatePerEdge(config.TierEdge, "process_cpu_seconds_total"), computeRatePerEdge(config.TierEdge, storedMetric)
	t.Logf("per edge: %.4f cores, %.1f segments/s, %.0f watch bytes/s", cores, segmentRate, computeRatePerEdge(config.TierOrigin, "segrelay_peer_watch_bytes_total"))
	if cores > maxCores || segmentRate < 3.5 {
		t.Errorf("expected at most %v cores and 4 segments/s", maxCores)
	}
}
