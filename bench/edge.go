package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/testutil/network"
)

type edgeCommand struct {
	Protocols  []protocol `default:"household" enum:"household,plain,tls,http2" help:"Paths to measure, in turn. All but household are on loopback."`
	LinesAlone bool       `help:"Also measure the delay that the household lines cause by themselves."`
	trialFlags
	Set map[string]string `placeholder:"KEY=VALUE" help:"Replace a value in the cluster file."`
}

func (c *edgeCommand) Run(ctx context.Context) error {
	if !network.IsIsolated() && (slices.Contains(c.Protocols, household) || c.LinesAlone || len(c.Sysctl) > 0) {
		return c.runIsolated(ctx)
	}
	w, err := openWorkspace(c.trialFlags)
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
	for _, t := range c.listTrials(w) {
		measured, err := w.runTrial(ctx, relay{"segrelay", cmp.Or(c.Binary, w.binary), settings}, t)
		if err != nil {
			return err
		}
		if measured.Scenario = string(t.protocol); t.linesAlone {
			measured.Scenario = "lines alone"
		}
		measured.printRow()
		if measured.Failure != "" {
			failures = append(failures, fmt.Errorf("%s: %s", measured.Scenario, measured.Failure))
		}
		fmt.Fprintf(&summary, "%s: %.1f us per viewer-second, p99 %.1f ms\n", measured.Scenario, measured.EdgeCoreCPU, convertToMilliseconds(measured.Delay.Quantile(0.99)))
	}
	fmt.Print(summary.String())
	return errors.Join(failures...)
}

func (c *edgeCommand) listTrials(w *workspace) []trial {
	var trials []trial
	t := c.buildTrial(w)
	t.allTiers = true
	for _, t.protocol = range c.Protocols {
		trials = append(trials, t)
	}
	if c.LinesAlone {
		t.protocol, t.linesAlone = household, true
		trials = append(trials, t)
	}
	return trials
}
