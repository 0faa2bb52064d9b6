package localcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// State is the state of a process as its parent knows it.
type State string

// The states of a process.
const (
	StateStopped State = "stopped"
	StateRunning State = "running"
	StatePaused  State = "paused"
)

const readyPollInterval = 20 * time.Millisecond

// Process is a child process that can be started repeatedly with the same data directory.
// The exported fields apply from the next Start and must not change concurrently with it.
// On Linux the child is killed when the parent process dies.
type Process struct {
	Binary, ConfigPath, DataDirectory string
	// LogPath receives the output of every run.
	LogPath string
	// CommandPrefix wraps the command, as in {"taskset", "-c", "0-1"} or {"ip", "netns", "exec", "a"}.
	// The wrapper must exec the command instead of forking it.
	CommandPrefix []string
	// Arguments precede --config and --data-dir.
	Arguments   []string
	Environment []string
	// IsSupervised runs a node as the packaged unit does: an edge is killed by its watchdog when it hangs,
	// and is started again. It is the default for edges.
	IsSupervised bool

	name, readyURL string

	mutex sync.Mutex
	// child is the latest execution, or nil.
	child                      *Child
	isPaused, isRestartEnabled bool
}

// Start starts the process without waiting for it to be ready.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.start()
}

// start is Start for a caller that holds p.mutex.
func (p *Process) start() error {
	if p.child.IsAlive() {
		return fmt.Errorf("start %s: already running as process %d", p.name, p.child.Process.Pid)
	}
	if err := os.MkdirAll(filepath.Dir(p.LogPath), 0o755); err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	defer logFile.Close()
	arguments := slices.Concat(p.CommandPrefix, []string{p.Binary}, p.Arguments, []string{"--config", p.ConfigPath, "--data-dir", p.DataDirectory})
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.Env = logFile, logFile, p.Environment
	if p.IsSupervised {
		command.Env = append(command.Environ(), "SEGRELAY_SUPERVISED=true")
	}
	child, err := StartChild(command)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	p.child, p.isPaused, p.isRestartEnabled = child, false, p.IsSupervised
	if p.IsSupervised {
		go p.supervise(child)
	}
	return nil
}

// WaitUntilReady waits until a node's /readyz, or a publisher's /healthz, answers 200.
// It fails with the end of the log if the process exits or ctx ends first.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	if p.getChild() == nil {
		return fmt.Errorf("wait for %s: not started", p.name)
	}
	for {
		_, err := fetchBody(ctx, p.readyURL)
		if p.GetState() == StateStopped {
			return fmt.Errorf("%s exited before it was ready (%v):\n%s", p.name, p.getChild().Wait(), p.ReadLogTail(10))
		} else if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w:\n%s", p.name, err, p.ReadLogTail(10))
		case <-time.After(readyPollInterval):
		}
	}
}

// Kill sends SIGKILL and waits for the exit. It does nothing to a stopped process.
func (p *Process) Kill() {
	if child := p.disableRestart(); child != nil {
		child.Stop(os.Kill)
	}
}

// Terminate sends SIGTERM, which drains a node, and returns nil if the process exits with status 0.
// When ctx ends first, it kills the process.
func (p *Process) Terminate(ctx context.Context) error {
	child := p.disableRestart()
	if err := p.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { child.Process.Kill() })()
	if err := child.Wait(); err != nil {
		return fmt.Errorf("terminate %s: %w:\n%s", p.name, err, p.ReadLogTail(10))
	}
	return nil
}

// Restart kills the process if it is alive, starts it with its data, and waits until it is ready.
func (p *Process) Restart(ctx context.Context) error {
	p.Kill()
	if err := p.Start(); err != nil {
		return err
	}
	return p.WaitUntilReady(ctx)
}

// EraseData kills the process if it is alive and removes its data directory.
func (p *Process) EraseData() error {
	p.Kill()
	return os.RemoveAll(p.DataDirectory)
}

// Pause sends SIGSTOP. The process's sockets stay open, unless it is a supervised edge, which its watchdog
// kills. Either way it stays out of service until Resume.
func (p *Process) Pause() error { return p.Signal(syscall.SIGSTOP) }

// Resume sends SIGCONT, or starts the process again if its watchdog has killed it.
func (p *Process) Resume() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRestartDue() {
		return p.start()
	}
	return p.sendSignal(syscall.SIGCONT)
}

// Reload sends SIGHUP. It does not wait for the reload.
func (p *Process) Reload() error { return p.Signal(syscall.SIGHUP) }

// Signal sends signal to the process.
func (p *Process) Signal(signal syscall.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sendSignal(signal)
}

// sendSignal is Signal for a caller that holds p.mutex.
func (p *Process) sendSignal(signal syscall.Signal) error {
	if !p.child.IsAlive() {
		return fmt.Errorf("send signal %q to %s: not running", signal, p.name)
	}
	if err := p.child.Process.Signal(signal); err != nil {
		return fmt.Errorf("send signal %q to %s: %w", signal, p.name, err)
	}
	p.isRestartEnabled = p.isRestartEnabled && signal != syscall.SIGKILL
	p.isPaused = signal == syscall.SIGSTOP || (p.isPaused && signal != syscall.SIGCONT)
	return nil
}

// GetState returns whether the process is running, paused or stopped. One that awaits its restart is not stopped.
func (p *Process) GetState() State {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case !p.child.IsAlive() && !p.isRestartDue():
		return StateStopped
	case p.isPaused:
		return StatePaused
	}
	return StateRunning
}

// GetPID returns the process ID, or 0 if the process is stopped.
func (p *Process) GetPID() int {
	if child := p.getChild(); child.IsAlive() {
		return child.Process.Pid
	}
	return 0
}

// ReadLog returns the output of every run so far.
func (p *Process) ReadLog() string {
	content, _ := os.ReadFile(p.LogPath) // The file does not exist before the first Start.
	return string(content)
}

// ReadLogTail returns the last lineCount lines of ReadLog.
func (p *Process) ReadLogTail(lineCount int) string {
	lines := strings.Split(strings.TrimSpace(p.ReadLog()), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

func (p *Process) getChild() *Child {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.child
}
