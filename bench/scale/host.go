package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/bench/internal/usage"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/provision"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// These delays follow the end of the last phase. The encoder outlasts the
// viewers, the counters are read at rest, and no host stops its nodes before
// all hosts have read theirs.
const (
	encoderStopDelay = 3 * time.Second
	finalScrapeDelay = 6 * time.Second
	shutdownDelay    = 12 * time.Second
	// After a collapse, a generator reports without the viewers that have not ended by generatorStopTimeout,
	// and a host ends whatever still runs at abortDelay.
	generatorStopTimeout = 30 * time.Second
	abortDelay           = 50 * time.Second
)

// hostFlags select one host's part of one run.
type hostFlags struct {
	Dir   string `required:"" help:"Directory that scale plan created."`
	Name  string `required:"" help:"This host's name in the host list."`
	Start int64  `required:"" placeholder:"UNIX_SECONDS" help:"Common start time. Every host must be running by then."`
}

func (f hostFlags) readHostPlan() (p *plan, hostIndex int, err error) {
	if p, err = readPlan(f.Dir); err != nil {
		return nil, 0, err
	}
	if hostIndex = findHost(p.Hosts, f.Name); hostIndex < 0 {
		return nil, 0, fmt.Errorf("--name %q: expected a host of the plan, such as %q", f.Name, p.Hosts[0].Name)
	}
	return p, hostIndex, nil
}

type hostCommand struct {
	hostFlags
	Binary  string `required:"" help:"The segrelay executable."`
	DataDir string `required:"" help:"Directory in which a new subdirectory gets the nodes' data and logs."`
	Output  string `required:"" help:"Directory for NAME.result.json.gz and NAME.log.gz."`
}

// hostRun executes one host's part of a plan.
type hostRun struct {
	flags   hostFlags
	plan    *plan
	host    hostPlan
	binary  string
	cluster *localcluster.Cluster
	nodes   []*monitoredNode
	cpus    hostCPUs
	// start is the common start on this host's clock.
	start  time.Time
	offset time.Duration
	// loadListener is nil except on the first host.
	loadListener  net.Listener
	handoffQueues map[generatorID]chan handoff
	generatorPIDs []atomic.Int64
	incidents     *incidentList

	mu     sync.Mutex
	result hostResult
}

func (c *hostCommand) Run(ctx context.Context) error {
	run, err := c.prepareRun()
	if err != nil {
		return err
	}
	defer run.cluster.Close()
	if c.Name == run.plan.Hosts[0].Name {
		address := run.plan.formatAddress(getListenHost(c.Name), referencePort)
		socket, err := net.ListenPacket("udp", address)
		if err != nil {
			return err
		}
		defer socket.Close()
		go serveClock(socket, time.Now)
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		defer listener.Close()
		run.loadListener = listener
	}
	version, err := buildCommand(ctx, c.Binary, "version").Output()
	if err != nil {
		return err
	}
	run.result.Version = strings.TrimSpace(string(version))
	clockAddress := run.plan.formatAddress(run.plan.Hosts[0].Name, referencePort)
	clock, err := measureClockOffset(ctx, clockAddress, time.Unix(c.Start, 0).Add(run.plan.Phases[0].Start/2))
	if err != nil {
		return err
	}
	run.offset, run.start, run.result.Clock = clock.Offset, time.Unix(c.Start, 0).Add(clock.Offset), []clockOffset{clock}
	slog.Info("waiting for the start", "nodes", len(run.nodes), "clock_offset", clock.Offset, "remaining", time.Until(run.start).Round(time.Second))

	scheduleContext, cancel := context.WithDeadline(ctx, run.start.Add(run.plan.getEnd()+abortDelay))
	defer cancel()
	run.executeSchedule(scheduleContext)
	if clock, err := measureClockOffset(ctx, clockAddress, time.Now().Add(2*time.Second)); err == nil {
		run.result.Clock = append(run.result.Clock, clock)
	}
	if ctx.Err() != nil {
		run.reportProblem(errors.New("interrupted"))
	}
	prefix := filepath.Join(c.Output, c.Name)
	err = errors.Join(run.writeResult(prefix+resultSuffix), writeCompressed(prefix+".log.gz", run.collectLogs()))
	run.waitUntil(ctx, run.plan.getEnd()+shutdownDelay)
	return err
}

