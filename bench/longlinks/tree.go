//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/longlink"
)

const (
	mainStream, smallStream = "main", "small"
	// warmUpDuration precedes the viewers' joins, and joinDuration follows them.
	warmUpDuration, joinDuration = 10 * time.Second, 2 * time.Second
	// tailDuration lets the last measured segments arrive.
	tailDuration = 3 * time.Second
)

// tree is a running cluster behind emulated links.
type tree struct {
	*command
	emulator *longlink.Emulator
	cluster  *localcluster.Cluster
}

// audience is the viewers of one stream and latency: one for each rendition.
type audience struct {
	label string
	load  *viewer.Load
}

func (c *command) measureTree(ctx context.Context, directory string) error {
	settings, err := os.ReadFile(network.KernelSettingsPath)
	if err == nil {
		_, err = network.ApplyKernelSettings(string(settings))
	}
	if err != nil {
		return err
	}
	t := &tree{command: c}
	if t.emulator, err = longlink.Start(); err != nil {
		return err
	}
	sizes := config.TierSizes{Origins: c.NodesPerTier, Shields: c.NodesPerTier, Regionals: c.NodesPerTier, Edges: c.NodesPerTier}
	options := localcluster.Options{Binary: c.Binary, Directory: directory, Sizes: sizes, Configure: t.configureCluster}
	if t.cluster, err = localcluster.Create(options); err != nil {
		return err
	}
	defer t.cluster.Close()
	if err := t.cluster.StartNodes(ctx); err != nil {
		return err
	}
	if err = t.startSource(ctx); err == nil && c.Standby {
		err = t.startSource(ctx)
	}
	if err != nil {
		return err
	}
	return t.measureBroadcast(ctx)
}

// startSource starts a publisher, and encoders that end with the process.
func (t *tree) startSource(ctx context.Context) error {
	publisher, err := t.cluster.StartPublisher(ctx)
	for stream, scale := range t.listStreams() {
		if err == nil {
			_, err = encoder.Start(encoder.Options{
				URL: publisher.URL + "/ingest", Streams: []string{stream}, BitrateScale: scale, PartDuration: t.PartDuration,
			})
		}
	}
	return err
}

// listStreams returns the scale of each stream's bitrates.
func (t *tree) listStreams() map[string]float64 {
	if t.SmallStream {
		return map[string]float64{mainStream: 1, smallStream: 0.01}
	}
	return map[string]float64{mainStream: 1}
}

func (t *tree) configureCluster(settings *config.Cluster) {
	for stream := range t.listStreams() {
		settings.Streams = append(settings.Streams, config.Stream{Name: stream, Prewarm: true})
	}
	for index := range settings.Nodes {
		t.emulator.AttachNode(&settings.Nodes[index], t.getProfile(settings.Nodes[index].Tier))
	}
}

func (t *tree) startAudiences() (audiences []audience, err error) {
	start := func(label, stream, latency string) {
		options := viewer.Options{Viewers: 4, RenditionWeights: []float64{1, 1, 1, 1}}
		options.URLs = []string{t.cluster.GetNode("edge-1").GetJoinURL(stream) + "?latency=" + latency}
		load, startError := viewer.Start(options)
		audiences, err = append(audiences, audience{label, load}), errors.Join(err, startError)
	}
	if start("segments", mainStream, "normal"); t.PartDuration > 0 {
		start("parts", mainStream, "low")
	}
	if t.SmallStream {
		start("small stream", smallStream, "normal")
	}
	return audiences, err
}

