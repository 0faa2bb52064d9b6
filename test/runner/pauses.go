//go:build linux

package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

const (
	probeInterval      = 50 * time.Millisecond
	maxStatisticsBytes = 64
	// minPauseDuration is the length of one part, which is the least buffer that a viewer in the tests has.
	minPauseDuration = 200 * time.Millisecond
)

// pauseMonitor measures the periods in which a core runs nothing. A thread on each core sleeps repeatedly, and
// subtracts from its lateness the time that it waited behind other threads, so that the load of a test is no pause.
type pauseMonitor struct {
	mutex   sync.Mutex
	logs    map[int]testutil.PauseLog
	longest time.Duration
}

// start probes cpus until this process exits.
func (m *pauseMonitor) start(cpus network.CPUSet) {
	runtime.GOMAXPROCS(2*len(cpus) + 2) // A probe must not wait for a processor of the Go runtime.
	for _, cpu := range cpus {
		go func() { log.Printf("Pauses of CPU %d are not measured: %v", cpu, m.probeCPU(cpu)) }()
	}
}

// probeCPU returns only after an error.
func (m *pauseMonitor) probeCPU(cpu int) error {
	runtime.LockOSThread()
	var mask unix.CPUSet
	mask.Set(cpu)
	if err := unix.SchedSetaffinity(0, &mask); err != nil {
		return err
	}
	statistics, err := os.Open("/proc/thread-self/schedstat")
	if err != nil {
		return err
	}
	defer statistics.Close()
	interval := unix.NsecToTimespec(int64(probeInterval))
	previousQueueTime, err := readQueueTime(statistics)
	for err == nil {
		start := time.Now()
		_ = unix.Nanosleep(&interval, nil) // After EINTR, the interval is only shorter.
		end := time.Now()
		var queueTime time.Duration
		if queueTime, err = readQueueTime(statistics); err == nil {
			m.addDelay(cpu, testutil.Pause{End: end, Duration: end.Sub(start) - probeInterval - (queueTime - previousQueueTime)})
			previousQueueTime = queueTime
		}
	}
	return err
}

// readQueueTime returns the total time for which the thread of the schedstat file statistics has waited in a run queue.
func readQueueTime(statistics *os.File) (time.Duration, error) {
	var runTime, queueTime time.Duration
	_, err := fmt.Fscan(bufio.NewReaderSize(io.NewSectionReader(statistics, 0, maxStatisticsBytes), maxStatisticsBytes), &runTime, &queueTime)
	return queueTime, err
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
