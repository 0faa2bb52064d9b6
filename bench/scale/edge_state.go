package main

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/config"
)

// A sample precedes the end of its second by sampleLead, so as not to disturb the next burst.
const sampleLead = 100 * time.Millisecond

// timeSeries maps a second of the run to its values. A second without a sample is absent.
type timeSeries map[int][]int

// edgeMetric is one value of an edge's timeSeries.
type edgeMetric struct {
	column, name string
	scale        float64
}

func listEdgeMetrics() []edgeMetric {
	return []edgeMetric{
		{"viewers", "segrelay_viewers", 1}, {"utilization_%", "segrelay_viewer_utilization_ratio", 100},
		{"headroom", "segrelay_join_headroom", 1}, {"late", "segrelay_late", 1},
		{"joins", "segrelay_joins_total", 1}, {"moved_in", "segrelay_viewer_transfers_total", 1}, {"moved_out", "segrelay_viewer_redirects_total", 1},
	}
}

// listMachineColumns names the values of a host's timeSeries.
func listMachineColumns() []string { return []string{"busy_%", "stolen_%", "generators_%"} }

// sampleEdge scrapes node once in every second. It omits the seconds in which the edge does not answer.
func (r *hostRun) sampleEdge(ctx context.Context, node *monitoredNode) {
	for elapsed := r.plan.Phases[0].End; elapsed <= r.plan.getEnd() && r.waitUntil(ctx, elapsed-sampleLead); elapsed += time.Second {
		scrapeContext, cancel := context.WithDeadline(ctx, r.start.Add(elapsed+time.Second-sampleLead))
		metrics, err := node.ReadMetrics(scrapeContext)
		if cancel(); err != nil {
			continue
		}
		second := int(elapsed.Seconds()) - 1
		for _, metric := range listEdgeMetrics() {
			node.result.Seconds[second] = append(node.result.Seconds[second], int(math.Round(metric.scale*metrics.Sum(metric.name))))
		}
	}
}

func listEdgeStateColumns() []string {
	columns := []string{"edge", "second"}
	for _, metric := range listEdgeMetrics() {
		columns = append(columns, metric.column)
	}
	return append(columns, listMachineColumns()...)
}

// formatEdgeState returns the cells of listEdgeStateColumns. Those without a sample are empty.
func formatEdgeState(edge *nodeResult, host *hostResult, second int) []string {
	cells := make([]string, len(listEdgeStateColumns()))
	cells[0], cells[1] = edge.Name, strconv.Itoa(second)
	for index, value := range edge.Seconds[second] {
		cells[2+index] = strconv.Itoa(value)
	}
	for index, value := range host.Seconds[second] {
		cells[2+len(listEdgeMetrics())+index] = strconv.Itoa(value)
	}
	return cells
}

// formatEdgeSeconds returns the state of every edge in every second as CSV.
func (m *mergedRun) formatEdgeSeconds() []byte {
	text := fmt.Appendln(nil, strings.Join(listEdgeStateColumns(), ","))
	for _, edge := range m.listNodes(config.TierEdge) {
		_, host := m.findEdge(edge.Address)
		for second := int(m.plan.Phases[0].End.Seconds()); second < int(m.plan.getEnd().Seconds()); second++ {
			text = fmt.Appendln(text, strings.Join(formatEdgeState(edge, host, second), ","))
		}
	}
	return text
}
