package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/bench/internal/plot"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

type mergeCommand struct {
	Results   string `arg:"" help:"Directory that is searched recursively for the hosts' results."`
	Dir       string `required:"" help:"Directory that scale plan created."`
	HideHosts bool   `help:"Replace host names and addresses, for a report that will be published."`
	CutOffAt  int64  `placeholder:"UNIX_SECONDS" help:"Time at which the cut-off really began, if not as planned."`
	Output    string `placeholder:"PREFIX" help:"Also write PREFIX.txt (the report), PREFIX.csv (each second), PREFIX.svg (the plot) and PREFIX.json.gz (the merged viewer reports)."`
}

// mergedRun is the results of all hosts.
type mergedRun struct {
	plan  *plan
	start time.Time
	hosts []*hostResult
	// all is the sum of reports.
	all      *report.Report
	reports  map[audience]*report.Report
	problems []string
	// cutOffAdvance is how much earlier than planned the last phase began.
	cutOffAdvance time.Duration
}

func (c *mergeCommand) Run() error {
	p, err := readPlan(c.Dir)
	if err != nil {
		return err
	}
	var results []*hostResult
	err = filepath.WalkDir(c.Results, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, resultSuffix) {
			return err
		}
		result, err := readResult(path)
		results = append(results, result)
		return err
	})
	if err != nil {
		return err
	}
	run, err := mergeResults(p, results)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Results, err)
	}
	if c.CutOffAt != 0 {
		if err := run.moveCutOff(time.Unix(c.CutOffAt, 0)); err != nil {
			return err
		}
	}
	text, missCount := run.formatReport()
	content, err := json.Marshal(run.reports)
	if c.HideHosts {
		text, content = hideHosts(p, text), []byte(hideHosts(p, string(content)))
	}
	fmt.Print(text)
	if c.Output != "" {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(c.Output), 0o755), os.WriteFile(c.Output+".txt", []byte(text), 0o644),
			os.WriteFile(c.Output+".csv", run.formatSeconds(), 0o644), os.WriteFile(c.Output+".svg", run.drawPlot(), 0o644),
			writeCompressed(c.Output+".json.gz", content))
		if err != nil {
			return err
		}
	}
	if missCount > 0 {
		return fmt.Errorf("%d targets were missed", missCount)
	}
	return nil
}

var ipv4Address = regexp.MustCompile(`\d+\.\d+\.\d+\.\d+`)

// hideHosts replaces each host's name in text with its position in the host
// list, and every other IPv4 address with a placeholder.
func hideHosts(p *plan, text string) string {
	var names []string
	for _, host := range p.Hosts {
		names = append(names, regexp.QuoteMeta(host.Name))
	}
	// The space or quote before a name keeps encoded histograms from matching.
	text = regexp.MustCompile(`(?m)(^|[ ">])(`+strings.Join(names, "|")+`)\b`).ReplaceAllStringFunc(text, func(match string) string {
		name := strings.TrimLeft(match, ` ">`)
		return fmt.Sprintf("%shost-%d", strings.TrimSuffix(match, name), findHost(p.Hosts, name)+1)
	})
	return ipv4Address.ReplaceAllString(text, "ADDRESS")
}

func mergeResults(p *plan, results []*hostResult) (*mergedRun, error) {
	if len(results) == 0 {
		return nil, errors.New("no file ends with " + resultSuffix)
	}
	run := &mergedRun{plan: p, start: time.Unix(results[0].Start, 0), hosts: results, all: report.New(), reports: map[audience]*report.Report{}}
	for _, class := range []audience{healthyEdges, failedEdges, cutOffEdges} {
		run.reports[class] = report.New()
	}
	seen := map[string]bool{}
	for _, result := range results {
		if result.Start != results[0].Start || seen[result.Host] || len(result.Phases) != len(p.Phases) || len(result.Clock) == 0 || findHost(p.Hosts, result.Host) < 0 {
			return nil, fmt.Errorf("the result of %s with start %d is a duplicate, or from another run or plan", result.Host, result.Start)
		}
		seen[result.Host] = true
		for class, report := range run.reports {
			if part := result.Reports[class]; part != nil {
				report.Merge(part)
				run.all.Merge(part)
			}
		}
		for _, problem := range result.Problems {
			run.problems = append(run.problems, result.Host+": "+problem)
		}
	}
	for _, host := range p.Hosts {
		if !seen[host.Name] {
			run.problems = append(run.problems, host.Name+": no result")
		}
	}
	maps.DeleteFunc(run.reports, func(class audience, report *report.Report) bool { return class != healthyEdges && report.Viewers == 0 })
	return run, nil
}

