package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/status"
)

// nodeUsage holds one node's counters at readAt.
type nodeUsage struct {
	tier   config.Tier
	readAt time.Time
	// counters are in the order of usageColumns.
	counters      [5]float64
	residentBytes int
}

// usageColumns name the rates of nodeUsage.counters. The last two count the process's reads and writes, so they include the framing of media too, and logs.
var usageColumns = [...]string{"millicores", "control sent kB/s", "control received kB/s", "written less media kB/s", "all read kB/s"}

// readTreeUsage omits the nodes that do not answer.
func readTreeUsage(ctx context.Context, cluster *localcluster.Cluster) map[string]nodeUsage {
	usages := map[string]nodeUsage{}
	for _, node := range cluster.ListNodes() {
		if node.GetState() != localcluster.StateRunning {
			continue
		}
		process, _ := procfs.NewProc(node.GetPID()) // An error repeats in the next calls.
		stat, statError := process.Stat()
		transfers, transferError := process.IO()
		readAt := time.Now()
		metrics, metricsError := node.ReadMetrics(ctx)
		if statError != nil || transferError != nil || metricsError != nil {
			continue
		}
		mediaBytes := metrics.Sum("segrelay_peer_segment_bytes_sent_total")
		const controlMetric = "segrelay_peer_control_bytes_total"
		usages[node.Name] = nodeUsage{node.Tier, readAt, [...]float64{
			1000 * stat.CPUTime(), metrics.Sum(controlMetric, "direction", "sent") / 1000, metrics.Sum(controlMetric, "direction", "received") / 1000,
			(float64(transfers.WChar) - mediaBytes) / 1000, float64(transfers.RChar) / 1000,
		}, stat.ResidentMemory()}
	}
	return usages
}

// printTierUsage prints the mean and the highest rate of each counter in each tier.
func printTierUsage(before, after map[string]nodeUsage) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprint(table, "mean/highest")
	for _, column := range usageColumns {
		fmt.Fprint(table, "\t", column)
	}
	fmt.Fprintln(table, "\tMB")
	for _, tier := range config.ListTiers() {
		var columns [len(usageColumns) + 1][]float64
		for name, last := range after {
			if first, exists := before[name]; exists && last.tier == tier {
				for index, counter := range last.counters {
					columns[index] = append(columns[index], (counter-first.counters[index])/last.readAt.Sub(first.readAt).Seconds())
				}
				columns[len(usageColumns)] = append(columns[len(usageColumns)], float64(last.residentBytes)/1e6)
			}
		}
		if len(columns[0]) == 0 {
			continue
		}
		fmt.Fprint(table, tier)
		for _, values := range columns {
			mean, highest := computeMeanAndMaximum(values)
			fmt.Fprintf(table, "\t%.1f/%.1f", mean, highest)
		}
		fmt.Fprintln(table)
	}
}

func computeMeanAndMaximum(values []float64) (mean, maximum float64) {
	for _, value := range values {
		mean, maximum = mean+value/float64(len(values)), max(maximum, value)
	}
	return mean, maximum
}

// measureTreeCores returns the CPU use of all nodes together in the next seconds: its mean, and that of the worst second.
func measureTreeCores(ctx context.Context, cluster *localcluster.Cluster, seconds int) (mean, worst float64, err error) {
	var rates []float64
	var previousAt time.Time
	previous := map[int]float64{}
	for range seconds + 1 {
		if err := sleepUntil(ctx, previousAt.Add(time.Second)); err != nil {
			return 0, 0, err
		}
		readAt, usedSeconds := time.Now(), 0.0
		for _, node := range cluster.ListNodes() {
			process, _ := procfs.NewProc(node.GetPID()) // A stopped node uses no time.
			if stat, err := process.Stat(); err == nil {
				usedSeconds, previous[stat.PID] = usedSeconds+stat.CPUTime()-previous[stat.PID], stat.CPUTime()
			}
		}
		if !previousAt.IsZero() {
			rates = append(rates, usedSeconds/readAt.Sub(previousAt).Seconds())
		}
		previousAt = readAt
	}
	mean, worst = computeMeanAndMaximum(rates)
	return mean, worst, nil
}

// listSilentNodes returns the sorted names of the nodes that the status command of binary has no report of.
func listSilentNodes(ctx context.Context, binary, configPath string) (names []string, err error) {
	output, err := exec.CommandContext(ctx, binary, "status", "--config", configPath, "--json").Output()
	var tree status.Tree
	if err == nil {
		err = json.Unmarshal(output, &tree)
	}
	for _, node := range tree.Nodes {
		if !node.Reporting {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return names, err
}
