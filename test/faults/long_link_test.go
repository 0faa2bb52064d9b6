package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network/longlink"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
	"github.com/segrelay/segrelay/internal/testutil/packetline"
)

// TestLongLinksUseUDPUntilItIsBlocked checks the wiring of real processes. bench/longlinks measures the delays.
func TestLongLinksUseUDPUntilItIsBlocked(t *testing.T) {
	testutil.RunInParallel(t)
	if !networktest.EnterNamespace(t) {
		return
	}
	emulator, err := longlink.Start()
	testutil.Must(t, err)
	setLoss := func(name string, probability float64) packetline.Profile {
		profile := packetline.Profile{Delay: 20 * time.Millisecond, BitsPerSecond: 1e9, QueueLimit: 100 * time.Millisecond, LossProbability: probability}
		emulator.SetProfile(name, profile)
		return profile
	}
	b := startTree(t, config.TierSizes{Origins: 1, Edges: 1}, nil, func(file *config.Cluster) {
		file.Streams = []config.Stream{{Name: streamName, Prewarm: true}}
		emulator.AttachNode(&file.Nodes[0], setLoss(file.Nodes[0].Name, 0))
	})
	origin := b.cluster.GetNode("origin-1")
	waitForLinks := func(transport string) {
		testutil.WaitUntil(t, 30*time.Second, func() error {
			if count := cluster.ReadMetric(t, origin, "segrelay_peer_long_links", "transport", transport); count != 2 {
				return fmt.Errorf("expected the publisher and the edge on %s, got %v links", transport, count)
			}
			return nil
		})
	}
	b.startEncoder(encoder.Options{PartDuration: 200 * time.Millisecond})
	waitForLinks("udp")
	start := time.Now()
	b.startViewers()
	setLoss(origin.Name, 0.03)
	cluster.WaitForMetric(t, 30*time.Second, origin, "segrelay_peer_udp_packets_restored_total", func(count float64) bool { return count >= 10 })
	setLoss(origin.Name, 0)
	emulator.SetUDPBlocked(true)
	waitForLinks("tcp")
	time.Sleep(2 * time.Second)
	emulator.SetUDPBlocked(false)
	waitForLinks("udp")
	b.stopViewers(start)
	counters := b.readCounters()
	b.expectSingleFetches(counters)
	b.expectNoFailover(nil, counters)
}

func TestSmallStreamPlaysBesideOneThatExceedsTheLink(t *testing.T) {
	testutil.RunInParallel(t)
	if !networktest.EnterNamespace(t) {
		return
	}
	emulator, err := longlink.Start()
	testutil.Must(t, err)
	// The publisher reaches the origin directly, so only the edge is behind the slow line.
	b := startTree(t, config.TierSizes{Origins: 1, Shields: 1, Edges: 1}, nil, func(file *config.Cluster) {
		file.Streams = []config.Stream{{Name: streamName, Prewarm: true}, {Name: smallStreamName, Prewarm: true}}
		emulator.AttachNode(&file.Nodes[1], packetline.Profile{Delay: 2 * time.Millisecond, BitsPerSecond: 5e6, QueueLimit: 100 * time.Millisecond})
	})
	b.startEncoder(encoder.Options{BitrateScale: 1})
	loadtest.StartEncoder(t, encoder.Options{URL: b.publisher.URL + "/ingest", Streams: []string{smallStreamName}, BitrateScale: 0.01, InitialSegments: 3})
	time.Sleep(4 * time.Second) // The large stream fills the queues.
	start := time.Now()
	b.load = loadtest.StartPlaying(t, 30*time.Second, b.newViewerOptions(4, smallStreamName))
	time.Sleep(5 * time.Second)
	t.Log("worst delivery delay", b.stopViewers(start))
}
