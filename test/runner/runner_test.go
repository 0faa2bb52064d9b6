//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

func TestScheduleRunsEachTestInExactlyOneJob(t *testing.T) {
	rules, err := parseSchedule("# comment\n8 lint\n4 test/a TestSlow.* # comment\n3 test/a\n1 test/b .*\n")
	testutil.Must(t, err)
	packages := []*testPackage{
		{name: "internal/c", testNames: []string{"TestOne", "FuzzTwo"}},
		{name: "test/b", testNames: []string{"TestOne", "TestTwo"}},
		{name: "test/a", testNames: []string{"TestOne", "TestSlow", "TestNotSlow"}},
		{name: "test/unlisted"},
	}
	var actual []string
	for _, planned := range rules.planJobs(packages, []string{"lint"}, regexp.MustCompile("")) {
		actual = append(actual, fmt.Sprint(planned.coreCount, " ", planned.group, " ", planned.testNames))
	}
	expected := []string{
		"8 lint []", "4 test/a [TestSlow]", "3 test/a [TestOne TestNotSlow]", "1 test/b [TestOne]", "1 test/b [TestTwo]",
		"2 internal/c [TestOne FuzzTwo]", "2 test/unlisted []",
	}
	if !slices.Equal(expected, actual) {
		t.Errorf("expected %q, got %q", expected, actual)
	}
}

func TestInvalidRuleNamesItsLine(t *testing.T) {
	for _, line := range []string{"2", "0 a", "two a", "2 a b c", "2 (", "2 a ("} {
		if _, err := parseSchedule("\n" + line); err == nil || !strings.HasPrefix(err.Error(), schedulePath+":2: ") {
			t.Errorf("%q: expected an error for line 2, got %v", line, err)
		}
	}
}

func TestConcurrentJobsShareNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jobs := []job{{coreCount: 2}, {coreCount: 1}, {coreCount: 9}, {coreCount: 2}, {coreCount: 2}}
		var busyCPUs sync.Map
		start := time.Now()
		dispatchJobs(jobs, network.CPUSet{3, 5, 8, 9}, func(index int, assigned network.CPUSet) {
			if expected := min(jobs[index].coreCount, 4); len(assigned) != expected {
				t.Errorf("job %d: expected %d cores, got %v", index, expected, assigned)
			}
			for _, cpu := range assigned {
				if other, isBusy := busyCPUs.LoadOrStore(cpu, index); isBusy {
					t.Errorf("jobs %d and %d both have CPU %d", other, index, cpu)
				}
				defer busyCPUs.Delete(cpu)
			}
			time.Sleep(time.Second)
		})
		if actual := time.Since(start); actual != 3*time.Second {
			t.Errorf("expected the jobs to take 3s, got %v", actual)
		}
	})
}

const scriptVariable = "SEGRELAY_RUNNER_SCRIPT"

// TestScriptedJob is the job of TestOnlyARunThatAPauseInvalidatedIsRepeated. It performs the steps in scriptVariable.
func TestScriptedJob(t *testing.T) {
	script, isJob := os.LookupEnv(scriptVariable)
	if !isJob {
		t.Skip("only another test runs this one")
	}
	start, pauseLog := time.Now(), testutil.GetPauseLog()
	isFirstAttempt := strings.HasSuffix(string(pauseLog), ".1.pauses")
	for step := range strings.FieldsSeq(script) {
		step, isOnce := strings.CutSuffix(step, "Once")
		switch {
		case isOnce && !isFirstAttempt:
		case step == "pause" && pauseLog != "":
			testutil.Must(t, pauseLog.AddPause(testutil.Pause{End: start.Add(time.Millisecond), Duration: time.Second}))
		case step == "earlierPause":
			testutil.Must(t, pauseLog.AddPause(testutil.Pause{End: start.Add(-time.Second), Duration: time.Second}))
		case step == "stall":
			testutil.FailUnlessPaused(t, start, time.Second, errors.New("a viewer stalled"))
		case step == "longStall":
			testutil.FailUnlessPaused(t, start, 4*time.Second, errors.New("a viewer stalled"))
		case step == "wrongByte":
			t.Error("a viewer got a wrong byte")
		}
	}
}

func TestOnlyARunThatAPauseInvalidatedIsRepeated(t *testing.T) {
	cpus, err := network.ListAllowedCPUs()
	testutil.Must(t, err)
	testutil.RequireProgram(t, "taskset")
	executable, err := os.Executable()
	testutil.Must(t, err)
	scripted := job{group: "test/runner", testPackage: &testPackage{directory: ".", binaryPath: executable}, testNames: []string{"TestScriptedJob"}}
	for script, expected := range map[string]struct {
		attemptCount int
		failure      string
	}{
		"pause":                         {1, ""},
		"pause stallOnce":               {2, ""},
		"stallOnce":                     {1, "a viewer stalled"},
		"earlierPause stallOnce":        {1, "a viewer stalled"},
		"pause longStallOnce":           {1, "a viewer stalled"},
		"pauseOnce stall":               {2, "a viewer stalled"},
		"pause stall":                   {maxAttemptCount, "a viewer stalled"},
		"pause wrongByteOnce":           {1, "wrong byte"},
		"pause stallOnce wrongByteOnce": {1, "wrong byte"},
	} {
		t.Setenv(scriptVariable, script)
		runner := executor{directory: t.TempDir(), timeout: time.Minute, pauses: &pauseMonitor{}}
		outcome := runner.runJob(t.Context(), 0, scripted, cpus)
		var output strings.Builder
		summary := newReport(&output, []job{scripted})
		summary.addResult(outcome)
		hasFailed := summary.finish(filepath.Join(runner.directory, "times.tsv")) != nil
		attemptCount := 1 + strings.Count(output.String(), "--- REPEATED")
		if attemptCount != expected.attemptCount || hasFailed != (expected.failure != "") || !strings.Contains(output.String(), expected.failure) {
			t.Errorf("%s: expected %+v, got %d attempts and the output:\n%s", script, expected, attemptCount, &output)
		}
	}
}
