package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/segrelay/segrelay/bench/internal/ingestdelay"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// formatReport returns the report and the number of missed targets.
func (m *mergedRun) formatReport() (string, int) {
	var text strings.Builder
	table := newTable(&text)
	m.writeSetup(table)
	m.writePhases(table)
	m.writeRound(table)
	m.writeZones(table)
	m.writeIncidents(table)
	m.writeTiers(table)
	m.writeHosts(table)
	m.writeFetches(table)
	table.Flush()
	for _, group := range listAudiences() {
		fmt.Fprintf(&text, "\n== Whole run: %s ==\n%v", group, m.reports.getReport(group))
	}
	fmt.Fprintln(table, "\n== Targets ==")
	missCount := 0
	for _, checked := range m.checkTargets() {
		verdict := "met"
		if !checked.met {
			verdict, missCount = "MISSED", missCount+1
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", verdict, checked.target, checked.actual)
	}
	table.Flush()
	return text.String(), missCount
}

// listNodes returns the results of the nodes of tier.
func (m *mergedRun) listNodes(tier config.Tier) (nodes []*nodeResult) {
	for _, host := range m.hosts {
		for _, node := range host.Nodes {
			if node.Tier == tier {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func (m *mergedRun) describeSize() string {
	var sizes []string
	for _, tier := range config.ListTiers() {
		sizes = append(sizes, strconv.Itoa(len(m.listNodes(tier))))
	}
	bitrate := "the reference bitrates"
	if m.plan.BitrateScale != 1 {
		bitrate = fmt.Sprintf("%g TIMES the reference bitrates", m.plan.BitrateScale)
	}
	return fmt.Sprintf("%d viewers at %s, %s nodes on %d machines", m.all.Viewers, bitrate, strings.Join(sizes, " + "), len(m.hosts))
}

// describeClocks returns the largest offset, uncertainty and drift of any host.
func (m *mergedRun) describeClocks() string {
	var offset, uncertainty, drift time.Duration
	for _, host := range m.hosts {
		for _, clock := range host.Clock {
			offset, uncertainty = max(offset, clock.Offset.Abs()), max(uncertainty, clock.Uncertainty)
			drift = max(drift, (clock.Offset - host.Clock[0].Offset).Abs())
		}
	}
	return fmt.Sprintf("clock offsets up to %s, measured to ±%s, drift up to %s",
		report.FormatDelay(offset), report.FormatDelay(uncertainty), report.FormatDelay(drift))
}

func (m *mergedRun) writeSetup(table io.Writer) {
	if late := m.listLateGenerators(); late != nil {
		fmt.Fprintf(table, "THE RUN IS INVALID. Load generators fell a whole segment or part behind on %s.\n", abbreviateList(late))
	}
	fmt.Fprintf(table, "%s, joining at %.0f a second. Segments last %v.\n", m.describeSize(), m.plan.JoinRate, m.plan.SegmentDuration)
	fmt.Fprintf(table, "%s\n%d viewers ask for parts, and start at PART-HOLD-BACK. All join through /join, and %.0f%% ask for the first of %d zones.\n",
		m.hosts[0].Version, m.reports[kindParts].Viewers, 100*m.plan.ZoneShares[0], len(m.plan.ZoneShares))
	fmt.Fprintln(table, "Each viewer has its own TLS and HTTP/2 connection, verifies every byte, and runs on its edge's machine, on other cores.")
	fmt.Fprintln(table, "A viewer who is sent to another edge is handed, with its buffer and clock, to that edge's load generator.")
	fmt.Fprintf(table, "The delays include those handoffs: %v.\n", m.all.HandoffDelay)
	fmt.Fprintf(table, "A viewer counts as displaced for %v after a failed request. No fault affects the load generators.\n", report.IncidentDuration)
	fmt.Fprintln(table, "The settings are the defaults, with prewarm and reserve: zone. No edge has a configured limit, and all run with --supervised.")
	fmt.Fprintln(table, "The viewers have the timeouts of players with default settings.")
	fmt.Fprintln(table, "Each node's GOMAXPROCS is its share of the cores that its machine's nodes have.")
	machineCounts := map[string]int{}
	for _, host := range m.hosts {
		machineCounts[host.Machine]++
	}
	for _, machine := range slices.Sorted(maps.Keys(machineCounts)) {
		fmt.Fprintf(table, "  %d x %s\n", machineCounts[machine], machine)
	}
	fmt.Fprintf(table, "Every delay is corrected for %s.\n", m.describeClocks())
	for index, current := range m.plan.Phases {
		if current.FaultStart > 0 {
			fmt.Fprintf(table, "%s at %.0f s: %s\n", current.Name, current.FaultStart.Seconds(), m.describeVictims(index))
		}
	}
	fmt.Fprintf(table, "Whole run with its faults, segments: %v\nWhole run with its faults, parts: %v\n", m.all.Delay, m.all.PartDelay)
	fmt.Fprintf(table, "Startup: %v\nAll stalls: %s\n", m.all.Startup, formatStalls(&m.all.Measurements))
	for _, problem := range m.problems[:min(len(m.problems), 20)] {
		fmt.Fprintln(table, "PROBLEM:", problem)
	}
}

// abbreviateList joins the first few of names.
func abbreviateList(names []string) string {
	const maxCount = 12
	if len(names) > maxCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxCount], ", "), len(names)-maxCount)
	}
	return strings.Join(names, ", ")
}

func (m *mergedRun) describeVictims(phaseIndex int) string {
	fault := m.faults[phaseIndex]
	if m.plan.Phases[phaseIndex].Name == phaseDemand {
		excess := m.reports[kindExcess]
		return fmt.Sprintf("%d further viewers, of whom %d played", m.plan.countViewers(kindExcess), excess.Joins+excess.Displaced.Joins)
	}
	if fault.Busiest == nil {
		return abbreviateList(fault.Victims)
	}
	if zone := fault.Busiest.Zone; m.plan.Phases[phaseIndex].Name == phaseZone {
		return fmt.Sprintf("the %d nodes of %s, with %d edges and %d viewers", len(fault.Victims), zone.Zone, zone.EdgeCount, zone.Viewers)
	}
	var descriptions []string
	for _, tier := range config.ListTiers() {
		if node, exists := fault.Busiest.Nodes[tier]; exists {
			descriptions = append(descriptions, fmt.Sprintf("%s (%d Mbit/s)", node.Name, node.EgressKbps/1000))
		}
	}
	return fmt.Sprintf("%s with %d viewers", strings.Join(descriptions, ", "), fault.Busiest.Nodes[config.TierEdge].Viewers)
}

func (m *mergedRun) writePhases(table io.Writer) {
	fmt.Fprintln(table, "\n== Delivery (quantiles are rounded up by at most 3%; stalls include the exempt ones) ==\n"+
		"phase\tviewers of\tGbps\tp50\tp99\tp99.9\tmax\tstalls\tstall seconds\texempt\trefusals\tfailovers\thandoffs\tstep-downs\tgenerator lag p99\tmax")
	for index, current := range m.plan.Phases {
		for _, group := range append(listAudiences(), listExcessAudiences()...) {
			s := m.measurePhase(group, index)
			if s.Counters == (report.Counters{}) && s.Delay.Count() == 0 {
				continue
			}
			fmt.Fprintf(table, "%s\t%s\t%.1f", current.Name, group, float64(s.Bytes)*8/1e9/(current.End-current.Start).Seconds())
			for _, delay := range []time.Duration{s.Delay.Quantile(0.5), s.Delay.Quantile(0.99), s.Delay.Quantile(0.999), s.Delay.Max()} {
				fmt.Fprintf(table, "\t%s", report.FormatDelay(delay))
			}
			fmt.Fprintf(table, "\t%d\t%.1f\t%d\t%d\t%d\t%d", s.Stalls, s.StallTime.Seconds(), s.EncoderStalls, s.Refusals, s.Failovers, s.HandoffDelay.Count())
			lag := m.getGeneratorLag(group.kind, index)
			fmt.Fprintf(table, "\t%d\t%s\t%s\n", s.StepDowns, report.FormatDelay(lag.Quantile(0.99)), report.FormatDelay(lag.Max()))
		}
	}
}

func (m *mergedRun) writeZones(table io.Writer) {
	fmt.Fprintln(table, "\n== Zones (viewers at the end of the peak; delays of the whole run, without displaced viewers) ==\n"+
		"zone\tviewers per edge: least\tmedian\tmost\tsegments p50\tp99\tparts p50\tp99\tstalls")
	lastSecond := int(m.plan.Phases[m.plan.findPhase(phasePeak)].End.Seconds()) - 1
	for index := range m.plan.ZoneShares {
		var viewerCounts []int
		var sum report.Measurements
		for _, edge := range m.listNodes(config.TierEdge) {
			if edge.Zone == formatZoneName(index) && edge.Seconds[lastSecond] != nil {
				viewerCounts = append(viewerCounts, edge.Seconds[lastSecond][0])
				for _, played := range m.reports {
					sum.Merge(cmp.Or(played.Edges[edge.Name], &report.Measurements{}))
				}
			}
		}
		if slices.Sort(viewerCounts); viewerCounts != nil {
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%d\n", formatZoneName(index), viewerCounts[0], viewerCounts[len(viewerCounts)/2], slices.Max(viewerCounts),
				report.FormatDelay(sum.Delay.Quantile(0.5)), report.FormatDelay(sum.Delay.Quantile(0.99)),
				report.FormatDelay(sum.PartDelay.Quantile(0.5)), report.FormatDelay(sum.PartDelay.Quantile(0.99)), sum.Stalls)
		}
	}
}

