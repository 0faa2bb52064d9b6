package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/bench/internal/ingestdelay"
	"github.com/segrelay/segrelay/bench/internal/usage"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/localcluster"
)

type protocol string

const (
	plainHTTP protocol = "plain"
	tlsHTTP1  protocol = "tls"
	tlsHTTP2  protocol = "http2"
)

const (
	joinRate = 1000
	// The measured interval starts warmUpDuration after 1.5 times the time that
	// the joins need, since an edge that ramps its admissions holds some back.
	warmUpDuration = 3 * time.Second
)

// trial describes one run.
type trial struct {
	protocol    protocol
	viewerCount int
	edgeCores   int
	// allTiers puts a shield and a regional between the origin and the edge.
	allTiers bool
	// uneven uses three streams, varying sizes, churn, and polling, slow and switching viewers.
	uneven bool
	// halvedGenerator withholds half of the generator's cores.
	halvedGenerator bool
	// sharedUpstream lets the upstream processes use the generator's cores too.
	sharedUpstream bool
	// duration is the measured interval, in whole seconds.
	duration time.Duration
}

// runTrial deploys target, measures it and removes it.
func (w *workspace) runTrial(ctx context.Context, target server, t trial) (result, error) {
	layout, err := divideCores(w.cores, t.edgeCores)
	if err != nil {
		return result{}, err
	}
	if t.halvedGenerator {
		layout.generator = layout.generator[len(layout.generator)/2:]
	}
	if t.sharedUpstream {
		layout.upstream = w.cores[t.edgeCores:]
	}
	d, err := w.newDeployment()
	defer d.close()
	if err := errors.Join(err, layout.upstream.pinSelf()); err != nil {
		return result{}, err
	}
	if err := target.deploy(ctx, w, t, layout, d); err != nil {
		return result{}, fmt.Errorf("start %s: %w", target.getName(), err)
	}
	streams, sizeVariation := []string{"final"}, 0.0
	if t.uneven {
		streams, sizeVariation = []string{"final", "studio", "tactical"}, 0.5
	}
	var joinURLs []string
	for _, stream := range streams {
		joinURLs = append(joinURLs, d.edgeURL+"/live/"+stream+"/master.m3u8")
	}
	if err := d.startEncoder(ctx, streams, sizeVariation, joinURLs); err != nil {
		return result{}, fmt.Errorf("play from %s: %w", target.getName(), err)
	}
	earlierBuckets, earlierErr := d.readIngestDelay(ctx)
	measured, loadErr := w.measureLoad(ctx, t, layout, d.edgePID, joinURLs)
	buckets, err := d.readIngestDelay(ctx)
	for key := range buckets {
		buckets[key] -= earlierBuckets[key]
	}
	if measured.Server = target.getName(); buckets != nil {
		measured.HeldP99 = ingestdelay.BuildHistogram(buckets, 0).Quantile(0.99)
	}
	return measured, errors.Join(earlierErr, loadErr, err)
}

func (t trial) buildLoadArguments() []string {
	arguments := []string{"load", "--json", "--insecure", "--duration", "24h",
		"--viewers", strconv.Itoa(t.viewerCount), "--join-rate", strconv.Itoa(joinRate)}
	if t.protocol == tlsHTTP2 {
		arguments = append(arguments, "--http2")
	}
	if t.uneven {
		arguments = append(arguments, "--weights", "16,3,1", "--polling", "0.2", "--slow", "0.05",
			"--session-duration", "60s", "--switch-interval", "30s")
	}
	return arguments
}

// measureLoad runs the viewers and samples the edge over the measured interval.
func (w *workspace) measureLoad(ctx context.Context, t trial, layout coreLayout, edgePID int, joinURLs []string) (result, error) {
	arguments := slices.Concat(layout.generator.buildPrefix(), []string{w.binary}, t.buildLoadArguments(), joinURLs)
	var output, messages bytes.Buffer
	generator := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	generator.Stdout, generator.Stderr, generator.SysProcAttr = &output, &messages, localcluster.NewChildAttributes()
	if err := generator.Start(); err != nil {
		return result{}, err
	}
	joinDuration := time.Duration(t.viewerCount) * time.Second / joinRate
	start := time.Now().Add(joinDuration*3/2 + warmUpDuration + time.Second).Truncate(time.Second)
	measured := result{Viewers: t.viewerCount, EdgeCores: len(layout.edge), GeneratorCores: len(layout.generator)}
	used, err := sampleInterval(ctx, start, t.duration, layout.edge, edgePID, generator.Process.Pid, &measured)
	generator.Process.Signal(syscall.SIGINT)
	exitErr := generator.Wait()
	if err != nil {
		return result{}, err
	}
	var report report.Report
	if json.Unmarshal(output.Bytes(), &report) != nil {
		return result{}, fmt.Errorf("segrelay load: %v: %s", exitErr, messages.Bytes())
	}
	measured.addReport(t, &report, report.MergeSeconds(start, start.Add(t.duration)), used)
	return measured, nil
}

// cpuTimes is CPU time including the kernel's.
type cpuTimes struct{ edge, edgeCores, generator time.Duration }

// sampleInterval returns the CPU time used from start for duration, and stores
// the memory figures in measured.
func sampleInterval(ctx context.Context, start time.Time, duration time.Duration, edgeCores coreSet, edgePID, generatorPID int, measured *result) (cpuTimes, error) {
	sleepUntil(ctx, start.Add(-time.Second/2))
	edge, edgeErr := usage.FindGroup(edgePID)
	generator, generatorErr := usage.OpenProcess(generatorPID)
	failures := []error{edgeErr, generatorErr}
	readTimes := func() (times cpuTimes) {
		var errs [3]error
		times.edge, errs[0] = edge.ReadCPUTime()
		times.edgeCores, errs[1] = usage.ReadBusyTime(edgeCores)
		times.generator, errs[2] = generator.ReadCPUTime()
		failures = append(failures, errs[:]...)
		return times
	}
	readMemory := func() {
		byteCount, err := edge.ReadMemory()
		measured.MemoryMB, failures = append(measured.MemoryMB, float64(byteCount)/1e6), append(failures, err)
	}
	sleepUntil(ctx, start)
	before := readTimes()
	const sampleCount = 50 // per second; a burst lasts about 100 ms
	for index := 1; index <= sampleCount*int(duration.Seconds()); index++ {
		if err := sleepUntil(ctx, start.Add(time.Duration(index)*time.Second/sampleCount)); err != nil {
			return cpuTimes{}, err
		}
		if byteCount, err := usage.ReadSocketMemory(); err == nil {
			measured.SocketMemoryMB = max(measured.SocketMemoryMB, float64(byteCount)/1e6)
		}
		if index%(30*sampleCount) == sampleCount/2 && index > sampleCount {
			readMemory()
		}
	}
	after := readTimes()
	readMemory()
	return cpuTimes{after.edge - before.edge, after.edgeCores - before.edgeCores, after.generator - before.generator}, errors.Join(failures...)
}
