package network

import (
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// throttlePeriod is short against a round trip, so that a throttled CPU resembles a slower one.
const throttlePeriod = 3 * time.Millisecond

// throttle withholds CPU time from all other processes with one real-time thread per CPU.
type throttle struct{ withheldTime atomic.Int64 }

// startThrottle leaves share of each of cpus to other processes, until this process exits.
func startThrottle(cpus CPUSet, share float64) (*throttle, error) {
	runtime.GOMAXPROCS(len(cpus) + 1)
	t, started := &throttle{}, make(chan error)
	for _, cpu := range cpus {
		go func() {
			runtime.LockOSThread()
			var mask unix.CPUSet
			mask.Set(cpu)
			started <- errors.Join(unix.SchedSetaffinity(0, &mask),
				unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0))
			t.occupyCPU(time.Duration((1 - share) * float64(throttlePeriod)))
		}()
		if err := <-started; err != nil {
			return nil, fmt.Errorf("start a real-time thread on CPU %d: %w", cpu, err)
		}
	}
	return t, nil
}

// occupyCPU spins for the first busyDuration of every throttlePeriod.
func (t *throttle) occupyCPU(busyDuration time.Duration) {
	for {
		start := time.Since(clockOrigin)
		periodStart, now := start.Truncate(throttlePeriod), start
		for now < periodStart+busyDuration {
			now = time.Since(clockOrigin)
		}
		t.withheldTime.Add(int64(now - start))
		pause := unix.NsecToTimespec(int64(max(0, periodStart+throttlePeriod-now)))
		_ = unix.Nanosleep(&pause, nil) // After EINTR, the next iteration sleeps for the remainder.
	}
}

func (t *throttle) readWithheldTime() (time.Duration, error) {
	return time.Duration(t.withheldTime.Load()), nil
}