func (m *mergedRun) writeIncidents(table io.Writer) {
	fmt.Fprintf(table, "\n== Worst viewers (the %d longest stalls, and each phase's longest stall, delay and startup) ==\n", worstViewerCount)
	for _, incident := range m.incidents {
		fmt.Fprintln(table, m.describeIncident(incident))
	}
}

// sumPhase returns the increase of the counters of tier during a phase.
func (m *mergedRun) sumPhase(tier config.Tier, phaseIndex int) counters {
	sum := counters{}
	for _, node := range m.listNodes(tier) {
		sum.addScaled(node.Phases[phaseIndex].Counters, 1)
	}
	return sum
}

// measureHeldDelay bounds the time from upload until the nodes of tier held a segment
// or part. It omits the nodes that fail in the phase, which catch up afterwards.
func (m *mergedRun) measureHeldDelay(tier config.Tier, kind viewerKind, phaseIndex int) (delay report.Histogram) {
	buildHistogram := ingestdelay.BuildHistogram
	if kind == kindParts {
		buildHistogram = ingestdelay.BuildPartHistogram
	}
	victims := m.faults[phaseIndex].Victims
	for _, host := range m.hosts {
		for _, node := range host.Nodes {
			if node.Tier == tier && !slices.Contains(victims, node.Name) {
				delay.Merge(buildHistogram(node.Phases[phaseIndex].Counters, host.Clock[0].Offset))
			}
		}
	}
	return delay
}

