package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/bench/internal/ingestdelay"
	"github.com/segrelay/segrelay/bench/internal/usage"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
	"github.com/segrelay/segrelay/internal/transport"
)

type protocol string

const (
	// household is TLS and HTTP/2 over emulated lines. The others use loopback.
	household protocol = "household"
	plainHTTP protocol = "plain"
	tlsHTTP1  protocol = "tls"
	tlsHTTP2  protocol = "http2"
)

// The measured interval starts warmUpDuration after 1.5 times the time that
// the joins need, since an edge that ramps its admissions holds some back.
const warmUpDuration = 3 * time.Second

// trial describes one run.
type trial struct {
	workloadFlags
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
	// samplesSockets reads the edge's socket memory, which costs it CPU.
	samplesSockets bool
	// linesAlone plays the viewers in batches. firstLine is the index of a batch's first line.
	linesAlone bool
	firstLine  int
	// duration is the measured interval, before it is rounded to whole segments and seconds.
	duration time.Duration
}

func (t trial) usesHTTP2() bool { return t.protocol == tlsHTTP2 || t.protocol == household && !t.HTTP1 }

func (t trial) buildEncoderOptions() encoder.Options {
	return encoder.Options{Streams: []string{"final"}, SeparateAudio: t.SeparateAudio, SegmentDuration: t.SegmentDuration, PartDuration: t.PartDuration, BitrateScale: t.BitrateScale}
}

// countPlayedParts returns the parts that a viewer fetches per segment, or 0 if it fetches the segment.
func (t trial) countPlayedParts() int {
	if t.WholeSegments {
		return 0
	}
	return t.buildEncoderOptions().CountPartsPerSegment()
}

// runTrial deploys target, measures it and removes it.
func (w *workspace) runTrial(ctx context.Context, target server, t trial) (result, error) {
	if _, isRoofline := target.(roofline); isRoofline {
		t.HTTP1 = true // It has no HTTP/2.
	}
	layout, err := divideCores(w.cores, t.edgeCores)
	if err != nil {
		return result{}, err
	}
	if t.halvedGenerator {
		layout.generator = layout.generator[len(layout.generator)/2:]
	}
	if others := w.cores[:len(w.cores)-t.edgeCores]; t.protocol == household {
		layout.upstream, layout.generator = others, others
	} else if t.sharedUpstream {
		layout.upstream = others
	}
	d, err := w.newDeployment()
	defer d.close()
	if err := errors.Join(err, layout.upstream.PinSelf()); err != nil {
		return result{}, err
	}
	if t.protocol == household {
		if err := d.startPath(t, layout); err != nil {
			return result{}, err
		}
	}
	if err := target.deploy(ctx, w, t, layout, d); err != nil {
		return result{}, fmt.Errorf("start %s: %w", target.getName(), err)
	}
	joinURLs, err := d.startStreams(ctx, t)
	if err != nil {
		return result{}, fmt.Errorf("play from %s: %w", target.getName(), err)
	}
	earlierBuckets, earlierErr := d.readIngestDelay(ctx)
	measure := w.measureLoad
	if t.linesAlone {
		measure = w.measureLinesAlone
	}
	measured, loadErr := measure(ctx, t, layout, d, joinURLs)
	buckets, err := d.readIngestDelay(ctx)
	for key := range buckets {
		buckets[key] -= earlierBuckets[key]
	}
	if measured.Server = target.getName(); buckets != nil {
		measured.HeldP99 = ingestdelay.BuildHistogram(buckets, 0).Quantile(0.99)
	}
	var iterationErr error
	measured.Iterations, iterationErr = d.readIterations(ctx)
	return measured, errors.Join(earlierErr, loadErr, err, iterationErr)
}

// startStreams starts the synthetic encoder, unless the server has its own, and returns the join URLs.
func (d *deployment) startStreams(ctx context.Context, t trial) (joinURLs []string, err error) {
	if d.renditionURLs != nil {
		return d.renditionURLs, waitUntilPlayable(ctx, d.renditionURLs)
	}
	source := t.buildEncoderOptions()
	if t.uneven {
		source.Streams, source.SizeVariation = []string{"final", "studio", "tactical"}, 0.5
	}
	for _, stream := range source.Streams {
		joinURLs = append(joinURLs, d.edgeURL+"/live/"+stream+"/master.m3u8")
	}
	return joinURLs, d.startEncoder(ctx, source, joinURLs)
}