func (t *tree) measureBroadcast(ctx context.Context) error {
	listenHost, publicHost := t.emulator.SetProfile("shield-1", t.getProfile(config.TierShield))
	flows, err := startCompetingFlows(ctx, listenHost, publicHost, t.CompetingFlows)
	if err != nil {
		return err
	}
	time.Sleep(warmUpDuration)
	audiences, err := t.startAudiences()
	if err != nil {
		return err
	}
	time.Sleep(joinDuration)
	startedAt, before, flowBytes := time.Now(), t.readMetrics(ctx), flows.Load()
	t.emulator.TakeCounters()
	if err := t.runFault(ctx); err != nil {
		return err
	}
	time.Sleep(time.Until(startedAt.Add(t.Duration)))
	endedAt, after, counters := time.Now(), t.readMetrics(ctx), t.emulator.TakeCounters()
	seconds := endedAt.Sub(startedAt).Seconds()
	flowBytes = flows.Load() - flowBytes
	time.Sleep(tailDuration)

	var violations error
	for _, played := range audiences {
		whole := played.load.Stop()
		measured := whole.MergeSeconds(startedAt, endedAt)
		measured.Delay.Merge(measured.PartDelay)
		fmt.Printf("%s: p50 %s, p99 %s, max %s, %d stalls, %d discontinuities\n", played.label, report.FormatDelay(measured.Delay.Quantile(0.5)),
			report.FormatDelay(measured.Delay.Quantile(0.99)), report.FormatDelay(measured.Delay.Max()), whole.Stalls, whole.Discontinuities)
		violations = errors.Join(violations, whole.Err())
	}
	sumIncrease := func(name string, labelPairs ...string) (sum float64) {
		for node, metrics := range after {
			sum += max(metrics.Sum(name, labelPairs...)-before[node].Sum(name, labelPairs...), 0)
		}
		return sum
	}
	fmt.Printf("nodes: %.0f failovers, %.0f changes to TCP, %.3f cores\n", sumIncrease("segrelay_failovers_total"),
		sumIncrease("segrelay_peer_udp_fallbacks_total"), sumIncrease("process_cpu_seconds_total")/seconds)
	toMegabits := func(byteCount int) float64 { return float64(byteCount) * 8 / 1e6 / seconds }
	fmt.Printf("links: TCP %.1f Mbit/s, UDP %.1f Mbit/s, competing goodput %.1f Mbit/s; %d random and %d buffer losses, %d of %d packets late\n",
		toMegabits(counters.TCPBytes), toMegabits(counters.UDPBytes), toMegabits(int(flowBytes)),
		counters.RandomLossCount, counters.BufferLossCount, counters.LateCount, counters.ForwardedCount)
	if t.Verbose {
		t.printWarnings()
	}
	return violations
}

// readMetrics omits the nodes that do not answer.
func (t *tree) readMetrics(ctx context.Context) map[string]localcluster.Metrics {
	scrapes := map[string]localcluster.Metrics{}
	for _, node := range t.cluster.ListNodes() {
		if node.GetState() != localcluster.StateRunning {
			continue
		}
		if metrics, err := node.ReadMetrics(ctx); err == nil {
			scrapes[node.Name] = metrics
		}
	}
	return scrapes
}

func (t *tree) runFault(ctx context.Context) error {
	if t.Fault == "upgrade" {
		return t.upgradeNodes(ctx)
	}
	time.Sleep(t.Duration / 2)
	switch t.Fault {
	case "block-udp":
		t.emulator.SetUDPBlocked(true)
	case "kill":
		return t.signalPath(ctx, syscall.SIGKILL)
	case "pause":
		return t.signalPath(ctx, syscall.SIGSTOP)
	}
	return nil
}

// signalPath signals the nodes of FaultTiers on the path to edge-1.
func (t *tree) signalPath(ctx context.Context, signal syscall.Signal) (err error) {
	var targets []*localcluster.Node
	for node := t.cluster.GetNode("edge-1"); node.Tier != config.TierOrigin; {
		parent, err := node.ReadParent(ctx)
		if err != nil {
			return err
		}
		if node = t.cluster.GetNode(parent); slices.Contains(t.FaultTiers, node.Tier) {
			targets = append(targets, node)
		}
	}
	for _, target := range targets {
		err = errors.Join(err, target.Signal(signal))
	}
	return err
}

// upgradeNodes drains and restarts one node at a time.
func (t *tree) upgradeNodes(ctx context.Context) error {
	const settleDuration = 3 * time.Second
	for _, tier := range []config.Tier{config.TierEdge, config.TierRegional, config.TierShield, config.TierOrigin} {
		for _, node := range t.cluster.ListNodes(tier) {
			if err := node.Terminate(ctx); err != nil {
				return err
			}
			node.Binary = t.UpgradeTo
			if err := node.Restart(ctx); err != nil {
				return err
			}
			time.Sleep(settleDuration)
		}
	}
	return nil
}

func (t *tree) printWarnings() {
	for _, process := range t.cluster.ListProcesses() {
		for line := range strings.Lines(process.ReadLog()) {
			if !strings.Contains(line, "level=INFO") {
				fmt.Print(line)
			}
		}
	}
}
