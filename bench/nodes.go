package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/provision"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

const (
	nodesStartTimeout = 3 * time.Minute
	// nodesBitrateScale keeps the media from hiding the cost of the tree itself.
	nodesBitrateScale = 0.002
	// maxCPURatio bounds the tree's CPU use in the worst second of a stall or a takeover, relative to its healthy use.
	maxCPURatio = 1.5
)

type nodesCommand struct {
	Binary       string        `type:"existingfile" placeholder:"FILE" help:"Measure this segrelay binary instead of the checkout."`
	Shields      int           `default:"12" help:"Number of shields."`
	Regionals    int           `default:"60" help:"Number of regionals."`
	Edges        int           `default:"900" help:"Number of edges."`
	Zones        int           `default:"10" help:"Number of zones."`
	Viewers      int           `default:"2700" help:"Viewers over all edges. Each leaves after 5 s on average, so that every load changes."`
	PartDuration time.Duration `help:"Duration of the stream's parts. The default is whole segments."`
	Seconds      int           `default:"8" help:"Length of each phase."`
}

// nodesRun is a running tree with an active and a standby encoder.
type nodesRun struct {
	*nodesCommand
	cluster    *localcluster.Cluster
	binary     string
	publishers []*localcluster.Publisher
	encoders   []*encoder.Encoder
	// healthyCores is the tree's mean CPU use before any fault.
	healthyCores float64
	misses       []error
}

func (c *nodesCommand) Run(ctx context.Context) error {
	w, err := openWorkspace(trialFlags{Cipher: "go"})
	if err != nil {
		return err
	}
	defer w.close()
	d, err := w.newDeployment()
	defer d.close()
	r := &nodesRun{nodesCommand: c, binary: cmp.Or(c.Binary, w.binary)}
	if err == nil {
		err = r.startTree(ctx, d)
	}
	for _, runPhase := range []func(context.Context) error{r.runHealthyPhase, r.runStallPhase, r.runTakeoverPhase, r.runFaultPhase} {
		if err == nil {
			err = runPhase(ctx)
		}
	}
	return errors.Join(append(r.misses, err)...)
}

func (r *nodesRun) createCluster(d *deployment) error {
	nodes := config.NewLocalNodes(config.TierSizes{Origins: 2, Shields: r.Shields, Regionals: r.Regionals, Edges: r.Edges}, 1)
	basePort, releasePorts, err := localcluster.ReservePorts(5)
	if err != nil {
		return err
	}
	d.addCleanup(releasePorts)
	var inventory strings.Builder
	inventory.WriteString("tier,host,zone,name,url,listen,peer_listen,peer_address,admin_listen\n")
	for index, node := range nodes {
		host := fmt.Sprintf("127.1.%d.%d", index/250, 1+index%250) // Linux routes all of 127.0.0.0/8 to the loopback interface.
		fmt.Fprintf(&inventory, "%s,%s,zone-%d,%s,http://%[2]s:%[5]d,%[2]s:%[5]d,%[2]s:%[6]d,%[2]s:%[6]d,%[2]s:%[7]d\n",
			node.Tier, host, index%r.Zones, node.Name, basePort, basePort+1, basePort+2)
	}
	directory, inventoryPath := filepath.Join(d.directory, "cluster"), filepath.Join(d.directory, "inventory.csv")
	if err := os.WriteFile(inventoryPath, []byte(inventory.String()), 0o600); err != nil {
		return err
	}
	if err := network.RunCommand(r.binary, "init", "--dir", directory, "--inventory", inventoryPath); err != nil {
		return err
	}
	settings, err := config.Load(filepath.Join(directory, provision.ClusterFileName))
	if err != nil {
		return err
	}
	r.cluster = localcluster.Open(r.binary, directory, settings, basePort+3)
	d.addCleanup(r.cluster.Close)
	for _, node := range r.cluster.ListNodes() {
		// With an event loop and a collector thread for each of 32 cores, 974 nodes exhaust the machine's threads.
		node.Environment = append(node.Environment, "GOMAXPROCS=2")
	}
	return nil
}

func (r *nodesRun) startTree(ctx context.Context, d *deployment) error {
	if err := r.createCluster(d); err != nil {
		return err
	}
	startContext, cancel := context.WithTimeout(ctx, nodesStartTimeout)
	defer cancel()
	startedAt := time.Now()
	if err := r.cluster.StartNodes(startContext); err != nil {
		return err
	}
	fmt.Printf("%d nodes were ready after %.1f s\n", len(r.cluster.ListNodes()), time.Since(startedAt).Seconds())
	return r.startEncoders(startContext, d)
}

func (r *nodesRun) startEncoders(ctx context.Context, d *deployment) error {
	for range 2 {
		publisher, err := r.cluster.StartPublisher(ctx)
		if err != nil {
			return err
		}
		source, err := encoder.Start(encoder.Options{
			URL: publisher.URL + "/ingest", Streams: []string{"final"}, BitrateScale: nodesBitrateScale, PartDuration: r.PartDuration,
			InitialSegments: initialSegmentCount,
		})
		if err != nil {
			return err
		}
		d.addCleanup(source.Stop)
		r.publishers, r.encoders = append(r.publishers, publisher), append(r.encoders, source)
		if err := sleepUntil(ctx, time.Now().Add(2*time.Second)); err != nil {
			return err
		}
	}
	return nil
}