func (t trial) buildLoadArguments(d *deployment) []string {
	arguments := []string{"load", "--json", "--insecure", "--duration", "24h",
		"--viewers", strconv.Itoa(t.viewerCount), "--join-rate", fmt.Sprint(float64(t.JoinsPerSegment) / t.SegmentDuration.Seconds()), fmt.Sprint("--http2=", t.usesHTTP2()),
		fmt.Sprint("--tls12=", t.TLS12), fmt.Sprint("--no-keep-alive=", t.NoKeepAlive), fmt.Sprint("--adaptive=", t.Adaptive)}
	if t.protocol == household {
		arguments = append(arguments, "--source-addresses", network.ViewerAddresses.String(), "--first-viewer", strconv.Itoa(t.firstLine))
	}
	if t.countPlayedParts() > 0 {
		arguments = append(arguments, "--low-latency", "1")
	}
	if d.renditionURLs != nil {
		arguments = append(arguments, "--weights", "1,2,3,4")
	}
	if t.uneven {
		arguments = append(arguments, "--weights", "16,3,1", "--polling", "0.2", "--slow", "0.05",
			"--session-duration", "60s", "--switch-interval", "30s")
	}
	return arguments
}

// measureLoad runs the viewers and samples the edge over the measured interval.
func (w *workspace) measureLoad(ctx context.Context, t trial, layout coreLayout, d *deployment, joinURLs []string) (result, error) {
	t.duration = max(t.duration.Round(t.SegmentDuration), t.SegmentDuration, time.Second).Round(time.Second)
	arguments := slices.Concat(layout.generator.BuildPrefix(), []string{w.binary}, t.buildLoadArguments(d), joinURLs)
	var output, messages bytes.Buffer
	generator := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	generator.Stdout, generator.Stderr, generator.SysProcAttr = &output, &messages, localcluster.NewChildAttributes()
	if t.ChaCha20 {
		// Without AES instructions, crypto/tls prefers ChaCha20-Poly1305, as a device without them does.
		generator.Env = append(os.Environ(), "GODEBUG=cpu.aes=off")
	}
	if err := generator.Start(); err != nil {
		return result{}, err
	}
	joinDuration := time.Duration(t.viewerCount) * t.SegmentDuration / time.Duration(t.JoinsPerSegment)
	start := time.Now().Add(joinDuration*3/2 + warmUpDuration + max(t.SegmentDuration, time.Second)).Truncate(time.Second)
	measured := result{Viewers: t.viewerCount, EdgeCores: len(layout.edge), GeneratorCores: len(layout.generator)}
	used, err := sampleInterval(ctx, start, t, layout.edge, d, generator.Process.Pid, &measured)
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
type cpuTimes struct{ edge, edgeCores, generator, stolen time.Duration }

// sampleInterval returns the CPU time used from start for duration, and stores
// the memory figures in measured.
func sampleInterval(ctx context.Context, start time.Time, t trial, edgeCores network.CPUSet, d *deployment, generatorPID int, measured *result) (cpuTimes, error) {
	sleepUntil(ctx, start.Add(-time.Second/2))
	edge, edgeErr := usage.FindGroup(d.edgePID)
	generator, generatorErr := usage.OpenProcess(generatorPID)
	failures := []error{edgeErr, generatorErr}
	readTimes := func() (times cpuTimes) {
		var errs [4]error
		times.edge, errs[0] = edge.ReadCPUTime()
		times.edgeCores, errs[1] = edgeCores.ReadBusyTime()
		times.generator, errs[2] = generator.ReadCPUTime()
		times.stolen, errs[3] = edgeCores.ReadStolenTime()
		failures = append(failures, errs[:]...)
		return times
	}
	readCounters := func() emulator.Counters {
		if d.path == nil {
			return emulator.Counters{}
		}
		counters, err := d.path.ReadCounters()
		failures = append(failures, err)
		return counters
	}
	readMemory := func() {
		byteCount, err := edge.ReadMemory()
		measured.MemoryMB, failures = append(measured.MemoryMB, float64(byteCount)/1e6), append(failures, err)
	}
	sleepUntil(ctx, start)
	before, earlierCounters := readTimes(), readCounters()
	// Each sample follows one of the edge's own. The interval does not divide a second, so they cover every phase of the bursts.
	const socketSampleInterval, memorySampleInterval = 3 * transport.PathSampleInterval, 30 * time.Second
	for elapsed := socketSampleInterval; elapsed < t.duration-socketSampleInterval; elapsed += socketSampleInterval {
		if err := sleepUntil(ctx, start.Add(elapsed-5*time.Millisecond)); err != nil {
			return cpuTimes{}, err
		}
		if t.samplesSockets {
			metrics, err := d.edgeNode.ReadMetrics(ctx)
			measured.SocketMemoryMB, failures = max(measured.SocketMemoryMB, metrics.Sum("segrelay_viewer_socket_bytes")/1e6), append(failures, err)
		}
		if elapsed%memorySampleInterval < socketSampleInterval {
			readMemory()
		}
	}
	failures = append(failures, sleepUntil(ctx, start.Add(t.duration)))
	after := readTimes()
	measured.Emulator = readCounters().Sub(earlierCounters)
	readMemory()
	return cpuTimes{after.edge - before.edge, after.edgeCores - before.edgeCores, after.generator - before.generator, after.stolen - before.stolen}, errors.Join(failures...)
}
