package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/segrelay/segrelay/bench/internal/usage"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/provision"
)

// These delays follow the end of the last phase. The encoder outlasts the
// viewers, the counters are read at rest, and no host stops its nodes before
// all hosts have read theirs.
const (
	encoderStopDelay = 3 * time.Second
	finalScrapeDelay = 6 * time.Second
	shutdownDelay    = 12 * time.Second
)

// logByteLimit bounds the uncompressed log excerpt of one host.
const logByteLimit = 200 << 10

type hostCommand struct {
	Dir     string `required:"" help:"Directory that scale plan created."`
	Name    string `required:"" help:"This host's name in the host list."`
	Start   int64  `required:"" placeholder:"UNIX_SECONDS" help:"Common start time. Every host must be running by then."`
	Binary  string `required:"" help:"The segrelay executable."`
	DataDir string `required:"" help:"Directory in which a new subdirectory gets the nodes' data and logs."`
	Output  string `required:"" help:"Directory for NAME.result.json.gz and NAME.log.gz."`
}

// hostRun executes one host's part of a plan.
type hostRun struct {
	plan    *plan
	host    hostPlan
	binary  string
	cluster *localcluster.Cluster
	nodes   []*monitoredNode
	// start is the common start on this host's clock.
	start  time.Time
	offset time.Duration

	mu            sync.Mutex
	result        hostResult
	generatorPIDs []int
}

func (c *hostCommand) Run(ctx context.Context) error {
	run, err := c.prepareRun()
	if err != nil {
		return err
	}
	defer run.cluster.Close()
	referenceHost, clockPort := run.plan.Hosts[0].Name, strconv.Itoa(run.plan.ClockPort)
	if c.Name == referenceHost {
		socket, err := net.ListenPacket("udp", net.JoinHostPort(getListenHost(c.Name), clockPort))
		if err != nil {
			return err
		}
		defer socket.Close()
		go serveClock(socket, time.Now)
	}
	clockAddress := net.JoinHostPort(referenceHost, clockPort)
	clock, err := measureClockOffset(ctx, clockAddress, time.Unix(c.Start, 0).Add(run.plan.Phases[0].Start/2))
	if err != nil {
		return err
	}
	run.offset, run.start, run.result.Clock = clock.Offset, time.Unix(c.Start, 0).Add(clock.Offset), []clockOffset{clock}
	slog.Info("waiting for the start", "nodes", len(run.nodes), "clock_offset", clock.Offset, "remaining", time.Until(run.start).Round(time.Second))

	run.executeSchedule(ctx)
	if clock, err := measureClockOffset(ctx, clockAddress, time.Now().Add(2*time.Second)); err == nil {
		run.result.Clock = append(run.result.Clock, clock)
	}
	logs := run.collectLogs()
	run.waitUntil(ctx, run.plan.getEnd()+shutdownDelay)
	if ctx.Err() != nil {
		run.reportProblem(errors.New("interrupted"))
	}
	for _, report := range run.result.Reports {
		for _, second := range report.Seconds {
			second.Delay.Coarsen()
		}
	}
	content, err := json.Marshal(&run.result)
	prefix := filepath.Join(c.Output, c.Name)
	return errors.Join(err, writeCompressed(prefix+resultSuffix, content), writeCompressed(prefix+".log.gz", logs))
}

func (c *hostCommand) prepareRun() (*hostRun, error) {
	p, err := readPlan(c.Dir)
	if err != nil {
		return nil, err
	}
	hostIndex := findHost(p.Hosts, c.Name)
	if hostIndex < 0 {
		return nil, fmt.Errorf("--name %q: expected a host of the plan, such as %q", c.Name, p.Hosts[0].Name)
	}
	if late := time.Since(time.Unix(c.Start, 0)); late > p.Phases[0].Start/2 {
		return nil, fmt.Errorf("--start %d was %v ago: expected a time in the future", c.Start, late.Round(time.Second))
	}
	settings, err := config.Load(filepath.Join(c.Dir, provision.ClusterFileName))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(c.Output, 0o755), os.MkdirAll(c.DataDir, 0o755)); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(c.DataDir, "run")
	if err != nil {
		return nil, err
	}
	run := &hostRun{plan: p, host: p.Hosts[hostIndex], binary: c.Binary, cluster: localcluster.Open(c.Binary, c.Dir, settings, p.ClockPort+1)}
	run.cluster.DataDirectory, run.cluster.LogDirectory = directory, directory
	run.result = hostResult{
		Host: c.Name, Machine: usage.DescribeMachine(), Start: c.Start,
		Reports: map[audience]*report.Report{}, Phases: make([]hostUsage, len(p.Phases)),
	}
	for _, node := range run.cluster.ListNodes() {
		if slices.Contains(run.host.Nodes, node.Name) {
			node.DataDirectory, node.LogPath = filepath.Join(directory, node.Name), filepath.Join(directory, node.Name+".log")
			node.Environment = append(node.Environment, fmt.Sprint("GOMAXPROCS=", run.host.countCoresPerNode()))
			monitored := newMonitoredNode(node, len(p.Phases))
			run.nodes, run.result.Nodes = append(run.nodes, monitored), append(run.result.Nodes, monitored.result)
		}
	}
	return run, nil
}

