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
	maxStartup         = time.Second
	maxFaultDelay      = 2 * time.Second
	maxHungEdgeDelay   = 3 * time.Second
	maxHungEdgeStall   = time.Second
	maxEdgeMemoryMB    = 200
	maxSegmentP99      = 400 * time.Millisecond
	maxSegmentP999     = 700 * time.Millisecond
	maxPartP99         = 150 * time.Millisecond
	maxPartP999        = 250 * time.Millisecond
	maxSegmentEdgeTime = 200 * time.Millisecond
	maxPartEdgeTime    = 100 * time.Millisecond
)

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

func (m *mergedRun) checkWholeRun() []checkedTarget {
	// The viewers report most stalls under P6 too. Stalls have their own targets.
	violationCount := -(m.all.Stalls - m.all.FailoverStalls - m.all.EncoderStalls)
	for _, findings := range m.all.Violations {
		violationCount += findings.Count
	}
	unexplainedCount := m.all.Errors
	for _, played := range m.reports {
		for edge, measured := range played.Displaced.Edges {
			if slices.ContainsFunc(m.faults, func(fault faultRecord) bool { return slices.Contains(fault.Victims, edge) }) {
				unexplainedCount -= measured.Errors
			}
		}
	}
	return []checkedTarget{
		checkNone("problem with the run itself", int64(len(m.problems))),
		checkNone("restart of a node without a fault", m.countUnplannedRestarts()),
		checkNone("viewer who never played or was lost", m.countAbsentViewers(kindSegments)+m.countAbsentViewers(kindParts)),
		checkNone("refused join", m.all.Refusals),
		checkNone("join for parts that got whole segments", m.reports[kindParts].Joins-m.reports[kindParts].PartJoins),
		checkNone("step down to a lower rendition", m.all.StepDowns),
		checkNone("failed request, except by a failed edge's viewers", unexplainedCount),
		checkNone("wrong byte or other broken promise", violationCount),
		checkDelay("startup p99", m.all.Startup, 0.99, maxStartup),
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
	for _, edge := range m.listNodes(config.TierEdge) {
		memoryMB = max(memoryMB, edge.Phases[peakIndex].MemoryMB)
	}
	segments, parts := m.measurePhase(audience{kind: kindSegments}, peakIndex), m.measurePhase(audience{kind: kindParts}, peakIndex)
	return []checkedTarget{
		checkNone("node failover before the faults", int64(failoverCount)),
		checkNoStall("before the faults: ", m.all.MergeSeconds(m.start, m.start.Add(m.plan.Phases[peakIndex].End))),
		checkDelay("peak, segments: upload to edge p99 (bucket bound)", m.measureHeldDelay(config.TierEdge, kindSegments, peakIndex), 0.99, maxSegmentEdgeTime),
		checkDelay("peak, segments: delivery p99", segments.Delay, 0.99, maxSegmentP99),
		checkDelay("peak, segments: delivery p99.9", segments.Delay, 0.999, maxSegmentP999),
		checkDelay("peak, parts: upload to edge p99 (bucket bound)", m.measureHeldDelay(config.TierEdge, kindParts, peakIndex), 0.99, maxPartEdgeTime),
		checkDelay("peak, parts: delivery p99", parts.Delay, 0.99, maxPartP99),
		checkDelay("peak, parts: delivery p99.9", parts.Delay, 0.999, maxPartP999),
		{fmt.Sprintf("peak: every edge's memory at most %d MB", maxEdgeMemoryMB), fmt.Sprint(memoryMB, " MB"), memoryMB <= maxEdgeMemoryMB},
	}
}

func (m *mergedRun) checkFault(phaseIndex int) []checkedTarget {
	name, victimCount := m.plan.Phases[phaseIndex].Name, len(m.faults[phaseIndex].Victims)
	expectedCount := m.countExpectedVictims(phaseIndex)
	targets := []checkedTarget{{name + ": every victim failed", fmt.Sprintf("%d of %d", victimCount, expectedCount), victimCount == expectedCount && victimCount > 0}}
	for _, group := range listAudiences() {
		measured, prefix := m.measurePhase(group, phaseIndex), fmt.Sprintf("%s, %s: ", name, group)
		isOnHungEdge := name == phaseHang && group.isDisplaced
		if isOnHungEdge {
			targets = append(targets, checkDelay(prefix+"worst delay", measured.Delay, 1, maxHungEdgeDelay))
		} else if name != phaseEncoder && name != phaseSlow {
			targets = append(targets, checkDelay(prefix+"worst delay", measured.Delay, 1, maxFaultDelay))
		}
		if isOnHungEdge && group.kind == kindParts {
			targets = append(targets, checkedTarget{
				fmt.Sprintf("%sone stall each at most, of %v", prefix, maxHungEdgeStall), fmt.Sprintf("%s; %d repeated", formatStalls(measured), measured.RepeatedStalls),
				measured.RepeatedStalls+measured.EncoderStalls == 0 && measured.StallDuration.Max() <= maxHungEdgeStall,
			})
		} else {
			targets = append(targets, checkNoStall(prefix, measured))
		}
	}
	return targets
}

func (m *mergedRun) countExpectedVictims(phaseIndex int) (count int) {
	name, busiest := m.plan.Phases[phaseIndex].Name, m.faults[phaseIndex].Busiest
	switch name {
	case phaseEncoder:
		return 1
	case phaseSlow:
		return len(m.plan.listSlowHosts())
	}
	for _, tier := range config.ListTiers() {
		for index, node := range m.listNodes(tier) {
			isInBusiestZone := busiest != nil && node.Zone == busiest.Zone.Zone
			if name == phaseZone && isInBusiestZone || name != phaseZone && index == 0 {
				count++
			}
		}
	}
	return count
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
