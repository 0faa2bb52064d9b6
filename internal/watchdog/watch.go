package watchdog

import (
	"io"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// WaitForHang returns true when the process pid, which writes to heartbeats, has hung, and false when
// heartbeats ends.
func WaitForHang(pid int, heartbeats io.Reader) bool {
	received := make(chan struct{})
	go func() {
		defer close(received)
		for buffer := make([]byte, 64); ; received <- struct{}{} {
			if _, err := heartbeats.Read(buffer); err != nil {
				return
			}
		}
	}()
	var current silence
	for {
		select {
		case _, isOpen := <-received:
			if !isOpen {
				return false
			}
			current = silence{}
		case <-time.After(current.getSampleDelay()):
			if current.addSample(readSample(pid)) {
				return true
			}
		}
	}
}

// readSample returns the state of the process pid. Without Linux's /proc it returns the zero value, so
// that all silence counts.
func readSample(pid int) sample {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return sample{}
	}
	total, _ := process.Stat() // Each of these reads fails only if its process or thread has exited.
	threads, _ := procfs.AllThreads(pid)
	return sample{
		cpuTime: time.Duration(total.CPUTime() * float64(time.Second)),
		isRunnable: slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
			stat, _ := thread.Stat()
			return stat.State == "R"
		}),
	}
}