func (m *mergedRun) writeTiers(table io.Writer) {
	fmt.Fprintln(table, "\n== Nodes (CPU in cores per node; peak is the busiest second of any node; held is upload to node, without the failed nodes) ==\n"+
		"phase\ttier\tCPU mean\tCPU peak\tmost MB\tmost Mbps to children\tmost control B/s out\tin\theld p50\tp99\tpart held p50\tp99\tfailovers\tretries")
	for index, current := range m.plan.Phases {
		seconds := (current.End - current.Start).Seconds()
		for _, tier := range config.ListTiers() {
			nodes, sum := m.listNodes(tier), m.sumPhase(tier, index)
			if len(nodes) == 0 {
				continue
			}
			var cores gauge
			var memory int64
			var sentBytes, controlSentBytes, controlReceivedBytes float64
			for _, node := range nodes {
				cores.merge(node.Phases[index].Cores)
				controlSentBytes = max(controlSentBytes, node.Phases[index].Counters[controlBytesMetric+"sent"])
				controlReceivedBytes = max(controlReceivedBytes, node.Phases[index].Counters[controlBytesMetric+"received"])
				memory, sentBytes = max(memory, node.Phases[index].MemoryMB), max(sentBytes, node.Phases[index].Counters[sentBytesMetric])
			}
			var held string
			for _, kind := range listKinds() {
				delay := m.measureHeldDelay(tier, kind, index)
				held += "\t≤ " + report.FormatDelay(delay.Quantile(0.5)) + "\t≤ " + report.FormatDelay(delay.Quantile(0.99))
			}
			fmt.Fprintf(table, "%s\t%s\t%.4f\t%.2f\t%d\t%.1f\t%.0f\t%.0f%s\t%.0f\t%.0f\n", current.Name, tier, cores.computeMean(), cores.Peak, memory,
				sentBytes*8/1e6/seconds, controlSentBytes/seconds, controlReceivedBytes/seconds, held, sum[failoversMetric], sum[retriesMetric])
		}
	}
}

