package network

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// CPUSet is a list of CPU numbers.
type CPUSet []int

// ListAllowedCPUs returns the affinity mask of this process.
func ListAllowedCPUs() (CPUSet, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	var cpus CPUSet
	for _, cpu := range status.CpusAllowedList {
		cpus = append(cpus, int(cpu))
	}
	return cpus, err
}

func (s CPUSet) String() string {
	var numbers []string
	for _, cpu := range s {
		numbers = append(numbers, strconv.Itoa(cpu))
	}
	return strings.Join(numbers, ",")
}

// BuildPrefix returns the command prefix that pins a process to s, or nil if s is empty.
func (s CPUSet) BuildPrefix() []string {
	if len(s) == 0 {
		return nil
	}
	return []string{"taskset", "-c", s.String()}
}

// PinSelf moves this process to s. The children that it starts later inherit s.
func (s CPUSet) PinSelf() error {
	return RunCommand("taskset", "-a", "-p", "-c", s.String(), strconv.Itoa(os.Getpid()))
}

// formatMask returns s in the kernel's bitmap format: 32-bit hexadecimal words, highest first.
func (s CPUSet) formatMask() string {
	words := make([]uint32, slices.Max(s)/32+1)
	for _, cpu := range s {
		words[cpu/32] |= 1 << (cpu % 32)
	}
	var texts []string
	for _, word := range slices.Backward(words) {
		texts = append(texts, fmt.Sprintf("%x", word))
	}
	return strings.Join(texts, ",")
}

var clockOrigin = time.Now()

// ReadBusyTime returns a counter of the time in which the CPUs were neither idle nor stolen by a
// hypervisor. Only differences are meaningful. The kernel times idle periods exactly, whereas it
// samples the other states at its timer tick, and a process's CPU time omits interrupts.
func (s CPUSet) ReadBusyTime() (time.Duration, error) {
	unusedTime, err := s.sumTimes(func(times procfs.CPUStat) float64 { return times.Idle + times.Iowait + times.Steal })
	return time.Duration(len(s))*time.Since(clockOrigin) - unusedTime, err
}

// ReadStolenTime returns the time for which a hypervisor has kept the CPUs waiting.
func (s CPUSet) ReadStolenTime() (time.Duration, error) {
	return s.sumTimes(func(times procfs.CPUStat) float64 { return times.Steal })
}

func (s CPUSet) sumTimes(selectSeconds func(procfs.CPUStat) float64) (time.Duration, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := filesystem.Stat()
	var seconds float64
	for _, cpu := range s {
		seconds += selectSeconds(stat.CPU[int64(cpu)])
	}
	return time.Duration(seconds * float64(time.Second)), err
}
