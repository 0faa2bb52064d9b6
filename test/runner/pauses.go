//go:build linux

package main

import (
	"errors"
	"fmt"
	"log"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

const (
	probeInterval = 50 * time.Millisecond
	// minPauseDuration is the length of one part, which is the least buffer that a viewer in the tests has.
	minPauseDuration = 200 * time.Millisecond
	// probePriority exceeds that of every thread of the tests, so that their load cannot cause a pause.
	probePriority = 50
)

// pauseMonitor measures the periods in which a core runs nothing, with one real-time thread on each core.
type pauseMonitor struct {
	mutex   sync.Mutex
	logs    map[int]testutil.PauseLog
	longest time.Duration
}

// start probes cpus until this process exits.
func (m *pauseMonitor) start(cpus network.CPUSet) error {
	runtime.GOMAXPROCS(2*len(cpus) + 2) // A probe must not wait for a processor of the Go runtime.
	started := make(chan error)
	for _, cpu := range cpus {
		go func() {
			runtime.LockOSThread()
			var mask unix.CPUSet
			mask.Set(cpu)
			err := errors.Join(unix.SchedSetaffinity(0, &mask), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: probePriority}, 0))
			if started <- err; err == nil {
				m.probeCPU(cpu)
			}
		}()
		if err := <-started; err != nil {
			return fmt.Errorf("start a real-time thread on CPU %d: %w", cpu, err)
		}
	}
	return nil
}

func (m *pauseMonitor) probeCPU(cpu int) {
	interval := unix.NsecToTimespec(int64(probeInterval))
	for previous := time.Now(); ; {
		_ = unix.Nanosleep(&interval, nil) // After EINTR, the interval is only shorter.
		now := time.Now()
		m.addDelay(cpu, testutil.Pause{End: now, Duration: now.Sub(previous) - probeInterval})
		previous = now
	}
}

func (m *pauseMonitor) addDelay(cpu int, delay testutil.Pause) {
	m.mutex.Lock()
	m.longest = max(m.longest, delay.Duration)
	pauseLog := m.logs[cpu]
	m.mutex.Unlock()
	if delay.Duration >= minPauseDuration && pauseLog != "" {
		if err := pauseLog.AddPause(delay); err != nil {
			log.Print(err)
		}
	}
}

// setLog sends the later pauses of cpus to pauseLog, or nowhere if it is "".
func (m *pauseMonitor) setLog(cpus network.CPUSet, pauseLog testutil.PauseLog) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.logs == nil {
		m.logs = map[int]testutil.PauseLog{}
	}
	for _, cpu := range cpus {
		m.logs[cpu] = pauseLog
	}
}

func (m *pauseMonitor) getLongest() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.longest
}
