package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

const (
	maxPartP99         = 150 * time.Millisecond
	maxPartP999        = 250 * time.Millisecond
	maxSegmentEdgeTime = 200 * time.Millisecond
	maxPartEdgeTime    = 100 * time.Millisecond
)

// audienceLimits are the targets that depend on plan.Targets.
type audienceLimits struct {
	startupP99, segmentP99, segmentP999 time.Duration
	edgeMemoryMB                        int64
}

func (p *plan) getLimits() audienceLimits {
	if p.Targets == "phones" {
		return audienceLimits{2 * time.Second, p.SegmentDuration / 2, p.SegmentDuration, 400}
	}
	return audienceLimits{time.Second, 400 * time.Millisecond, 700 * time.Millisecond, 200}
}

// checkedTarget is one target of the run and its outcome.
type checkedTarget struct {
	target, actual string
	met            bool
}

func checkDelay(name string, delay report.Histogram, quantile float64, limit time.Duration) checkedTarget {
	actual := delay.Quantile(quantile)
	return checkedTarget{fmt.Sprintf("%s at most %v", name, limit), report.FormatDelay(actual), actual <= limit && delay.Count() > 0}
}

func checkNone(name string, count int64) checkedTarget {
	return checkedTarget{"no " + name, fmt.Sprint(count), count == 0}
}

// checkNoStall counts the stalls that an encoder outage exempts too, because the run has a standby.
func checkNoStall(prefix string, measured *report.Measurements) checkedTarget {
	return checkedTarget{prefix + "no stall", formatStalls(measured), measured.Stalls == 0}
}

func formatStalls(measured *report.Measurements) string {
	if measured.Stalls == 0 {
		return "0"
	}
	return fmt.Sprintf("%d, %.1f s in all; %d exempt, the others of up to %s", measured.Stalls, measured.StallTime.Seconds(),
		measured.EncoderStalls, report.FormatDelay(measured.StallDuration.Max()))
}

func (m *mergedRun) checkTargets() []checkedTarget {
	targets := slices.Concat(m.checkWholeRun(), m.checkFetches(), m.checkPeak())
	for index, current := range m.plan.Phases {
		if current.FaultStart > 0 {
			targets = append(targets, m.checkFault(index)...)
		}
	}
	return targets
}

// countViolations omits the stalls, which the viewers mostly report under P6 too, and which have their own targets.
func countViolations(played *report.Report) int64 {
	count := -(played.Stalls - played.FailoverStalls - played.EncoderStalls)
	for _, findings := range played.Violations {
		count += findings.Count
	}
	return count
}

func (m *mergedRun) checkWholeRun() []checkedTarget {
	stepDownCount := m.all.StepDowns
	if index := m.plan.findPhase(phaseDemand); index >= 0 {
		for _, group := range listAudiences() {
			stepDownCount -= m.measurePhase(group, index).StepDowns
		}
	}
	unexplainedCount := m.all.Errors
	for _, kind := range listKinds() {
		for edge, measured := range m.reports[kind].Displaced.Edges {
			if slices.ContainsFunc(m.faults, func(fault faultRecord) bool { return slices.Contains(fault.Victims, edge) }) {
				unexplainedCount -= measured.Errors
			}
		}
	}
	return []checkedTarget{
		checkNone("problem with the run itself", int64(len(m.problems))),
		checkNone("late load generator", int64(len(m.listLateGenerators()))),
		checkNone("restart of a node without a fault", m.countUnplannedRestarts()),
		checkNone("viewer who never played or was lost", m.countAbsentViewers(kindSegments)+m.countAbsentViewers(kindParts)),
		checkNone("refused join", m.all.Refusals),
		checkNone("join for parts that got whole segments", m.reports[kindParts].Joins-m.reports[kindParts].PartJoins),
		checkNone("step down to a lower rendition, except under excess demand", stepDownCount),
		checkNone("failed request, except by a failed edge's viewers", unexplainedCount),
		checkNone("wrong byte or other broken promise", countViolations(m.all)),
		checkDelay("startup p99", m.all.Startup, 0.99, m.plan.getLimits().startupP99),
	}
}

