package main

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// checkedTarget is one target of the run and its outcome.
type checkedTarget struct {
	target, actual string
	met            bool
}

func checkDelay(name string, actual, limit time.Duration, sampleCount int64) checkedTarget {
	return checkedTarget{fmt.Sprintf("%s at most %v", name, limit), report.FormatDelay(actual), actual <= limit && sampleCount > 0}
}

func checkNone(name string, count int64) checkedTarget {
	return checkedTarget{"no " + name, fmt.Sprint(count), count == 0}
}

func (m *mergedRun) checkTargets() []checkedTarget {
	healthy, peakIndex := m.reports[healthyEdges], m.plan.findPhase(phasePeak)
	// Viewers on a cut-off machine can only be expected to get no wrong byte.
	var violationCount int64
	for _, class := range []audience{healthyEdges, failedEdges} {
		if report := m.reports[class]; report != nil {
			for _, findings := range report.Violations {
				violationCount += findings.Count
			}
		}
	}
	var healthyFailovers float64
	for index := range peakIndex + 1 {
		for _, tier := range config.ListTiers() {
			healthyFailovers += m.sumPhase(tier, index)[failoversMetric]
		}
	}
	peak, held := m.measurePhase(m.all, m.plan.Phases[peakIndex]), m.measureHeldDelay(config.TierEdge, peakIndex)
	targets := []checkedTarget{
		checkNone("problem with the run itself", int64(len(m.problems))),
		checkNone("viewer who never played", int64(m.plan.Viewers)-min(m.all.Joins, int64(m.plan.Viewers))),
		checkNone("wrong byte", m.all.Violations[report.RightBytes].Count),
		checkNone("broken promise", violationCount),
		checkNone("stall on a healthy edge", healthy.Stalls),
		checkNone("node failover before the faults", int64(healthyFailovers)),
		checkDelay("startup p99", m.all.Startup.Quantile(0.99), time.Second, m.all.Startup.Count()),
		checkDelay("upload to edge p99 at the peak (bucket bound)", held.Quantile(0.99), 250*time.Millisecond, held.Count()),
		checkDelay("delivery p99 at the peak", peak.Delay.Quantile(0.99), 750*time.Millisecond, peak.Delay.Count()),
	}
	for _, current := range m.plan.Phases[peakIndex+1:] {
		delay := m.measurePhase(healthy, current).Delay
		targets = append(targets, checkDelay(current.Name+": worst delay on healthy edges", delay.Max(), 2*time.Second, delay.Count()))
		if m.reports[failedEdges] != nil && current.Name != phaseCutOff {
			delay = m.measurePhase(m.reports[failedEdges], current).Delay
			targets = append(targets, checkDelay(current.Name+": worst delay on failed edges", delay.Max(), 4*time.Second, delay.Count()))
		}
	}
	return append(targets, m.checkFetches()...)
}

// checkFetches checks P7 at both ends. The receivers' count is per node. The
// senders' is for the whole network, and allows for one round of segments that
// a crashed node fetched after its counters were read.
func (m *mergedRun) checkFetches() []checkedTarget {
	var excessCount int64
	total := counters{}
	for _, tier := range config.ListTiers() {
		for _, node := range m.listNodes(tier) {
			if node.Totals[fetchesMetric] > node.Totals[storedMetric]+node.Totals[retriesMetric] {
				excessCount++
			}
			total.addScaled(node.Totals, 1)
		}
	}
	var uncounted float64
	if index := m.plan.findPhase(phaseCrash); index >= 0 {
		uncounted = float64(len(m.plan.Phases[index].Victims) * len(encoder.ReferenceRenditions()))
	}
	sent, received, retries := total[sentMetric], total[fetchesMetric], total[retriesMetric]
	return []checkedTarget{
		checkNone("node with more fetches than segments and retries", excessCount),
		{"no more bodies sent than received and retried", fmt.Sprintf("%.0f sent, %.0f received, %.0f retries", sent, received, retries),
			received > 0 && sent <= received+retries+uncounted},
	}
}
