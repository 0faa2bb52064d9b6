package harness

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// diskSyscalls are the calls that wait for a file system's journal. strace ignores a name with
// "?" on an architecture that lacks it.
const diskSyscalls = "fsync,fdatasync,?renameat,renameat2,unlinkat,mkdirat"

// slowDisk delays the diskSyscalls of one process, across its restarts, by attaching strace to it.
type slowDisk struct {
	mu    sync.Mutex
	pid   int
	delay time.Duration
	// tracer is nil while delay is 0.
	tracer *exec.Cmd
}

// setPID follows the process to its new pid.
func (d *slowDisk) setPID(pid int) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pid = pid
	return d.replaceTracer()
}

// setDelay sets the delay of each call. 0 also releases the calls that are waiting.
func (d *slowDisk) setDelay(delay time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.delay = delay
	return d.replaceTracer()
}

func (d *slowDisk) replaceTracer() error {
	if tracer := d.tracer; tracer != nil {
		d.tracer = nil
		tracer.Process.Signal(syscall.SIGTERM)
		// strace exits with 1 if it cannot attach, which is expected only for a process that has exited.
		if tracer.Wait(); tracer.ProcessState.ExitCode() == 1 && d.delay == 0 && syscall.Kill(d.pid, 0) == nil {
			return fmt.Errorf("strace could not attach to pid %d: it needs root or kernel.yama.ptrace_scope=0", d.pid)
		}
	}
	if d.delay == 0 {
		return nil
	}
	tracer := exec.Command("strace", "-f", "-o", os.DevNull, "-p", strconv.Itoa(d.pid),
		"-e", "trace="+diskSyscalls, "-e", fmt.Sprintf("inject=%s:delay_enter=%d", diskSyscalls, d.delay.Microseconds()))
	tracer.SysProcAttr = newProcessAttributes()
	if err := tracer.Start(); err != nil {
		return err
	}
	d.tracer = tracer
	return nil
}
