package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/localcluster"
)

// runGenerator runs one segrelay load process from the join phase to the end,
// and merges its report into the host's.
func (r *hostRun) runGenerator(ctx context.Context, generator generatorPlan) error {
	if !r.waitUntil(ctx, r.plan.Phases[r.plan.findPhase(phaseJoin)].Start) {
		return nil
	}
	viewerCount, hostViewerCount := generator.countViewers(), 0
	for _, other := range r.host.Generators {
		hostViewerCount += other.countViewers()
	}
	var weights []string
	arguments := append([]string{"-n", strconv.Itoa(r.plan.GeneratorNice), r.binary, "load"}, r.plan.LoadArguments...)
	for index, edge := range generator.Edges {
		arguments, weights = append(arguments, r.cluster.GetNode(edge).GetJoinURL(streamName)), append(weights, strconv.Itoa(generator.ViewerCounts[index]))
	}
	arguments = append(arguments, "--json", "--weights="+strings.Join(weights, ","), fmt.Sprint("--viewers=", viewerCount),
		fmt.Sprint("--join-rate=", r.plan.JoinRate*float64(viewerCount)/float64(r.plan.Viewers)),
		fmt.Sprint("--duration=", time.Until(r.start.Add(r.plan.getEnd()))), fmt.Sprint("--clock-offset=", r.offset))
	var output, messages bytes.Buffer
	command := exec.CommandContext(ctx, "nice", arguments...)
	command.Stdout, command.Stderr, command.SysProcAttr = &output, &messages, localcluster.NewChildAttributes()
	// Threads beyond its share of the cores would only look for work.
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", (r.host.Cores*viewerCount+hostViewerCount-1)/hostViewerCount))
	// Linux sends the parent-death signal when the forking thread exits, so that thread is held.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return err
	}
	r.mu.Lock()
	r.generatorPIDs = append(r.generatorPIDs, command.Process.Pid)
	r.mu.Unlock()
	exitErr := command.Wait() // A broken promise is an exit status too, and is in the report.
	var played report.Report
	if json.Unmarshal(output.Bytes(), &played) != nil {
		return fmt.Errorf("generator of %s: %v: %.500s", generator.Edges[0], exitErr, messages.Bytes())
	}
	for _, edge := range generator.Edges {
		if address := strings.TrimPrefix(r.cluster.GetNode(edge).URL, "http://"); played.Edges[address] != nil {
			played.Edges[edge] = played.Edges[address]
			delete(played.Edges, address)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.result.Reports[generator.Audience] == nil {
		r.result.Reports[generator.Audience] = report.New()
	}
	r.result.Reports[generator.Audience].Merge(&played)
	return nil
}