// startViewers returns once they play, and the backfill that they cause has ended. With sessionDuration 0 they stay.
func (r *nodesRun) startViewers(ctx context.Context, viewerCount int, sessionDuration time.Duration) (*viewer.Load, error) {
	options := viewer.Options{Viewers: viewerCount, SessionDuration: sessionDuration, JoinRate: 500}
	for _, edge := range r.cluster.ListNodes(config.TierEdge) {
		options.URLs = append(options.URLs, edge.GetJoinURL("final"))
	}
	load, err := viewer.Start(options)
	if err != nil {
		return nil, err
	}
	return load, sleepUntil(ctx, time.Now().Add(time.Duration(viewerCount/500+6)*time.Second))
}

func (r *nodesRun) runHealthyPhase(ctx context.Context) error {
	load, err := r.startViewers(ctx, r.Viewers, 5*time.Second)
	if err != nil {
		return err
	}
	defer load.Stop()
	before := readTreeUsage(ctx, r.cluster)
	if err := sleepUntil(ctx, time.Now().Add(time.Duration(r.Seconds)*time.Second)); err != nil {
		return err
	}
	printTierUsage(before, readTreeUsage(ctx, r.cluster))
	played := load.Stop()
	fmt.Printf("changing load: %d joins, %d refusals, %d stalls\n", played.Joins, played.Refusals, played.Stalls)
	r.misses = append(r.misses, played.Err())
	// Edges follow the stream for a minute after their last viewer, so the next phases measure the tree alone.
	if err := sleepUntil(ctx, time.Now().Add(3*time.Second)); err != nil {
		return err
	}
	mean, worst, err := measureTreeCores(ctx, r.cluster, r.Seconds/2)
	fmt.Printf("no viewers: %.2f cores, %.2f in the worst second\n", mean, worst)
	r.healthyCores = mean
	return err
}

// measureFault prints the tree's CPU use after a fault, and records a miss if it is above maxCPURatio.
func (r *nodesRun) measureFault(ctx context.Context, title string) error {
	mean, worst, err := measureTreeCores(ctx, r.cluster, r.Seconds)
	fmt.Printf("%s: %.2f cores, %.2f in the worst second, which is %.2f times the healthy use\n", title, mean, worst, worst/r.healthyCores)
	if worst > maxCPURatio*r.healthyCores {
		r.misses = append(r.misses, fmt.Errorf("%s: expected at most %v times the healthy CPU use", title, maxCPURatio))
	}
	return err
}

func (r *nodesRun) runStallPhase(ctx context.Context) error {
	for _, source := range r.encoders {
		source.Pause()
	}
	err := r.measureFault(ctx, "stalled stream")
	for _, source := range r.encoders {
		source.Resume()
		err = cmp.Or(err, sleepUntil(ctx, time.Now().Add(3*time.Second)))
	}
	return err
}

// runTakeoverPhase pauses the writer and one node of each tier, which makes the other origin survey the whole tree.
func (r *nodesRun) runTakeoverPhase(ctx context.Context) error {
	writer, err := r.findWriter(ctx)
	if err != nil {
		return err
	}
	paused := []*localcluster.Process{writer.Process}
	for _, tier := range config.ListTiers() {
		paused = append(paused, r.cluster.ListNodes(tier)[0].Process)
	}
	for _, process := range paused {
		err = errors.Join(err, process.Pause())
	}
	err = cmp.Or(err, r.measureFault(ctx, "takeover beside a hung node in each tier"))
	for _, process := range paused {
		err = cmp.Or(err, process.Restart(ctx))
	}
	return err
}

func (r *nodesRun) findWriter(ctx context.Context) (*localcluster.Publisher, error) {
	for _, publisher := range r.publishers {
		if metrics, err := publisher.ReadMetrics(ctx); err == nil && metrics.Sum("segrelay_publisher_stream_active") > 0 {
			return publisher, nil
		}
	}
	return nil, errors.New("no publisher holds the stream's epoch")
}

// runFaultPhase kills one relay of each tier and pauses another, under viewers, and waits until the status names them and no others.
func (r *nodesRun) runFaultPhase(ctx context.Context) error {
	load, err := r.startViewers(ctx, r.Edges, 0)
	if err != nil {
		return err
	}
	defer load.Stop()
	var failedNames []string
	for _, tier := range config.ListTiers()[1:] {
		nodes := r.cluster.ListNodes(tier)
		killed, paused := nodes[len(nodes)-1], nodes[len(nodes)/2-1]
		killed.Kill()
		err, failedNames = errors.Join(err, paused.Pause()), append(failedNames, killed.Name, paused.Name)
	}
	failedAt := time.Now()
	if err = cmp.Or(err, r.waitForSilentNodes(ctx, failedNames)); err != nil {
		return err
	}
	fmt.Printf("status named exactly the %d failed relays after %.1f s\n", len(failedNames), time.Since(failedAt).Seconds())
	err = sleepUntil(ctx, failedAt.Add(time.Duration(r.Seconds)*time.Second))
	played := load.Stop()
	fmt.Printf("failed relays: %d viewers, %d failovers, %d stalls\n", played.Viewers, played.Failovers, played.Stalls)
	return errors.Join(err, played.Err())
}

func (r *nodesRun) waitForSilentNodes(ctx context.Context, expected []string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for slices.Sort(expected); ; {
		actual, err := listSilentNodes(ctx, r.binary, r.cluster.ConfigPath)
		if slices.Equal(actual, expected) {
			return nil
		}
		if sleepUntil(ctx, time.Now().Add(200*time.Millisecond)) != nil {
			return fmt.Errorf("expected status to miss %v, got %v and the error %v", expected, actual, err)
		}
	}
}
