package main

import (
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// audience is a group of viewers in the report. A viewer is displaced for report.IncidentDuration after a failed request.
type audience struct {
	kind        viewerKind
	isDisplaced bool
}

func listAudiences() []audience {
	return []audience{{kindSegments, false}, {kindSegments, true}, {kindParts, false}, {kindParts, true}}
}

func listExcessAudiences() []audience { return []audience{{kindExcess, false}, {kindExcess, true}} }

func (a audience) String() string {
	if a.isDisplaced {
		return "displaced " + string(a.kind)
	}
	return string(a.kind)
}

// viewerReports has a Report with Displaced set for each kind.
type viewerReports map[viewerKind]*report.Report

func newViewerReports() viewerReports {
	reports := viewerReports{}
	for _, kind := range append(listKinds(), kindExcess) {
		reports[kind] = report.New()
		reports[kind].Displaced = report.New()
	}
	return reports
}

func (r viewerReports) getReport(group audience) *report.Report {
	if group.isDisplaced {
		return r[group.kind].Displaced
	}
	return r[group.kind]
}

// countAbsentViewers returns the number of planned viewers of kind that did not play to the end, whatever the cause.
func (m *mergedRun) countAbsentViewers(kind viewerKind) int64 {
	return m.plan.countViewers(kind) - m.reports[kind].Completions - m.reports[kind].Displaced.Completions
}

// measureInterval returns the events of group from start to end, with the delay of parts included in Delay.
func (m *mergedRun) measureInterval(group audience, start, end time.Duration) *report.Measurements {
	measured := m.reports.getReport(group).MergeSeconds(m.start.Add(start), m.start.Add(end))
	measured.Delay.Merge(measured.PartDelay)
	return measured
}

// measurePhase is measureInterval for a phase. From the peak on, all that the absent viewers would have
// played is infinitely late. The last phase includes the events at the viewers' end.
func (m *mergedRun) measurePhase(group audience, phaseIndex int) *report.Measurements {
	current := m.plan.Phases[phaseIndex]
	end := current.End
	if end == m.plan.getEnd() {
		end += abortDelay
	}
	measured := m.measureInterval(group, current.Start, end)
	if !group.isDisplaced && group.kind != kindExcess && phaseIndex >= m.plan.findPhase(phasePeak) {
		interval := m.plan.getMediaInterval(group.kind)
		measured.Delay.Record(report.Infinite, m.countAbsentViewers(group.kind)*int64((current.End-current.Start)/interval))
	}
	return measured
}
