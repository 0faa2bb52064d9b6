package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
)

// sourceAddresses gives each viewer its own address, so that a host's viewers are not limited by its ephemeral ports.
// Viewers connect only to the edges of their own host, which a loopback address can reach.
var sourceAddresses = netip.MustParsePrefix("127.64.0.0/10")

// generateCommand is one load generator. It exchanges handoffs with its host on its standard input and output.
type generateCommand struct {
	hostFlags
	Index       int           `required:"" help:"Index among the host's generators."`
	ClockOffset time.Duration `required:"" help:"This host's clock minus the reference clock."`
	Output      string        `required:"" help:"File for the report."`
}

// generatorResult is the output of a generateCommand.
type generatorResult struct {
	Report    *report.Report
	Incidents []report.Incident
	// Lags follows plan.Phases.
	Lags []report.Histogram
	// IsComplete is false if viewers were still running at generatorStopTimeout.
	IsComplete bool
}

func (c *generateCommand) Run(ctx context.Context) error {
	p, hostIndex, err := c.readHostPlan()
	if err != nil {
		return err
	}
	certificatePEM, err := os.ReadFile(filepath.Join(c.Dir, certificateFileName))
	if err != nil {
		return err
	}
	relaxTimers()
	generator, start := p.Hosts[hostIndex].Generators[c.Index], time.Unix(c.Start, 0).Add(c.ClockOffset)
	departures, arrivals := make(chan handoff, handoffQueueLength), make(chan []byte, handoffQueueLength)
	incidents := &incidentList{plan: p, start: time.Unix(c.Start, 0)}
	options := viewer.Options{
		Viewers: generator.ViewerCount, FirstIndex: generator.FirstViewer, JoinRate: generator.JoinRate, SourceAddresses: sourceAddresses,
		TLS: &tls.Config{RootCAs: x509.NewCertPool()}, HTTP2: true, ClockOffset: c.ClockOffset, SeparateDisplaced: true,
		OnIncident: func(incident report.Incident) { incidents.addIncidents(incident) },
		Handoff: &viewer.Handoff{
			IsLocal:  func(address string) bool { return address == generator.Address },
			Send:     func(address string, state []byte) { departures <- handoff{generatorID{address, generator.Kind}, state} },
			Arrivals: arrivals,
		},
	}
	options.TLS.RootCAs.AppendCertsFromPEM(certificatePEM)
	// The random order and phase keep the generators from asking for the same zone at the same instant.
	random := rand.New(rand.NewPCG(uint64(generator.FirstViewer), 0))
	latency := "normal"
	if generator.Kind == kindParts {
		latency = "low"
	}
	for _, zoneIndex := range random.Perm(len(p.ZoneShares)) {
		options.URLs = append(options.URLs, fmt.Sprintf("https://%s/join/%s.m3u8?zone=%s&latency=%s", generator.Address, streamName, formatZoneName(zoneIndex), latency))
		options.Weights = append(options.Weights, p.ZoneShares[zoneIndex])
	}
	options.StartTime = start.Add(generator.Start + time.Duration(random.Float64()/options.JoinRate*float64(time.Second)))
	load, err := viewer.Start(options)
	if err != nil {
		return err
	}
	go writeHandoffs(ctx, departures, os.Stdout)
	go func() {
		defer close(arrivals)
		readHandoffs(os.Stdin, func(message handoff) { arrivals <- message.State })
	}()
	lags, err := measureLags(ctx, p, start, generator.End)
	if err != nil {
		return err
	}
	played, isComplete := load.StopWithin(generatorStopTimeout)
	incidents.mu.Lock() // Viewers that are still running add no more incidents.
	content, err := json.Marshal(generatorResult{played, incidents.selectWorst(), lags, isComplete})
	if err != nil {
		return err
	}
	return os.WriteFile(c.Output, content, 0o644)
}

// relaxTimers lets the kernel fire the timers of this process up to 1 ms late, as a node does. The Go runtime's monitor thread
// otherwise wakes every 20 µs during a burst. Without root it has no effect.
func relaxTimers() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		os.WriteFile(filepath.Join("/proc", thread.Name(), "timerslack_ns"), fmt.Append(nil, time.Millisecond.Nanoseconds()), 0)
	}
}

// runGenerator runs the host's generator number index to its end, and merges its report into the host's.
func (r *hostRun) runGenerator(ctx context.Context, index int) error {
	generator := r.host.Generators[index]
	name := generator.Edge + "-" + string(generator.Kind)
	reportPath := filepath.Join(r.cluster.DataDirectory, name+".json")
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	// The viewers of parts have the shortest buffers, so the bursts of whole segments yield to them.
	niceness := "10"
	if generator.Kind == kindParts {
		niceness = "0"
	}
	command := buildCommand(ctx, "nice", "-n", niceness,
		executable, "generate", "--dir="+r.flags.Dir, "--name="+r.flags.Name,
		fmt.Sprint("--start=", r.flags.Start), fmt.Sprint("--index=", index), fmt.Sprint("--clock-offset=", r.offset), "--output="+reportPath,
	)
	edgeCount := len(r.host.Nodes)
	command.Env = append(os.Environ(), "GOGC=300", fmt.Sprint("GOMAXPROCS=", (len(r.cpus.generators)+edgeCount-1)/edgeCount))
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	go readHandoffs(output, r.forwardHandoff)
	go func() {
		ctx, cancel := context.WithDeadline(ctx, r.start.Add(generator.End+encoderStopDelay))
		defer cancel()
		defer input.Close()
		r.reportProblem(writeHandoffs(ctx, r.handoffQueues[generator.generatorID], input))
	}()
	if err := r.runChild(name, command, &r.generatorPIDs[index]); err != nil {
		return err
	}
	var played generatorResult
	content, err := os.ReadFile(reportPath)
	if err == nil {
		err = json.Unmarshal(content, &played)
	}
	if err != nil {
		return err
	}
	if !played.IsComplete {
		r.reportProblem(fmt.Errorf("%s: viewers were still running %v after their end", name, generatorStopTimeout))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.GeneratorLags[generator.Kind] = mergeLags(r.result.GeneratorLags[generator.Kind], played.Lags)
	r.result.Reports[generator.Kind].Merge(played.Report)
	r.result.Reports[generator.Kind].Displaced.Merge(played.Report.Displaced)
	r.incidents.addIncidents(played.Incidents...)
	return nil
}