func (m *mergedRun) writeHosts(table io.Writer) {
	fmt.Fprintln(table, "\n== Machines (busy and stolen are of the nodes' cores; peak is the busiest second of any machine) ==\n"+
		"phase\tmachines with\tbusy mean\tbusy peak\tstolen mean\tstolen peak\tgenerator cores\ttheirs busy\tpeak\tpeak Mbps out\tpeak Mbps in\tloopback Mbps mean\tpeak")
	for index, current := range m.plan.Phases {
		for _, tier := range config.ListTiers() {
			var sum hostUsage
			for _, host := range m.hosts {
				// A machine is listed under the tier nearest to the viewers that it runs.
				if len(host.Nodes) > 0 && host.Nodes[len(host.Nodes)-1].Tier == tier {
					sum.merge(host.Phases[index])
				}
			}
			if sum.Busy.Count > 0 {
				fmt.Fprintf(table, "%s\t%ss\t%.0f%%\t%.0f%%\t%.1f%%\t%.0f%%\t%.2f\t%.0f%%\t%.0f%%\t%.0f\t%.0f\t%.1f\t%.0f\n", current.Name, tier, 100*sum.Busy.computeMean(), 100*sum.Busy.Peak,
					100*sum.Stolen.computeMean(), 100*sum.Stolen.Peak,
					sum.GeneratorCores.computeMean(), 100*sum.GeneratorBusy.computeMean(), 100*sum.GeneratorBusy.Peak,
					sum.SentMbps.Peak, sum.ReceivedMbps.Peak, sum.LoopbackMbps.computeMean(), sum.LoopbackMbps.Peak)
			}
		}
	}
}

func (m *mergedRun) sumTotals(tier config.Tier) counters {
	sum := counters{}
	for _, node := range m.listNodes(tier) {
		sum.addScaled(node.Totals, 1)
	}
	return sum
}

func (m *mergedRun) writeFetches(table io.Writer) {
	fmt.Fprintln(table, "\n== Segment transfers, whole run ==\ntier\tbegan to receive\tstored\tbegan to send\tretries\treasons")
	for _, tier := range config.ListTiers() {
		sum := m.sumTotals(tier)
		var reasons []string
		for _, key := range slices.Sorted(maps.Keys(sum)) {
			if reason, found := strings.CutPrefix(key, reasonPrefix); found {
				reasons = append(reasons, fmt.Sprintf("%s: %.0f", reason, sum[key]))
			}
		}
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%s\n", tier, sum[fetchesMetric], sum[storedMetric], sum[sentMetric], sum[retriesMetric], strings.Join(reasons, ", "))
	}
}
