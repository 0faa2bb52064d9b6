package harness

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	// readyTimeout limits the time from a start to readiness, given a path to an origin.
	readyTimeout = 15 * time.Second
	// drainTimeout exceeds the cluster file's default drain_timeout of 30 s.
	drainTimeout   = 35 * time.Second
	supervisedFlag = "--supervised"
	// exitTimeout is how long the exit of a killed process may take to be reported.
	exitTimeout = 100 * time.Millisecond
)

// process is one node or publisher. One goroutine at a time controls it. Its
// methods record a failure as an incident, which fails the run.
type process struct {
	name          string
	arguments     []string
	dataDirectory string
	logPath       string
	readyURL      string
	recorder      *history.Recorder

	command        *exec.Cmd
	exited         chan struct{}
	isExitExpected atomic.Bool
	// slowDisk may be used concurrently.
	slowDisk slowDisk
}

func (p *process) start() {
	logFile, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		p.recordError("open log", err)
		return
	}
	defer logFile.Close()
	fmt.Fprintf(logFile, "=== start at %.3fs\n", p.recorder.Now().Seconds())
	command, exited := exec.Command(p.arguments[0], p.arguments[1:]...), make(chan struct{})
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	if err := command.Start(); err != nil {
		p.recordError("start", err)
		return
	}
	p.command, p.exited = command, exited
	p.isExitExpected.Store(false)
	p.recordError("slow down disk", p.slowDisk.setPID(command.Process.Pid))
	go func() {
		defer close(exited)
		if err := command.Wait(); !p.isExitExpected.Load() {
			p.recorder.AddIncident(p.name, fmt.Sprintf("exited by itself (%v); see %s", err, p.logPath))
		}
	}()
}

// sendSignal does nothing to a process that has exited.
func (p *process) sendSignal(signal syscall.Signal) {
	if p.command != nil {
		p.command.Process.Signal(signal)
	}
}

// pauseDuring stops the process while wait runs. If its watchdog has killed it by then, it starts
// the process again and records the restart.
func (p *process) pauseDuring(wait func()) {
	isSupervised, start := slices.Contains(p.arguments, supervisedFlag), p.recorder.Now()
	p.isExitExpected.Store(isSupervised)
	p.sendSignal(syscall.SIGSTOP)
	wait()
	if p.sendSignal(syscall.SIGCONT); !isSupervised {
		return
	}
	select {
	case <-p.exited:
		p.start()
		p.waitUntilReady()
		p.recorder.AddFault(history.Fault{Interval: history.Interval{Start: start, End: p.recorder.Now()}, Kind: history.FaultKill, Target: p.name, Detail: "by its watchdog"})
	case <-time.After(exitTimeout):
		p.isExitExpected.Store(false)
	}
}

// stop sends SIGKILL or SIGTERM and waits for the exit.
func (p *process) stop(signal syscall.Signal) {
	if p.command == nil {
		return
	}
	p.isExitExpected.Store(true)
	p.sendSignal(signal)
	select {
	case <-p.exited:
	case <-time.After(drainTimeout):
		p.recorder.AddIncident(p.name, fmt.Sprintf("still running %v after signal %q", drainTimeout, signal))
		p.sendSignal(syscall.SIGKILL)
		<-p.exited
	}
}

// waitUntilReady waits until readyURL answers 200, and reports whether it did.
func (p *process) waitUntilReady() bool {
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for deadline := time.Now().Add(readyTimeout); time.Now().Before(deadline); time.Sleep(25 * time.Millisecond) {
		if reply, err := client.Get(p.readyURL); err == nil {
			reply.Body.Close()
			if reply.StatusCode == http.StatusOK {
				return true
			}
		}
	}
	p.recorder.AddIncident(p.name, fmt.Sprintf("%s did not answer 200 within %v; see %s", p.readyURL, readyTimeout, p.logPath))
	return false
}

func (p *process) recordError(operation string, err error) {
	if err != nil {
		p.recorder.AddIncident(p.name, fmt.Sprintf("harness: %s: %v", operation, err))
	}
}
