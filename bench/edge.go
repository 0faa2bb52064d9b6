package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"
)

type edgeCommand struct {
	Protocols []protocol        `default:"plain,tls,http2" enum:"plain,tls,http2" help:"Protocols to measure, in turn."`
	Viewers   int               `default:"1300" help:"Viewers at the reference load."`
	Seconds   int               `default:"15" help:"Length of the measured interval."`
	EdgeCores int               `default:"0" help:"Cores of the edge. 0 means 2, or 1 on a machine with fewer than 4."`
	Set       map[string]string `placeholder:"KEY=VALUE" help:"Replace a value in the cluster file."`
}

func (c *edgeCommand) Run(ctx context.Context) error {
	w, err := openWorkspace()
	if err != nil {
		return err
	}
	defer w.close()
	// Commits are compared at equal load, so a slow one must not refuse viewers.
	settings := map[string]string{"measure_saturation": "false"}
	maps.Copy(settings, c.Set)
	var summary strings.Builder
	var failures []error
	printResultHeader()
	for _, selected := range c.Protocols {
		measured, err := w.runTrial(ctx, relay{"segrelay", w.binary, settings}, trial{
			protocol: selected, viewerCount: c.Viewers, edgeCores: w.chooseEdgeCores(c.EdgeCores), allTiers: true,
			duration: time.Duration(max(c.Seconds, 1)) * time.Second,
		})
		if err != nil {
			return err
		}
		measured.Scenario = string(selected)
		measured.printRow()
		if measured.Failure != "" {
			failures = append(failures, fmt.Errorf("%s: %s", selected, measured.Failure))
		}
		fmt.Fprintf(&summary, "%s: %.1f us per viewer-second, p99 %.1f ms\n", selected, measured.EdgeCPU, convertToMilliseconds(measured.Delay.Quantile(0.99)))
	}
	fmt.Print(summary.String())
	return errors.Join(failures...)
}

// chooseEdgeCores returns requested, or the default for this machine if it is 0.
func (w *workspace) chooseEdgeCores(requested int) int {
	if requested != 0 {
		return requested
	}
	return min(2, max(1, len(w.cores)/2))
}
