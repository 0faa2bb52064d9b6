//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// maxAttemptCount bounds the runs of a job. No pause excuses anything in the last one.
const maxAttemptCount = 3

// isolationScript prepares a job's namespaces. Chromium reports that it is offline unless an interface other than loopback
// has an address. The temporary directory is in memory, because an fsync on a shared disk waits for the writes of all jobs.
const isolationScript = `
ip link set lo up
ip link add online0 type veth peer name online1
ip address add 198.51.100.1/32 dev online0
ip link set online0 addrgenmode none up
ip link set online1 addrgenmode none up
mount -t tmpfs tmpfs /dev/shm
TMPDIR=/dev/shm exec "$@"`

type executor struct {
	directory, productPath string
	timeout                time.Duration
	isIsolated             bool
	pauses                 *pauseMonitor
}

// result describes the last attempt at a job, except that start is that of the first.
type result struct {
	job
	start, end time.Time
	cpus       network.CPUSet
	cpuTime    time.Duration
	logPath    string
	pauses     []testutil.Pause
	// invalidations holds the checks of earlier attempts that a pause of the machine excused.
	invalidations []string
	err           error
}

var unsafeCharacterPattern = regexp.MustCompile(`\W+`)

// runJob runs next on cpus. It repeats an attempt only if no test failed in it and one called testutil.FailUnlessPaused after a pause.
func (e *executor) runJob(ctx context.Context, index int, next job, cpus network.CPUSet) result {
	outcome := result{job: next, start: time.Now(), cpus: cpus}
	for attempt := 1; ; attempt++ {
		prefix := filepath.Join(e.directory, fmt.Sprintf("%.150s.%d.%d", unsafeCharacterPattern.ReplaceAllString(next.String(), "_"), index, attempt))
		pauseLog := testutil.PauseLog(prefix + ".pauses")
		excusingLog := pauseLog
		if attempt == maxAttemptCount {
			excusingLog = ""
		}
		outcome.logPath = prefix + ".log"
		e.pauses.setLog(cpus, pauseLog)
		outcome.cpuTime, outcome.err = e.runAttempt(ctx, next, cpus, outcome.logPath, excusingLog)
		e.pauses.setLog(cpus, "")
		pauses, pausesErr := pauseLog.ListPauses()
		invalidations, invalidationsErr := pauseLog.ReadInvalidations()
		outcome.end, outcome.pauses, outcome.err = time.Now(), pauses, errors.Join(outcome.err, pausesErr, invalidationsErr)
		if outcome.err != nil || invalidations == "" {
			return outcome
		}
		outcome.invalidations = append(outcome.invalidations, invalidations)
	}
}

// runAttempt returns the CPU time of next's processes.
func (e *executor) runAttempt(
	ctx context.Context, next job, cpus network.CPUSet, logPath string, excusingLog testutil.PauseLog,
) (time.Duration, error) {
	logFile, err := os.Create(logPath)
	if err != nil {
		return 0, err
	}
	defer logFile.Close()
	// A test binary times out first, and prints its goroutines.
	ctx, cancel := context.WithTimeout(ctx, e.timeout+10*time.Second)
	defer cancel()
	arguments := slices.Concat(cpus.BuildPrefix(), e.buildArguments(next))
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.Env = logFile, logFile, append(os.Environ(), excusingLog.FormatVariable())
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if next.testPackage != nil {
		command.Dir = next.testPackage.directory
		command.Env = append(command.Environ(), "SEGRELAY_BINARY="+e.productPath)
	}
	if err := command.Start(); err != nil {
		return 0, err
	}
	err = command.Wait()
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The process group is usually empty.
	return command.ProcessState.UserTime() + command.ProcessState.SystemTime(), err
}

func (e *executor) buildArguments(next job) []string {
	if next.testPackage == nil {
		return []string{"sh", "-c", next.group}
	}
	arguments := []string{next.testPackage.binaryPath, "-test.paniconexit0", fmt.Sprint("-test.timeout=", e.timeout)}
	if next.testNames != nil {
		arguments = append(arguments, "-test.run=^("+strings.Join(next.testNames, "|")+")$")
	}
	if len(next.testNames) == 1 {
		arguments = append(arguments, "-test.v")
	}
	if e.isIsolated {
		return slices.Concat([]string{"unshare", "--net", "--mount", "sh", "-ec", isolationScript, "sh"}, arguments)
	}
	return arguments
}
