//go:build linux

// Runner runs the tests of many packages at once, as jobs that share no core, network namespace or temporary directory.
// .ci/test starts it in the module's root. journal/design/testing/parallel-ci.md has the reasons.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/network"
)

const (
	schedulePath = ".ci/schedule"
	usage        = `Usage: .ci/test [FLAG]... [race:]PACKAGE...

Runs the tests of the packages on the cores of this process's affinity mask.
The prefix race: selects the race detector, as in race:./internal/...

`
)

type options struct {
	packagePatterns, commands []string
	testPattern               *regexp.Regexp
	runCount                  int
	timeout                   time.Duration
}

func parseOptions() options {
	parsed := options{testPattern: regexp.MustCompile("")}
	flag.TextVar(parsed.testPattern, "run", parsed.testPattern, "run only the top-level tests that match this `regexp`")
	flag.IntVar(&parsed.runCount, "count", 1, "run each job this many times")
	flag.DurationVar(&parsed.timeout, "timeout", 20*time.Minute, "the timeout of each job")
	flag.Func("command", "also run this shell `command` as a job, outside the namespaces; repeatable", func(command string) error {
		parsed.commands = append(parsed.commands, command)
		return nil
	})
	flag.Usage = func() {
		fmt.Fprint(flag.CommandLine.Output(), usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	parsed.packagePatterns = flag.Args()
	return parsed
}

func main() {
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := runTests(ctx, parseOptions()); err != nil {
		log.Fatal(err)
	}
}

func runTests(ctx context.Context, selected options) error {
	start := time.Now()
	cpus, err := network.ListAllowedCPUs()
	if err != nil {
		return err
	}
	rules, err := readSchedule(schedulePath)
	if err != nil {
		return err
	}
	directory, err := filepath.Abs(filepath.Join("bin", fmt.Sprintf("run-%s-%d", start.Format("150405"), os.Getpid())))
	if err != nil {
		return err
	}
	binaryDirectory := filepath.Join(directory, "binaries")
	if err := os.MkdirAll(binaryDirectory, 0o755); err != nil {
		return err
	}
	defer os.RemoveAll(binaryDirectory)

	productPath := filepath.Join(binaryDirectory, "segrelay")
	packages, err := buildPackages(ctx, selected.packagePatterns, binaryDirectory, productPath)
	if err != nil {
		return err
	}
	jobs := slices.Repeat(rules.planJobs(packages, selected.commands, selected.testPattern), selected.runCount)
	if len(jobs) == 0 {
		return fmt.Errorf("no test in the packages %q matches %q", selected.packagePatterns, selected.testPattern)
	}
	fmt.Printf("Built in %.0f s. Running %d jobs on %d cores, with logs in %s\n", time.Since(start).Seconds(), len(jobs), len(cpus), directory)

	runner := &executor{directory: directory, productPath: productPath, timeout: selected.timeout, pauses: &pauseMonitor{}}
	if runner.isIsolated = os.Geteuid() == 0; !runner.isIsolated {
		fmt.Println("Without root, the jobs get no namespaces.")
	}
	runner.pauses.start(cpus)
	summary := newReport(os.Stdout, jobs)
	dispatchJobs(jobs, cpus, func(index int, assigned network.CPUSet) {
		summary.addResult(runner.runJob(ctx, index, jobs[index], assigned))
	})
	fmt.Println("\nLongest pause of a core:", runner.pauses.getLongest().Round(time.Millisecond))
	return summary.finish(filepath.Join(directory, "times.tsv"))
}
