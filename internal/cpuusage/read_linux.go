package cpuusage

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Read returns the current totals. It reads /proc/stat and one file for each thread.
func Read() (Usage, error) {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &cores); err != nil {
		return Usage{}, fmt.Errorf("read the affinity mask: %w", err)
	}
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return Usage{}, err
	}
	stat, err := fileSystem.Stat()
	if err != nil {
		return Usage{}, err
	}
	threads, err := fileSystem.AllThreads(os.Getpid())
	if err != nil {
		return Usage{}, err
	}
	usage := Usage{CoreCount: cores.Count()}
	for index, core := range stat.CPU {
		if cores.IsSet(int(index)) {
			usage.IdleTime += convertSeconds(core.Idle + core.Iowait)
			usage.StealTime += convertSeconds(core.Steal)
			usage.InterruptTime += convertSeconds(core.IRQ + core.SoftIRQ)
		}
	}
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil { // A thread may have exited.
			usage.ProcessTime += time.Duration(times.RunningNanoseconds)
			usage.RunQueueTime += time.Duration(times.WaitingNanoseconds)
		}
	}
	return usage, nil
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
