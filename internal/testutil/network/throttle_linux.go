package network

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// throttlePeriod is short against a round trip, so that a throttled CPU resembles a slower one.
const throttlePeriod = 3 * time.Millisecond

// slowdownExponent converts the slowdown of a speedMeter to that of an edge. See journal/design/capacity/overload-stalls.md.
const slowdownExponent = 1.3

// throttle withholds CPU time from all other processes with one real-time thread per CPU.
type throttle struct {
	withheldTime atomic.Int64
	// referenceTime is throttleCounters.ReferenceTime.
	referenceTime atomic.Int64
}

// startThrottle leaves assigned.CPUShare of each of assigned.CPUs to other processes, until this process exits.
func startThrottle(assigned task) (*throttle, error) {
	runtime.GOMAXPROCS(len(assigned.CPUs) + 1)
	t, started := &throttle{}, make(chan error)
	t.referenceTime.Store(int64(assigned.ReferenceTime))
	for _, cpu := range assigned.CPUs {
		go func() {
			runtime.LockOSThread()
			var mask unix.CPUSet
			mask.Set(cpu)
			started <- errors.Join(unix.SchedSetaffinity(0, &mask),
				unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0))
			t.occupyCPU(assigned.CPUShare, assigned.HasConstantSpeed)
		}()
		if err := <-started; err != nil {
			return nil, fmt.Errorf("start a real-time thread on CPU %d: %w", cpu, err)
		}
	}
	return t, nil
}

// occupyCPU spins for the first part of every throttlePeriod, and leaves share of it. With hasConstantSpeed
// it leaves more while the CPU is slower than its reference, and less while it is faster.
func (t *throttle) occupyCPU(share float64, hasConstantSpeed bool) {
	meter := newSpeedMeter()
	t.referenceTime.CompareAndSwap(0, int64(meter.unitTime))
	for {
		slowdown := 1.0
		if hasConstantSpeed {
			slowdown = math.Pow(meter.unitTime/float64(t.referenceTime.Load()), slowdownExponent)
		}
		start := time.Since(clockOrigin)
		periodStart, now := start.Truncate(throttlePeriod), start
		for end := periodStart + time.Duration(max(1-share*slowdown, 0.1)*float64(throttlePeriod)); now < end; now = time.Since(clockOrigin) {
			meter.runUnit()
		}
		t.withheldTime.Add(int64(now - start))
		pause := unix.NsecToTimespec(int64(max(0, periodStart+throttlePeriod-now)))
		_ = unix.Nanosleep(&pause, nil) // After EINTR, the next iteration sleeps for the remainder.
	}
}

func (t *throttle) readCounters() (throttleCounters, error) {
	return throttleCounters{time.Duration(t.withheldTime.Load()), time.Duration(t.referenceTime.Load())}, nil
}
