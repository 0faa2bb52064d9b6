package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// listedEdgeCount bounds the edges in the text form of a Report.
const listedEdgeCount = 10

// RankEdges returns the keys of r.Edges, highest p99 delay first.
func (r *Report) RankEdges() []string {
	delays := map[string]time.Duration{}
	for edge, measurements := range r.Edges {
		delays[edge] = measurements.computeWorstDelay(0.99)
	}
	return slices.SortedFunc(maps.Keys(delays), func(a, b string) int {
		return cmp.Or(cmp.Compare(delays[b], delays[a]), cmp.Compare(a, b))
	})
}

// String formats the report for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	duration := r.End.Sub(r.Start)
	fmt.Fprintf(table, "Viewers\t%d offered for %v; %d sessions started, %d never started, %d joins refused\n",
		r.Viewers, duration.Round(100*time.Millisecond), r.Joins, r.NeverStarted, r.Refusals)
	fmt.Fprintf(table, "Verified\t%d segments, %.3f GB, mean %.3f Gbps\n",
		r.Segments, float64(r.Bytes)/1e9, float64(r.Bytes)*8/1e9/max(duration.Seconds(), 1e-3))
	fmt.Fprintf(table, "Delivery delay\t%v\n", r.Delay)
	if count := r.BlockingDelay.Count(); count > 0 && count != r.Delay.Count() {
		fmt.Fprintf(table, "  blocking viewers\t%v\n", r.BlockingDelay)
	}
	if r.Parts > 0 {
		fmt.Fprintf(table, "Viewers of parts\t%d sessions, %d parts, %d stalls\n", r.PartJoins, r.Parts, r.PartStalls)
		fmt.Fprintf(table, "  delivery delay\t%v\n", r.PartDelay)
	}
	if r.ListingDelay.Count() > 0 {
		fmt.Fprintf(table, "Upload to listing\t%v\n", r.ListingDelay)
	}
	if r.DelayFromListing {
		fmt.Fprintln(table, "\tmeasured from the first listing, since the segments carry no upload time")
	}
	if len(r.ClockOffsets) > 0 {
		fmt.Fprintf(table, "Clock offset\t%s to %s from the encoder's clock, subtracted from each delay\n",
			FormatDelay(slices.Min(r.ClockOffsets)), FormatDelay(slices.Max(r.ClockOffsets)))
	}
	fmt.Fprintf(table, "Startup\t%v\n", r.Startup)
	fmt.Fprintf(table, "Stalls\t%d in %d sessions, %.1f s in all (%d at a failover, %d in encoder outages); %d more in slow viewers\n",
		r.Stalls, r.StalledViewers, r.StallTime.Seconds(), r.FailoverStalls, r.EncoderStalls, r.SlowViewerStalls)
	fmt.Fprintf(table, "Events\t%d failovers, %d switches (%d more refused), %d step-downs, %d discontinuities, %d gaps\n",
		r.Failovers, r.Switches, r.SwitchesRefused, r.StepDowns, r.Discontinuities, r.Gaps)
	fmt.Fprintf(table, "Errors\t%d\n", r.Errors)
	for _, example := range r.ErrorMessages.Examples {
		fmt.Fprintf(table, "\t%s\n", example)
	}
	fmt.Fprintln(table)
	r.writePromises(table)
	if len(r.Edges) > 1 {
		fmt.Fprintln(table, "\nEdge, worst first\tsessions\tp50\tp99\tmax\tstalls\trefusals\tfailovers")
		for _, edge := range r.RankEdges()[:min(len(r.Edges), listedEdgeCount)] {
			m := r.Edges[edge]
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%d\t%d\t%d\n", edge, m.Joins, FormatDelay(m.computeWorstDelay(0.5)),
				FormatDelay(m.computeWorstDelay(0.99)), FormatDelay(m.computeWorstDelay(1)), m.Stalls, m.Refusals, m.Failovers)
		}
	}
	table.Flush()
	return text.String()
}

func (r *Report) writePromises(table *tabwriter.Writer) {
	for _, promise := range listPromises() {
		findings, verdict := r.Violations[promise.name], "kept"
		if findings.Count > 0 {
			verdict = fmt.Sprintf("BROKEN %d times", findings.Count)
		} else if r.Segments == 0 {
			verdict = "not checked: no segment arrived"
		}
		fmt.Fprintf(table, "%s %s\t%s\n", promise.name, promise.title, verdict)
		for _, example := range findings.Examples {
			fmt.Fprintf(table, "\t%s\n", example)
		}
	}
	fmt.Fprintln(table, "P7 one fetch\tnot visible to viewers: compare the nodes' fetch and store counters")
}
