package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// The report has the incidents of the worstViewerCount viewers with the longest stalls, and the worst one of each kind in each phase.
const worstViewerCount = 10

// incidentList keeps the incidents that the report needs. It is safe for concurrent use.
type incidentList struct {
	plan *plan
	// start is the common start on the reference clock.
	start time.Time

	mu        sync.Mutex
	incidents []report.Incident
}

func (l *incidentList) addIncidents(added ...report.Incident) {
	const maxLength = 256
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.incidents = append(l.incidents, added...); len(l.incidents) > maxLength {
		l.incidents = l.selectWorst()
	}
}

// selectWorst returns the incidents of the report: the stalls, then the other kinds, each with the longest first.
// It must not run concurrently with addIncidents.
func (l *incidentList) selectWorst() (worst []report.Incident) {
	type class struct {
		kind       report.IncidentKind
		usesParts  bool
		phaseIndex int
	}
	slices.SortFunc(l.incidents, func(a, b report.Incident) int {
		return cmp.Or(slices.Index(listIncidentKinds(), a.Kind)-slices.Index(listIncidentKinds(), b.Kind), cmp.Compare(b.Duration, a.Duration))
	})
	seenClasses, stalledViewers := map[class]bool{}, map[int]bool{}
	for _, incident := range l.incidents {
		current := class{incident.Kind, incident.UsesParts, l.plan.findPhaseAt(incident.End.Sub(l.start))}
		isOfWorstViewer := incident.Kind == report.IncidentStall && !stalledViewers[incident.ViewerIndex] && len(stalledViewers) < worstViewerCount
		if isOfWorstViewer {
			stalledViewers[incident.ViewerIndex] = true
		}
		if isOfWorstViewer || !seenClasses[current] {
			worst, seenClasses[current] = append(worst, incident), true
		}
	}
	return worst
}

func listIncidentKinds() []report.IncidentKind {
	return []report.IncidentKind{report.IncidentStall, report.IncidentDelay, report.IncidentStartup}
}

// findEdge returns the results of the edge whose URL has the authority address and of its host, or nil.
func (m *mergedRun) findEdge(address string) (*nodeResult, *hostResult) {
	for _, host := range m.hosts {
		for _, node := range host.Nodes {
			if node.Address == address {
				return node, host
			}
		}
	}
	return nil, nil
}

func (m *mergedRun) describeIncident(incident report.Incident) string {
	kind, elapsed := kindSegments, incident.End.Sub(m.start)
	if incident.UsesParts {
		kind = kindParts
	}
	return fmt.Sprintf("%s of %s until %.3f s (%s), viewer %d of %s", incident.Kind, report.FormatDelay(incident.Duration),
		elapsed.Seconds(), m.plan.Phases[m.plan.findPhaseAt(elapsed)].Name, incident.ViewerIndex, kind)
}

// formatTraces returns each incident's requests, and the state of their edges and machines in those seconds.
func (m *mergedRun) formatTraces() string {
	var text strings.Builder
	for _, incident := range m.incidents {
		fmt.Fprintf(&text, "== %s ==\n", m.describeIncident(incident))
		table := newTable(&text)
		m.writeTrace(table, incident.Requests)
		table.Flush()
	}
	return text.String()
}

func (m *mergedRun) writeTrace(table io.Writer, requests []report.Request) {
	var states []string
	fmt.Fprintln(table, "start, s\tms\tedge\tstatus\tfile")
	for _, request := range requests {
		start, name := request.StartMilliseconds-m.start.UnixMilli(), request.Host
		if edge, host := m.findEdge(request.Host); edge != nil {
			name = edge.Name
			for second := start/1000 - 1; second <= (start+request.DurationMilliseconds)/1000; second++ {
				if state := strings.Join(formatEdgeState(edge, host, int(second)), "\t"); !slices.Contains(states, state) {
					states = append(states, state)
				}
			}
		}
		fmt.Fprintf(table, "%.3f\t%d\t%s\t%d\t%s\n", float64(start)/1000, request.DurationMilliseconds, name, request.Status, request.FileName)
	}
	fmt.Fprintf(table, "\n%s\n%s\n\n", strings.Join(listEdgeStateColumns(), "\t"), strings.Join(states, "\n"))
}
