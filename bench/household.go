package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/network"
)

// linesAloneViewerCount is an audience so small that the edge adds little to the lines' delay.
const linesAloneViewerCount = 200

// workloadFlags varies the load of every run of a command.
type workloadFlags struct {
	TLS12            bool          `name:"tls12" help:"Use TLS 1.2."`
	RSA              bool          `help:"Use an RSA-2048 certificate instead of ECDSA P-256."`
	ChaCha20         bool          `name:"chacha20" help:"Use ChaCha20-Poly1305 instead of AES-128-GCM."`
	NoKeepAlive      bool          `help:"Open a connection for every request."`
	Adaptive         bool          `help:"Let the viewers choose their renditions."`
	SeparateAudio    bool          `help:"Add an audio rendition, which doubles the requests."`
	SegmentDuration  time.Duration `default:"1s" help:"Duration of one segment."`
	BitrateScale     float64       `default:"1" help:"Multiply every bitrate, to carry more viewers."`
	JoinsPerSegment  int           `default:"1000" help:"Viewers who join in the duration of one segment."`
	PartDuration     time.Duration `placeholder:"TIME" help:"Give the stream parts of about this duration, and let the viewers play them."`
	WholeSegments    bool          `help:"Let segrelay's viewers play whole segments although the stream has parts."`
	HTTP1            bool          `name:"http1" help:"Use HTTP/1.1 over TLS on the household path."`
	HarshLines       bool          `help:"Use lines with medians of 60 ms and 25 Mbit/s, and 0.5% loss."`
	AcknowledgePairs bool          `help:"Let the viewers acknowledge every second packet instead of each burst."`
	LinkQueue        time.Duration `default:"50ms" help:"Depth of the queue that all viewers share under --link-rate."`
	LinkRate         float64       `placeholder:"GBPS" help:"Limit the edge's link on the household path."`
}

// runIsolated repeats this command in a network namespace of its own.
func (f trialFlags) runIsolated(ctx context.Context) error {
	if err := network.CheckSupport(); err != nil {
		return fmt.Errorf("%w; the loopback scenarios, such as plain, need no privileges", err)
	}
	// The namespace cannot reach a package registry.
	if err := f.buildCheckout(os.DevNull, mainPackage); err != nil {
		return err
	}
	command := network.NewIsolatedCommand(ctx, os.Args[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	return command.Run()
}

// applyKernelSettings gives every server the packaged settings, and then overrides.
func applyKernelSettings(overrides []string) error {
	packaged, err := os.ReadFile(network.KernelSettingsPath)
	if err != nil {
		return fmt.Errorf("%w; run the benchmarks from the repository's root", err)
	}
	skippedKeys, err := network.ApplyKernelSettings(string(packaged) + "\n" + strings.Join(overrides, "\n"))
	if len(skippedKeys) > 0 {
		fmt.Println("Kernel settings that keep the machine's values:", strings.Join(skippedKeys, ", "))
	}
	return err
}

// startPath puts the edge of d behind the emulator.
func (d *deployment) startPath(t trial, layout coreLayout) (err error) {
	options := network.Options{
		CPUs:  slices.Concat(layout.generator, layout.edge),
		Edges: []network.EdgeOptions{{CPUs: layout.edge, LinkBitsPerSecond: t.LinkRate * 1e9, LinkQueueLimit: t.LinkQueue}},
		Lines: network.HouseholdLines,
	}
	if t.HarshLines {
		options.Lines = network.HarshLines
	}
	options.Lines.AcknowledgesPairs = t.AcknowledgePairs
	if d.path, err = network.Start(options); err != nil {
		return err
	}
	d.edgeAddress = d.path.Edges[0].Address
	d.addCleanup(func() { d.path.Close() })
	return nil
}

// measureLinesAlone plays the viewers of t in turn, in batches of at most linesAloneViewerCount. A single
// batch would have other lines than the whole audience, and its two worst would set its p99.
func (w *workspace) measureLinesAlone(ctx context.Context, t trial, layout coreLayout, d *deployment, joinURLs []string) (total result, err error) {
	batch := t
	batch.duration = t.duration / 4
	for ; batch.firstLine < t.viewerCount; batch.firstLine += linesAloneViewerCount {
		batch.viewerCount = min(linesAloneViewerCount, t.viewerCount-batch.firstLine)
		measured, err := w.measureLoad(ctx, batch, layout, d, joinURLs)
		if err != nil {
			return total, err
		}
		if batch.firstLine == 0 {
			total = measured
		} else {
			total.Delay.Merge(measured.Delay)
			total.Failure = cmp.Or(total.Failure, measured.Failure)
		}
	}
	return total, nil
}
