package main

import (
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/segrelay/segrelay/bench/internal/plot"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// iterateSeconds yields each second of the run in which group has events.
func (m *mergedRun) iterateSeconds(group audience) iter.Seq2[float64, *report.Measurements] {
	return func(yield func(float64, *report.Measurements) bool) {
		for elapsed := time.Duration(0); elapsed < m.plan.getEnd(); elapsed += time.Second {
			hasEvents := m.reports.getReport(group).Seconds[m.start.Add(elapsed).Unix()] != nil
			if hasEvents && !yield(elapsed.Seconds(), m.measureInterval(group, elapsed, elapsed+time.Second)) {
				return
			}
		}
	}
}

func (m *mergedRun) formatSeconds() []byte {
	text := []byte("second,viewers_of,deliveries,never_arrived,p50_ms,p99_ms,p999_ms,max_ms,gigabits,joins,refusals,stalls,stall_seconds,failovers,handoffs\n")
	format := func(delay time.Duration) string { return strings.TrimSuffix(report.FormatDelay(delay), " ms") }
	for _, group := range listAudiences() {
		for second, s := range m.iterateSeconds(group) {
			text = fmt.Appendf(text, "%.0f,%s,%d,%d,%s,%s,%s,%s,%.2f,%d,%d,%d,%.3f,%d,%d\n", second, group, s.Delay.Count(), s.Delay.InfiniteCount(),
				format(s.Delay.Quantile(0.5)), format(s.Delay.Quantile(0.99)), format(s.Delay.Quantile(0.999)), format(s.Delay.Max()),
				float64(s.Bytes)*8/1e9, s.Joins, s.Refusals, s.Stalls, s.StallTime.Seconds(), s.Failovers, s.HandoffDelay.Count())
		}
	}
	return text
}

func (m *mergedRun) drawPlot() []byte {
	var series []plot.Series
	addSeries := func(label, color string, group audience, quantile float64) {
		line := plot.Series{Label: label, Color: color}
		for second, measured := range m.iterateSeconds(group) {
			if measured.Delay.Count() > 0 {
				line.Points = append(line.Points, plot.Point{Second: second, Milliseconds: measured.Delay.Quantile(quantile).Seconds() * 1000})
			}
		}
		series = append(series, line)
	}
	addSeries("displaced segments, max", "#cf222e", audience{kindSegments, true}, 1)
	addSeries("segments, max", "#bf8700", audience{kind: kindSegments}, 1)
	addSeries("segments, p99", "#0969da", audience{kind: kindSegments}, 0.99)
	addSeries("parts, p99", "#1a7f37", audience{kind: kindParts}, 0.99)
	var markers []plot.Marker
	for _, current := range m.plan.Phases[m.plan.findPhase(phaseJoin):] {
		markers = append(markers, plot.Marker{Second: max(current.Start, current.FaultStart).Seconds(), Label: current.Name})
		if current.FaultEnd > 0 {
			markers = append(markers, plot.Marker{Second: current.FaultEnd.Seconds(), Label: "restored"})
		}
	}
	return plot.DrawTimeline("Delivery delay by time of upload", series, markers, m.describeSize()+".")
}
