package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
)

// result is the outcome of one run. CPU figures are microseconds per
// viewer-second of verified media.
type result struct {
	Scenario       string `json:"scenario"`
	Server         string `json:"server"`
	Viewers        int    `json:"viewers"`
	EdgeCores      int    `json:"edge_cores"`
	GeneratorCores int    `json:"generator_cores"`
	// EdgeCPU is charged to the edge's processes. EdgeCoreCPU is all that ran on
	// its cores, so it adds interrupts and any foreign process.
	EdgeCPU      float64          `json:"edge_cpu_us"`
	EdgeCoreCPU  float64          `json:"edge_core_cpu_us"`
	GeneratorCPU float64          `json:"generator_cpu_us"`
	Delay        report.Histogram `json:"delay"`
	ListingDelay report.Histogram `json:"listing_delay"`
	// HeldP99 bounds segrelay's own measurement of upload to edge, joins included.
	HeldP99 time.Duration `json:"held_p99_ns,omitzero"`
	// Iterations counts the iterations of the edge's event loops that took longer than each key in milliseconds, joins included.
	Iterations map[int]uint64 `json:"iterations_above_ms,omitempty"`
	// MemoryMB has a sample every 30 s and one at the end.
	MemoryMB []float64 `json:"memory_mb"`
	// SocketMemoryMB is the peak of the unacknowledged bytes in the edge's sockets.
	SocketMemoryMB float64           `json:"socket_memory_mb,omitzero"`
	Refusals       int64             `json:"refusals"`
	Emulator       emulator.Counters `json:"emulator,omitzero"`
	// StolenShare is the fraction of the edge cores' time that the hypervisor took.
	StolenShare float64 `json:"stolen_share"`
	// Failure says why the run does not count, or is empty.
	Failure string `json:"failure,omitempty"`
}

// addReport fills r from the whole run's report and its measured interval.
func (r *result) addReport(t trial, report *report.Report, interval *report.Measurements, used cpuTimes) {
	viewerSeconds := float64(max(interval.Segments, 1)) * t.SegmentDuration.Seconds()
	if t.SeparateAudio {
		viewerSeconds /= 2
	}
	divide := func(total time.Duration) float64 {
		return float64(total.Microseconds()) / viewerSeconds
	}
	r.EdgeCPU, r.EdgeCoreCPU, r.GeneratorCPU = divide(used.edge), divide(used.edgeCores), divide(used.generator)
	r.StolenShare = used.stolen.Seconds() / t.duration.Seconds() / float64(t.edgeCores)
	r.Delay, r.ListingDelay, r.Refusals = interval.Delay, interval.ListingDelay, report.Refusals
	expectedCount := float64(t.viewerCount) * t.duration.Seconds() / t.SegmentDuration.Seconds()
	if partCount := t.countPlayedParts(); partCount > 0 {
		r.Delay, expectedCount = interval.PartDelay, expectedCount*float64(partCount)
	}
	if t.uneven {
		expectedCount *= 0.9 // Slow viewers skip segments.
	}
	if err := r.Emulator.CheckTiming(); err != nil {
		r.Failure = err.Error()
	} else if err := report.Err(); err != nil {
		r.Failure, _, _ = strings.Cut(err.Error(), ";")
	} else if report.Stalls > 0 {
		r.Failure = fmt.Sprintf("%d stalls", report.Stalls)
	} else if float64(r.Delay.Count()) < 0.99*expectedCount {
		r.Failure = fmt.Sprintf("%d of %.0f segments or parts delivered, with %d refusals and %d errors %q",
			r.Delay.Count(), expectedCount, report.Refusals, report.Errors, report.ErrorMessages.Examples)
	}
}

// computeGeneratorShare returns the generator's busy time per core as a
// fraction of the edge's. Below 1, the edge is the slower side of a burst.
func (r result) computeGeneratorShare() float64 {
	return r.GeneratorCPU / float64(r.GeneratorCores) / (r.EdgeCoreCPU / float64(r.EdgeCores))
}

func convertToMilliseconds(delay time.Duration) float64 {
	if delay == report.Infinite {
		return math.Inf(1)
	}
	return delay.Seconds() * 1000
}

func printResultHeader() {
	fmt.Printf("%-16s %-22s %7s %7s %7s %8s %8s %8s %8s %7s %9s\n", "scenario", "server", "viewers", "CPU µs", "core µs",
		"p50 ms", "p99 ms", "max ms", "list p99", "mem MB", "generator")
}

func (r result) printRow() {
	var notes string
	if r.HeldP99 > 0 {
		notes += "  held p99 ≤ " + report.FormatDelay(r.HeldP99)
	}
	if len(r.Iterations) > 0 {
		notes += "  iterations above ms: " + strings.TrimPrefix(fmt.Sprint(r.Iterations), "map")
	}
	if r.computeGeneratorShare() > 0.7 {
		notes += "  the generator may limit the delay"
	}
	if r.Emulator.DownstreamPackets > 0 {
		notes += fmt.Sprintf("  %.2f%% packet loss", 100*float64(r.Emulator.DroppedPackets)/float64(r.Emulator.DownstreamPackets))
	}
	if r.StolenShare > 0.01 {
		notes += fmt.Sprintf("  the hypervisor took %.0f%% of the edge's cores", 100*r.StolenShare)
	}
	if r.Refusals > 0 {
		notes += fmt.Sprintf("  %d refusals", r.Refusals)
	}
	if r.SocketMemoryMB > 0 {
		notes += fmt.Sprintf("  MB every 30 s: %.0f, and at most %.0f in sockets", r.MemoryMB, r.SocketMemoryMB)
	}
	if r.Failure != "" {
		notes += "  FAILED: " + r.Failure
	}
	fmt.Printf("%-16s %-22s %7d %7.1f %7.1f %8.1f %8.1f %8.1f %8.1f %7.0f %3.0fµs %2.0f%%%s\n", r.Scenario, r.Server, r.Viewers, r.EdgeCPU, r.EdgeCoreCPU,
		convertToMilliseconds(r.Delay.Quantile(0.5)), convertToMilliseconds(r.Delay.Quantile(0.99)), convertToMilliseconds(r.Delay.Max()),
		convertToMilliseconds(r.ListingDelay.Quantile(0.99)), slices.Max(r.MemoryMB), r.GeneratorCPU, 100*r.computeGeneratorShare(), notes)
}
