//go:build linux

package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/segrelay/segrelay/internal/testutil/network"
)

// rule is one line of the schedule file, which describes the format.
type rule struct {
	coreCount      int
	packagePattern *regexp.Regexp
	// testPattern is nil in a rule for the tests that share their package's job.
	testPattern *regexp.Regexp
}

// schedule lists rules in the order in which their jobs start. The last one matches everything.
type schedule []rule

func readSchedule(path string) (schedule, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseSchedule(string(content))
}

func parseSchedule(text string) (rules schedule, err error) {
	for index, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if fields := strings.Fields(line); len(fields) > 0 {
			parsed, err := parseRule(fields)
			if err != nil {
				return nil, fmt.Errorf("%s:%d: %w", schedulePath, index+1, err)
			}
			rules = append(rules, parsed)
		}
	}
	return append(rules, rule{coreCount: 2, packagePattern: regexp.MustCompile("")}), nil
}

func parseRule(fields []string) (parsed rule, err error) {
	parsed.coreCount, err = strconv.Atoi(fields[0])
	if hasPatterns := len(fields) == 2 || len(fields) == 3; err != nil || parsed.coreCount < 1 || !hasPatterns {
		return rule{}, fmt.Errorf("expected CORES PACKAGE [TEST] with CORES of at least 1, got %q", fields)
	}
	parsed.packagePattern, err = regexp.Compile("^(?:" + fields[1] + ")$")
	if err == nil && len(fields) == 3 {
		parsed.testPattern, err = regexp.Compile("^(?:" + fields[2] + ")$")
	}
	return parsed, err
}

// findRule returns the index of the first rule for testName, or for the shared job of packageName if testName is "".
func (s schedule) findRule(packageName, testName string) int {
	return slices.IndexFunc(s, func(candidate rule) bool {
		matchesTest := candidate.testPattern == nil || testName != "" && candidate.testPattern.MatchString(testName)
		return matchesTest && candidate.packagePattern.MatchString(packageName)
	})
}

// job is one process: a shell command, or tests of one package.
type job struct {
	// group is the command, or the name of the package.
	group string
	// testPackage is nil for a command.
	testPackage *testPackage
	// testNames is nil for all tests.
	testNames            []string
	ruleIndex, coreCount int
}

func (j job) String() string {
	if len(j.testNames) == 1 {
		return j.group + " " + j.testNames[0]
	}
	return j.group
}

// planJobs returns, in starting order, a job for each of commands, and jobs that run each test that matches testPattern once.
func (s schedule) planJobs(packages []*testPackage, commands []string, testPattern *regexp.Regexp) (jobs []job) {
	addJob := func(group string, source *testPackage, ruleIndex int, testNames ...string) {
		jobs = append(jobs, job{group, source, testNames, ruleIndex, s[ruleIndex].coreCount})
	}
	for _, command := range commands {
		addJob(command, nil, s.findRule(command, ""))
	}
	for _, source := range packages {
		var sharedNames []string
		for _, name := range source.testNames {
			switch ruleIndex := s.findRule(source.name, name); {
			case !testPattern.MatchString(name):
			case s[ruleIndex].testPattern == nil:
				sharedNames = append(sharedNames, name)
			default:
				addJob(source.name, source, ruleIndex, name)
			}
		}
		if sharedNames != nil || source.testNames == nil {
			addJob(source.name, source, s.findRule(source.name, ""), sharedNames...)
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return a.ruleIndex - b.ruleIndex })
	return jobs
}

// dispatchJobs calls run for each of jobs, in order, as soon as its share of cpus is free, and waits for all calls.
// No job passes an earlier one, so that small jobs cannot starve a large one.
func dispatchJobs(jobs []job, cpus network.CPUSet, run func(index int, assigned network.CPUSet)) {
	freeCPUs := make(chan int, len(cpus))
	release := func(released network.CPUSet) {
		for _, cpu := range released {
			freeCPUs <- cpu
		}
	}
	release(cpus)
	var running sync.WaitGroup
	for index, next := range jobs {
		var assigned network.CPUSet
		for range min(next.coreCount, len(cpus)) {
			assigned = append(assigned, <-freeCPUs)
		}
		running.Go(func() {
			defer release(assigned)
			run(index, assigned)
		})
	}
	running.Wait()
}