// executeSchedule returns when the viewers have stopped and the counters are read.
func (r *hostRun) executeSchedule(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { r.startNodes(ctx) })
	tasks.Go(func() { r.sampleUsage(ctx) })
	tasks.Go(func() { r.scrapePhases(ctx) })
	if r.host.Name == r.plan.Hosts[0].Name {
		tasks.Go(func() { r.reportProblem(r.runIngest(ctx)) })
	}
	for _, generator := range r.host.Generators {
		tasks.Go(func() { r.reportProblem(r.runGenerator(ctx, generator)) })
	}
	for _, current := range r.plan.Phases {
		for _, node := range r.nodes {
			if slices.Contains(current.Victims, node.Name) {
				tasks.Go(func() { r.reportProblem(r.injectFault(ctx, current, node)) })
			}
		}
	}
	tasks.Wait()
}

// waitUntil waits for elapsed after the common start, and returns false if ctx ends first.
func (r *hostRun) waitUntil(ctx context.Context, elapsed time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(r.start.Add(elapsed))):
	}
	return ctx.Err() == nil
}

// reportProblem records err unless it is nil. The run continues.
func (r *hostRun) reportProblem(err error) {
	if err != nil {
		slog.Error("problem", "error", err)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.result.Problems = append(r.result.Problems, err.Error())
	}
}

// startNodes starts one tier after the other in the first half of the startup time.
func (r *hostRun) startNodes(ctx context.Context) {
	for _, node := range r.nodes {
		if !r.waitUntil(ctx, r.plan.Phases[0].Start*time.Duration(slices.Index(config.ListTiers(), node.Tier))/6) {
			return
		}
		r.reportProblem(node.Start())
	}
}

func (r *hostRun) runIngest(ctx context.Context) error {
	if !r.waitUntil(ctx, r.plan.Phases[0].Start/2) {
		return nil
	}
	publisher, err := r.cluster.StartPublisher(ctx)
	if err != nil || !r.waitUntil(ctx, r.plan.Phases[r.plan.findPhase(phaseStream)].Start) {
		return err
	}
	encoder, err := encoder.Start(encoder.Options{
		URL: publisher.URL + "/ingest", Streams: []string{streamName},
		BitrateScale: r.plan.BitrateScale, SizeVariation: r.plan.SizeVariation, Logger: slog.Default(),
	})
	if err != nil {
		return err
	}
	r.waitUntil(ctx, r.plan.getEnd()+encoderStopDelay+time.Second/2)
	if encoder.Stop(); encoder.Stats().Failures > 0 {
		return fmt.Errorf("encoder: %d uploads failed", encoder.Stats().Failures)
	}
	return nil
}

func (r *hostRun) injectFault(ctx context.Context, fault phase, node *monitoredNode) error {
	// A crash loses the counters, so they are read just before the burst that it hits.
	if !r.waitUntil(ctx, fault.FaultStart-200*time.Millisecond) {
		return nil
	}
	if fault.Name == phaseCrash {
		r.reportProblem(node.carryCounters(ctx))
	}
	r.waitUntil(ctx, fault.FaultStart)
	slog.Info("injecting a fault", "fault", fault.Name, "node", node.Name)
	if fault.Name == phaseCrash {
		node.Kill()
		r.waitUntil(ctx, fault.FaultEnd)
		return node.Start()
	}
	err := node.Pause()
	r.waitUntil(ctx, fault.FaultEnd)
	return errors.Join(err, node.Resume())
}

// collectLogs returns the end of each process's log.
func (r *hostRun) collectLogs() (excerpt []byte) {
	for _, process := range r.cluster.ListProcesses() {
		if content := process.ReadLog(); content != "" && filepath.Dir(process.LogPath) == r.cluster.LogDirectory {
			excerpt = fmt.Appendf(excerpt, "==> %s\n%s\n", filepath.Base(process.LogPath), content[max(0, len(content)-logByteLimit/(len(r.nodes)+1)):])
		}
	}
	return excerpt
}
