// Package validate checks a recorded history against each promise. Validators
// are pure functions of the history. README.md of the parent directory states
// each rule and its limits.
package validate

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// Violation is one observation that contradicts a rule.
type Violation struct {
	Rule    string
	At      time.Duration
	Message string
}

// Result is the outcome of one validator.
type Result struct {
	Name  string
	Title string
	// IsTarget is true for a speed target, which an overloaded machine can miss
	// without breaking a promise.
	IsTarget bool
	// CheckCounts holds the number of observations that each rule examined.
	CheckCounts map[string]int
	Violations  []Violation
}

// require counts one check of rule, and records a violation unless it holds.
func (r *Result) require(rule string, holds bool, at time.Duration, format string, arguments ...any) {
	r.CheckCounts[rule]++
	if !holds {
		r.Violations = append(r.Violations, Violation{rule, at, fmt.Sprintf(format, arguments...)})
	}
}

// Report holds the result of every validator for one history.
type Report struct {
	Results []Result
	index   *index
}

// Check runs every validator on h.
func Check(h *history.History) *Report {
	report := &Report{index: buildIndex(h)}
	for _, validator := range []struct {
		result   Result
		validate func(*index, *Result)
	}{
		{Result{Name: "P1", Title: "right bytes"}, validateBytes},
		{Result{Name: "P2", Title: "saved stays fetchable"}, validateDurability},
		{Result{Name: "P3", Title: "increasing numbers"}, validateOrder},
		{Result{Name: "P4", Title: "listed means deliverable"}, validateListings},
		{Result{Name: "P5", Title: "at most 6 s behind"}, validateDelay},
		{Result{Name: "P6", Title: "overload refuses joins only"}, validateAdmission},
		{Result{Name: "P7", Title: "one fetch"}, validateFetches},
		{Result{Name: "A", Title: "accepted media is published"}, validateAcceptedUploads},
		{Result{Name: "R", Title: "sessions can move"}, validateRouting},
		{Result{Name: "H", Title: "processes stay healthy"}, validateHealth},
		{Result{Name: "T", Title: "speed targets", IsTarget: true}, validateTargets},
	} {
		result := validator.result
		result.CheckCounts = map[string]int{}
		validator.validate(report.index, &result)
		slices.SortStableFunc(result.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
		report.Results = append(report.Results, result)
	}
	return report
}

// CountViolations returns the number of violations of promises and, if
// includesTargets is true, of speed targets.
func (r *Report) CountViolations(includesTargets bool) int {
	count := 0
	for _, result := range r.Results {
		if includesTargets || !result.IsTarget {
			count += len(result.Violations)
		}
	}
	return count
}

// Print writes the fault timeline, the stalls, each rule's counts, and the first violation
// of each burst of violations.
func (r *Report) Print(output io.Writer) {
	x := r.index
	fmt.Fprintf(output, "seed %d, started %s: %.0f s, %d nodes, %d uploads, %d viewer sessions, %d requests, %d faults\n",
		x.Seed, x.StartedAt.Format("15:04:05.000 MST"), x.IngestEnd.Seconds(), len(x.Nodes), len(x.Uploads), len(x.Sessions), len(x.Exchanges), len(x.Faults))
	fmt.Fprintf(output, "  coverage: %v\n", r.MeasureCoverage())
	for _, fault := range slices.SortedStableFunc(slices.Values(slices.Concat(x.Faults, x.SlowDisks)), func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) }) {
		fmt.Fprintf(output, "  %s; worst delay %.2fs\n", fault, x.findWorstDelay(fault.Interval).Seconds())
	}
	if len(x.RecorderStalls) > 0 {
		longest := slices.MaxFunc(x.RecorderStalls, func(a, b history.Interval) int { return cmp.Compare(a.End-a.Start, b.End-b.Start) })
		fmt.Fprintf(output, "  the machine was short of CPU: the checker was not scheduled %d times, longest from %.2fs to %.2fs\n",
			len(x.RecorderStalls), longest.Start.Seconds(), longest.End.Seconds())
	}
	r.printStalls(output)
	for _, result := range r.Results {
		result.print(output)
	}
}

func (r *Result) print(output io.Writer) {
	const burstSeparation, maximumBurstCount = 5 * time.Second, 8
	fmt.Fprintf(output, "%s %s: %d violations\n", r.Name, r.Title, len(r.Violations))
	if len(r.CheckCounts) == 0 {
		fmt.Fprintln(output, "  not exercised")
	}
	for _, rule := range sortKeys(r.CheckCounts) {
		violations := slices.DeleteFunc(slices.Clone(r.Violations), func(v Violation) bool { return v.Rule != rule })
		fmt.Fprintf(output, "  %-24s %8d checked %6d violated\n", rule, r.CheckCounts[rule], len(violations))
		burstCount := 0
		for index, violation := range violations {
			if burstCount < maximumBurstCount && (index == 0 || violation.At-violations[index-1].At > burstSeparation) {
				burstCount++
				fmt.Fprintf(output, "    ! %.3fs %s\n", violation.At.Seconds(), violation.Message)
			}
		}
	}
}

// validateHealth checks that no process crashed, hung at start or exit, or
// refused a valid upload.
func validateHealth(x *index, result *Result) {
	result.CheckCounts["no-incident"] = len(x.Nodes)
	for _, incident := range x.Incidents {
		result.require("no-incident", isOmissionOfStoppedVariant(x, incident), incident.At, "%s: %s", incident.Process, incident.Message)
	}
}
