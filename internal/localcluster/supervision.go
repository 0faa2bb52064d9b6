package localcluster

import (
	"errors"
	"log/slog"
	"os/exec"
	"syscall"
	"time"
)

// restartDelay is RestartSec of the packaged unit.
const restartDelay = time.Second

// supervise starts the process again after child has been killed by anything but p's own methods, which
// is normally its watchdog. While the process is paused, the restart is left to Resume.
func (p *Process) supervise(child *Child) {
	_ = child.Wait() // isRestartDue examines the result.
	time.Sleep(restartDelay)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child == child && p.isRestartDue() && !p.isPaused {
		if err := p.start(); err != nil {
			p.isRestartEnabled = false
			slog.Error("cannot restart a killed process", "error", err)
		}
	}
}

// isRestartDue reports whether a supervised process is down after a SIGKILL that p did not send. The caller
// holds p.mutex.
func (p *Process) isRestartDue() bool {
	if !p.isRestartEnabled || p.child.IsAlive() {
		return false
	}
	exit, hasFailed := errors.AsType[*exec.ExitError](p.child.exitError)
	return hasFailed && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
}

// disableRestart ends the supervision until the next Start, and returns the latest execution.
func (p *Process) disableRestart() *Child {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRestartEnabled = false
	return p.child
}