// moveCutOff moves the marks of the cut-off so that it begins at actual. An
// early one also moves the start of its phase in the viewers' figures.
func (m *mergedRun) moveCutOff(actual time.Time) error {
	index, elapsed := m.plan.findPhase(phaseCutOff), actual.Sub(m.start)
	if index < 0 || elapsed <= m.plan.Phases[index-1].FaultEnd || elapsed >= m.plan.getEnd() {
		return fmt.Errorf("--cut-off-at %d is %v after the start: expected a planned cut-off, after the other faults and before the end", actual.Unix(), elapsed)
	}
	cut := &m.plan.Phases[index]
	cut.FaultStart, cut.FaultEnd = elapsed, elapsed+cut.FaultEnd-cut.FaultStart
	m.cutOffAdvance = max(cut.Start-(elapsed-time.Second), 0)
	return nil
}

// locateBoundary returns the time at which the viewers passed a planned phase boundary.
func (m *mergedRun) locateBoundary(planned time.Duration) time.Time {
	if planned == m.plan.Phases[len(m.plan.Phases)-1].Start {
		planned -= m.cutOffAdvance
	}
	return m.start.Add(planned)
}

// measurePhase returns what report holds for the segments uploaded during current.
func (m *mergedRun) measurePhase(report *report.Report, current phase) *report.Measurements {
	return report.MergeSeconds(m.locateBoundary(current.Start), m.locateBoundary(current.End))
}

// listSeconds returns the seconds of report that have deliveries, in order.
func listSeconds(report *report.Report) []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(report.Seconds)), func(second int64) bool { return report.Seconds[second].Delay.Count() == 0 })
}

func (m *mergedRun) formatSeconds() []byte {
	text := []byte("second,viewers_of,deliveries,never_arrived,p50_ms,p99_ms,p999_ms,max_ms,listing_p99_ms,gigabits,joins,refusals,stalls,failovers\n")
	format := func(delay time.Duration) string { return strings.TrimSuffix(report.FormatDelay(delay), " ms") }
	for _, class := range slices.Sorted(maps.Keys(m.reports)) {
		for _, second := range slices.Sorted(maps.Keys(m.reports[class].Seconds)) {
			s := m.reports[class].Seconds[second]
			text = fmt.Appendf(text, "%d,%s,%d,%d,%s,%s,%s,%s,%s,%.2f,%d,%d,%d,%d\n", second-m.start.Unix(), class, s.Delay.Count(), s.Delay.InfiniteCount(),
				format(s.Delay.Quantile(0.5)), format(s.Delay.Quantile(0.99)), format(s.Delay.Quantile(0.999)), format(s.Delay.Max()),
				format(s.ListingDelay.Quantile(0.99)), float64(s.Bytes)*8/1e9, s.Joins, s.Refusals, s.Stalls, s.Failovers)
		}
	}
	return text
}

func (m *mergedRun) drawPlot() []byte {
	var series []plot.Series
	addSeries := func(label, color string, class audience, read func(*report.Measurements) time.Duration) {
		report := m.reports[class]
		if report == nil {
			return
		}
		line := plot.Series{Label: label, Color: color}
		for _, second := range listSeconds(report) {
			line.Points = append(line.Points, plot.Point{Second: float64(second - m.start.Unix()), Milliseconds: read(report.Seconds[second]).Seconds() * 1000})
		}
		series = append(series, line)
	}
	readMax := func(s *report.Measurements) time.Duration { return s.Delay.Max() }
	addSeries("max, cut-off edges", "#8250df", cutOffEdges, readMax)
	addSeries("max, failed edges", "#cf222e", failedEdges, readMax)
	addSeries("max", "#bf8700", healthyEdges, readMax)
	addSeries("p99", "#0969da", healthyEdges, func(s *report.Measurements) time.Duration { return s.Delay.Quantile(0.99) })
	addSeries("p50", "#1a7f37", healthyEdges, func(s *report.Measurements) time.Duration { return s.Delay.Quantile(0.5) })
	addSeries("p99 upload to listing", "#8c959f", healthyEdges, func(s *report.Measurements) time.Duration { return s.ListingDelay.Quantile(0.99) })
	var markers []plot.Marker
	for _, current := range m.plan.Phases[m.plan.findPhase(phaseJoin):] {
		if len(current.Victims) == 0 {
			markers = append(markers, plot.Marker{Second: current.Start.Seconds(), Label: current.Name})
			continue
		}
		markers = append(markers, plot.Marker{Second: current.FaultStart.Seconds(), Label: current.Name},
			plot.Marker{Second: current.FaultEnd.Seconds(), Label: "restored"})
	}
	return plot.DrawTimeline("Delivery delay by time of upload", series, markers, m.describeSize()+". Each crash and hang hits one node per tier.")
}
