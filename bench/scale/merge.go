package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

type mergeCommand struct {
	Results   string `arg:"" help:"Directory that is searched recursively for the hosts' results."`
	Dir       string `required:"" help:"Directory that scale plan created."`
	HideHosts bool   `help:"Replace host names and addresses, for a report that will be published."`
	Output    string `placeholder:"PREFIX" help:"Also write PREFIX.txt (the report), PREFIX-traces.txt (the worst viewers), PREFIX.csv (each second), PREFIX-edges.csv (each second of each edge), PREFIX.svg (the plot) and PREFIX.json.gz (the merged viewer reports)."`
}

// mergedRun is the results of all hosts.
type mergedRun struct {
	plan  *plan
	start time.Time
	hosts []*hostResult
	// all is the sum of reports, without the excess viewers.
	all       *report.Report
	reports   viewerReports
	problems  []string
	incidents []report.Incident
	// faults follows plan.Phases.
	faults []faultRecord
}

func (c *mergeCommand) Run() error {
	p, err := readPlan(c.Dir)
	if err != nil {
		return err
	}
	results, err := readResults(c.Results)
	if err != nil {
		return err
	}
	run, err := mergeResults(p, results)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Results, err)
	}
	text, missCount := run.formatReport()
	traces := run.formatTraces()
	content, err := json.Marshal(run.reports)
	if c.HideHosts {
		text, traces, content = hideHosts(p, text), hideHosts(p, traces), []byte(hideHosts(p, string(content)))
	}
	fmt.Print(text)
	if c.Output != "" {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(c.Output), 0o755), os.WriteFile(c.Output+".txt", []byte(text), 0o644),
			os.WriteFile(c.Output+".csv", run.formatSeconds(), 0o644), os.WriteFile(c.Output+".svg", run.drawPlot(), 0o644),
			os.WriteFile(c.Output+"-traces.txt", []byte(traces), 0o644), os.WriteFile(c.Output+"-edges.csv", run.formatEdgeSeconds(), 0o644),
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
	run := &mergedRun{plan: p, start: time.Unix(results[0].Start, 0), hosts: results, all: report.New(), reports: newViewerReports(), faults: make([]faultRecord, len(p.Phases))}
	seen, incidents := map[string]bool{}, &incidentList{plan: p, start: run.start}
	for _, result := range results {
		if result.Start != results[0].Start || seen[result.Host] || len(result.Faults) != len(p.Phases) || len(result.Clock) == 0 || findHost(p.Hosts, result.Host) < 0 {
			return nil, fmt.Errorf("the result of %s with start %d is a duplicate, or from another run or plan", result.Host, result.Start)
		}
		seen[result.Host] = true
		incidents.addIncidents(result.Incidents...)
		for _, group := range append(listAudiences(), listExcessAudiences()...) {
			run.reports.getReport(group).Merge(result.Reports.getReport(group))
		}
		for index, fault := range result.Faults {
			run.faults[index] = faultRecord{append(run.faults[index].Victims, fault.Victims...), cmp.Or(run.faults[index].Busiest, fault.Busiest)}
		}
		for _, problem := range result.Problems {
			run.problems = append(run.problems, result.Host+": "+problem)
		}
	}
	run.incidents = incidents.selectWorst()
	for _, host := range p.Hosts {
		if !seen[host.Name] {
			run.problems = append(run.problems, host.Name+": no result")
		}
	}
	for _, group := range listAudiences() {
		renameEdges(p, run.reports.getReport(group).Edges)
		run.all.Merge(run.reports.getReport(group))
	}
	return run, nil
}

// renameEdges replaces the addresses among the keys of edges by node names.
func renameEdges(p *plan, edges map[string]*report.Measurements) {
	for _, host := range p.Hosts {
		for _, generator := range host.Generators {
			if measured := edges[generator.Address]; measured != nil {
				edges[generator.Edge] = measured
				delete(edges, generator.Address)
			}
		}
	}
}