// countKills returns the number of faults that ended a process of node.
func (m *mergedRun) countKills(node *nodeResult) (count int) {
	for index, fault := range m.faults {
		if m.plan.Phases[index].killsProcess(node.Tier) && slices.Contains(fault.Victims, node.Name) {
			count++
		}
	}
	return count
}

// countUnplannedRestarts finds the edges that their watchdog has killed although they had no fault.
func (m *mergedRun) countUnplannedRestarts() (count int64) {
	for _, edge := range m.listNodes(config.TierEdge) {
		count += int64(max(edge.RestartCount-m.countKills(edge), 0))
	}
	return count
}

func (m *mergedRun) checkPeak() []checkedTarget {
	peakIndex := m.plan.findPhase(phasePeak)
	var failoverCount float64
	for index := range peakIndex + 1 {
		for _, tier := range config.ListTiers() {
			failoverCount += m.sumPhase(tier, index)[failoversMetric]
		}
	}
	var memoryMB int64
	var edgeCores, generatorCores float64
	for _, host := range m.hosts {
		generatorCores += host.Phases[peakIndex].GeneratorCores.computeMean()
	}
	for _, edge := range m.listNodes(config.TierEdge) {
		memoryMB = max(memoryMB, edge.Phases[peakIndex].MemoryMB)
		edgeCores += edge.Phases[peakIndex].Cores.computeMean()
	}
	limits := m.plan.getLimits()
	segments, parts := m.measurePhase(audience{kind: kindSegments}, peakIndex), m.measurePhase(audience{kind: kindParts}, peakIndex)
	targets := []checkedTarget{
		{"peak: the generators use no more CPU than the edges", fmt.Sprintf("%.1f and %.1f cores", generatorCores, edgeCores), generatorCores <= edgeCores},
		{fmt.Sprintf("peak: every edge's memory at most %d MB", limits.edgeMemoryMB), fmt.Sprint(memoryMB, " MB"), memoryMB <= limits.edgeMemoryMB},
		checkNone("node failover before the faults", int64(failoverCount)),
		checkNoStall("before the faults: ", m.all.MergeSeconds(m.start, m.start.Add(m.plan.Phases[peakIndex].End))),
		checkDelay("peak, segments: upload to edge p99 (bucket bound)", m.measureHeldDelay(config.TierEdge, kindSegments, peakIndex), 0.99, maxSegmentEdgeTime),
		checkDelay("peak, segments: delivery p99", segments.Delay, 0.99, limits.segmentP99),
		checkDelay("peak, segments: delivery p99.9", segments.Delay, 0.999, limits.segmentP999),
	}
	if m.plan.PartShare == 0 {
		return targets
	}
	return append(targets,
		checkDelay("peak, parts: upload to edge p99 (bucket bound)", m.measureHeldDelay(config.TierEdge, kindParts, peakIndex), 0.99, maxPartEdgeTime),
		checkDelay("peak, parts: delivery p99", parts.Delay, 0.99, maxPartP99),
		checkDelay("peak, parts: delivery p99.9", parts.Delay, 0.999, maxPartP999),
	)
}

// checkFetches checks P7 at both ends. The receivers' count is per node, and the senders' is for the whole
// network. A killed process had one segment of each rendition in progress.
func (m *mergedRun) checkFetches() []checkedTarget {
	var excessCount int64
	var totalKillCount int
	total, renditionCount := counters{}, float64(len(encoder.ReferenceRenditions()))
	for _, tier := range config.ListTiers() {
		for _, node := range m.listNodes(tier) {
			killCount := m.countKills(node)
			totalKillCount += killCount
			if node.Totals[fetchesMetric] > node.Totals[storedMetric]+node.Totals[retriesMetric]+float64(killCount)*renditionCount {
				excessCount++
			}
			total.addScaled(node.Totals, 1)
		}
	}
	sent, received, retries := total[sentMetric], total[fetchesMetric], total[retriesMetric]
	return []checkedTarget{
		checkNone("node with more fetches than segments and retries", excessCount),
		{"no more bodies sent than received and retried", fmt.Sprintf("%.0f sent, %.0f received, %.0f retries", sent, received, retries),
			received > 0 && sent <= received+retries+float64(totalKillCount)*renditionCount},
	}
}
