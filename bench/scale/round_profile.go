package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/prometheus/procfs"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// profileInterval is the unit of /proc/stat.
const profileInterval = 10 * time.Millisecond

// cpuTimes holds the seconds spent computing (user), sending and receiving (kernel), waiting for a disk, stolen and idle.
type cpuTimes [5]float64

func sumCPUTimes(stat procfs.Stat, cpus network.CPUSet) (sum cpuTimes) {
	for _, cpu := range cpus {
		times := stat.CPU[int64(cpu)]
		sum.addScaled(cpuTimes{times.User + times.Nice, times.System + times.IRQ + times.SoftIRQ, times.Iowait, times.Steal, times.Idle}, 1)
	}
	return sum
}

func (t *cpuTimes) addScaled(other cpuTimes, factor float64) {
	for index := range t {
		t[index] += factor * other[index]
	}
}

// roundProfile sums CPU time by its offset from the start of a segment's upload, in steps of profileInterval.
type roundProfile []cpuTimes

// profileRounds fills the host's profiles during the phase peak.
func (r *hostRun) profileRounds(ctx context.Context) error {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	peak, stepCount := r.plan.Phases[r.plan.findPhase(phasePeak)], int(r.plan.SegmentDuration/profileInterval)
	r.result.NodeProfile, r.result.GeneratorProfile = make(roundProfile, stepCount), make(roundProfile, stepCount)
	var previous procfs.Stat
	for step := -1; r.waitUntil(ctx, peak.Start+time.Duration(step+1)*profileInterval) && time.Since(r.start) < peak.End; step++ {
		current, err := filesystem.Stat()
		if err != nil {
			return err
		}
		// A late reading covers several steps, which get equal shares of it.
		lastStep := max(step, int((time.Since(r.start)-peak.Start)/profileInterval)-1)
		for covered := step; step >= 0 && covered <= lastStep; covered++ {
			addReading := func(profile roundProfile, cpus network.CPUSet) {
				share := 1 / float64(lastStep-step+1)
				profile[covered%stepCount].addScaled(sumCPUTimes(current, cpus), share)
				profile[covered%stepCount].addScaled(sumCPUTimes(previous, cpus), -share)
			}
			addReading(r.result.NodeProfile, r.cpus.nodes)
			addReading(r.result.GeneratorProfile, r.cpus.generators)
		}
		previous, step = current, lastStep
	}
	return nil
}

// formatShares returns the cells of the cpuTimes of profiles from the offset start to end.
func formatShares(profiles []roundProfile, start, end time.Duration) (cells string) {
	var sum cpuTimes
	for _, profile := range profiles {
		for step, times := range profile {
			if offset := time.Duration(step) * profileInterval; offset+profileInterval > start && offset < end {
				sum.addScaled(times, 1)
			}
		}
	}
	total := 1e-9
	for _, seconds := range sum {
		total += seconds
	}
	for _, seconds := range sum {
		cells += fmt.Sprintf("\t%.0f%%", 100*seconds/total)
	}
	return cells
}

// writeRound writes when each tier and the viewers had a segment of the peak, and what their cores did until 90% had it.
func (m *mergedRun) writeRound(table io.Writer) {
	fmt.Fprintln(table, "\n== Where the time goes at the peak (from the start of the upload; the shares are of the cores' time up to the p90) ==\n"+
		"until\tp50\tp90\tp99\tmax\tcores of\tcomputing\tkernel\tdisk\tstolen\tidle")
	writeRow := func(name string, delay report.Histogram, owner string, profiles []roundProfile, start time.Duration) {
		fmt.Fprint(table, name)
		for _, quantile := range []float64{0.5, 0.9, 0.99, 1} {
			fmt.Fprint(table, "\t", report.FormatDelay(delay.Quantile(quantile)))
		}
		fmt.Fprintf(table, "\t%s%s\n", owner, formatShares(profiles, start, delay.Quantile(0.9)))
	}
	peakIndex := m.plan.findPhase(phasePeak)
	var held report.Histogram
	var nodeProfiles, generatorProfiles []roundProfile
	for _, tier := range config.ListTiers() {
		nodeProfiles, generatorProfiles = nil, nil
		for _, host := range m.hosts {
			if host.runsTier(tier) {
				nodeProfiles, generatorProfiles = append(nodeProfiles, host.NodeProfile), append(generatorProfiles, host.GeneratorProfile)
			}
		}
		if held = m.measureHeldDelay(tier, kindSegments, peakIndex); held.Count() > 0 {
			writeRow(string(tier)+" holds it", held, string(tier)+"s", nodeProfiles, 0)
		}
	}
	// The last iteration has left the edges' values. The viewers' rows start when half of the edges hold the segment.
	delivered := m.measurePhase(audience{kind: kindSegments}, peakIndex).Delay
	writeRow("viewer has it", delivered, "edges", nodeProfiles, held.Quantile(0.5))
	writeRow("viewer has it", delivered, "generators", generatorProfiles, held.Quantile(0.5))
}