func (r *hostRun) writeResult(path string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Incidents = r.incidents.selectWorst()
	for _, played := range r.result.Reports {
		for _, second := range played.Seconds {
			second.Delay.Coarsen()
			second.PartDelay.Coarsen()
			second.HandoffDelay.Coarsen()
		}
	}
	content, err := json.Marshal(&r.result)
	return errors.Join(err, writeCompressed(path, content))
}

func (c *hostCommand) prepareRun() (*hostRun, error) {
	p, hostIndex, err := c.readHostPlan()
	if err != nil {
		return nil, err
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
	run := &hostRun{flags: c.hostFlags, plan: p, host: p.Hosts[hostIndex], binary: c.Binary, cluster: localcluster.Open(c.Binary, c.Dir, settings, p.BasePort+firstPublisherPort+hostIndex)}
	run.incidents = &incidentList{plan: p, start: time.Unix(c.Start, 0)}
	run.generatorPIDs = make([]atomic.Int64, len(run.host.Generators))
	run.cluster.DataDirectory, run.cluster.LogDirectory = directory, directory
	run.result = hostResult{
		Host: c.Name, Machine: usage.DescribeMachine(), Start: c.Start, Seconds: timeSeries{},
		Reports: newViewerReports(), Faults: make([]faultRecord, len(p.Phases)), Phases: make([]hostUsage, len(p.Phases)),
		GeneratorLags: map[viewerKind][]report.Histogram{},
	}
	allowedCPUs, err := network.ListAllowedCPUs()
	if err == nil {
		run.cpus, err = divideCPUs(run.host, allowedCPUs)
	}
	if err != nil {
		return nil, err
	}
	for _, node := range run.cluster.ListNodes() {
		if index := slices.Index(run.host.Nodes, node.Name); index >= 0 {
			cpus := run.cpus.selectNodeCPUs(run.host, index)
			threadCount := min(len(cpus), run.host.countCoresPerNode())
			node.CommandPrefix = cpus.BuildPrefix()
			node.DataDirectory, node.LogPath = filepath.Join(directory, node.Name), filepath.Join(directory, node.Name+".log")
			node.Environment = append(node.Environment, fmt.Sprint("GOMAXPROCS=", threadCount), "SSL_CERT_FILE="+string(settings.Viewer.TLSCert))
			monitored := newMonitoredNode(node, len(p.Phases))
			run.nodes, run.result.Nodes = append(run.nodes, monitored), append(run.result.Nodes, monitored.result)
		}
	}
	return run, run.cpus.generators.PinSelf()
}

// executeSchedule returns when the viewers have stopped and the counters are read.
func (r *hostRun) executeSchedule(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { r.startNodes(ctx) })
	tasks.Go(func() { r.sampleUsage(ctx) })
	tasks.Go(func() { r.scrapePhases(ctx) })
	tasks.Go(func() { r.reportProblem(r.profileRounds(ctx)) })
	for _, node := range r.nodes {
		if node.Tier == config.TierEdge {
			tasks.Go(func() { r.sampleEdge(ctx, node) })
		}
	}
	if r.loadListener != nil {
		go http.Serve(r.loadListener, r.newLoadHandler(ctx))
	}
	if hostIndex := findHost(r.plan.Hosts, r.host.Name); hostIndex < ingestHostCount {
		tasks.Go(func() { r.reportProblem(r.runIngest(ctx, hostIndex)) })
	}
	r.reportProblem(r.connectHosts(ctx))
	for index := range r.host.Generators {
		tasks.Go(func() { r.reportProblem(r.runGenerator(ctx, index)) })
	}
	for index := range r.plan.Phases {
		tasks.Go(func() { r.reportProblem(r.injectFaults(ctx, index)) })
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
