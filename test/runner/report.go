//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
)

const (
	slowestJobCount = 10
	// maxLogLineCount lines of a failed job's log are printed: half from its start and half from its end.
	maxLogLineCount = 300
)

// groupSummary adds up the jobs of a package or command.
type groupSummary struct {
	jobCount, finishedCount, failedCount int
	duration, coreTime, cpuTime          time.Duration
	end                                  time.Time
}

// report prints results as they arrive, and a summary at the end.
type report struct {
	output io.Writer
	start  time.Time

	mutex   sync.Mutex
	groups  map[string]*groupSummary
	results []result
}

func newReport(output io.Writer, jobs []job) *report {
	r := &report{output: output, start: time.Now(), groups: map[string]*groupSummary{}}
	for _, planned := range jobs {
		r.groups[planned.group] = cmp.Or(r.groups[planned.group], &groupSummary{})
		r.groups[planned.group].jobCount++
	}
	return r
}

func (r result) getDuration() time.Duration { return r.end.Sub(r.start) }

// addResult prints the result line of go test once all jobs of finished's package have ended, or the output of a command.
func (r *report) addResult(finished result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.results = append(r.results, finished)
	group := r.groups[finished.group]
	group.finishedCount++
	group.duration += finished.getDuration()
	group.coreTime += finished.getDuration() * time.Duration(len(finished.cpus))
	group.cpuTime += finished.cpuTime
	group.end = finished.end
	for _, invalidation := range finished.invalidations {
		fmt.Fprintf(r.output, "--- REPEATED: %s, because a pause of the machine invalidated:\n%s", finished.job, invalidation)
	}
	if finished.err != nil {
		group.failedCount++
		fmt.Fprintf(r.output, "--- FAIL: %s (%.2fs): %s\n", finished.job, finished.getDuration().Seconds(), finished.logPath)
	}
	if finished.testPackage == nil {
		fmt.Fprintf(r.output, "$ %s\n%s", finished.group, readLog(finished.logPath))
	} else if group.finishedCount == group.jobCount {
		status, suffix := "ok  ", ""
		if group.failedCount > 0 {
			status = "FAIL"
		}
		if strings.HasPrefix(finished.group, racePrefix) {
			suffix = " [race]"
		}
		fmt.Fprintf(r.output, "%s\t%s\t%.3fs%s\n", status, modulePrefix+finished.testPackage.directory, group.duration.Seconds(), suffix)
	}
}

// finish prints the times and the output of each failed job, and writes the times of all jobs to timesPath.
// It returns an error if a job failed.
func (r *report) finish(timesPath string) error {
	r.printGroups()
	slices.SortFunc(r.results, func(a, b result) int { return cmp.Compare(b.getDuration(), a.getDuration()) })
	r.printTable(r.formatJobs(r.results[:min(slowestJobCount, len(r.results))]))
	if err := os.WriteFile(timesPath, []byte(r.formatJobs(r.results)), 0o644); err != nil {
		return err
	}
	failures := slices.DeleteFunc(slices.Clone(r.results), func(finished result) bool { return finished.err == nil })
	for _, failure := range failures {
		fmt.Fprintf(r.output, "\n======== FAILED: %s: %v\nCores: %s. Pauses of the machine: %v. Log: %s\n%s",
			failure.job, failure.err, failure.cpus, failure.pauses, failure.logPath, readLog(failure.logPath))
	}
	if len(failures) > 0 {
		fmt.Fprintln(r.output, "\nTo run the failed jobs again:")
	}
	for _, failure := range failures {
		fmt.Fprintln(r.output, " ", failure.formatCommand())
	}
	fmt.Fprintf(r.output, "\nThe jobs took %.0f s.\njobs: %d passed, %d failed\n", time.Since(r.start).Seconds(), len(r.results)-len(failures), len(failures))
	if len(failures) > 0 {
		return fmt.Errorf("FAIL: %d of %d jobs", len(failures), len(r.results))
	}
	return nil
}

func (r *report) printGroups() {
	text := "Package or command\tJobs\tFailed\tSum s\tCore s\tCPU s\tEnd s\n"
	compareCoreTimes := func(a, b string) int { return cmp.Compare(r.groups[b].coreTime, r.groups[a].coreTime) }
	for _, name := range slices.SortedFunc(maps.Keys(r.groups), compareCoreTimes) {
		group := r.groups[name]
		text += fmt.Sprintf("%.60s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.0f\n", name, group.jobCount, group.failedCount,
			group.duration.Seconds(), group.coreTime.Seconds(), group.cpuTime.Seconds(), group.end.Sub(r.start).Seconds())
	}
	r.printTable(text)
}

func (r *report) formatJobs(results []result) string {
	text := "Job\tCores\tStart s\tDuration s\tCPU s\n"
	for _, finished := range results {
		text += fmt.Sprintf("%s\t%d\t%.0f\t%.1f\t%.1f\n", finished.job, len(finished.cpus),
			finished.start.Sub(r.start).Seconds(), finished.getDuration().Seconds(), finished.cpuTime.Seconds())
	}
	return text
}

func (r *report) printTable(text string) {
	table := tabwriter.NewWriter(r.output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\n", text)
	table.Flush()
}

// formatCommand returns the shell command that runs j.
func (j job) formatCommand() string {
	if j.testPackage == nil {
		return j.group
	}
	pattern := strings.TrimSuffix(j.group, j.testPackage.directory) + "./" + j.testPackage.directory
	if len(j.testNames) == 1 {
		return fmt.Sprintf(".ci/test -run '^%s$' %s", j.testNames[0], pattern)
	}
	return ".ci/test " + pattern
}

// readLog returns at most maxLogLineCount lines of the file at path, or the reason why it is unreadable.
func readLog(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error() + "\n"
	}
	lines := slices.Collect(strings.Lines(string(content)))
	if omittedCount := len(lines) - maxLogLineCount; omittedCount > 0 {
		lines = slices.Replace(lines, maxLogLineCount/2, maxLogLineCount/2+omittedCount, fmt.Sprintf("[%d lines omitted]\n", omittedCount))
	}
	return strings.Join(lines, "")
}
