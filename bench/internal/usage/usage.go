// Package usage reads the resource use of processes and of the machine from /proc.
package usage

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/segrelay/segrelay/internal/testutil/network"
)

// Group is the processes of one server.
type Group []procfs.Proc

// FindGroup returns the processes in the process group that leaderPID leads.
func FindGroup(leaderPID int) (Group, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	var group Group
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PGRP == leaderPID {
			group = append(group, process)
		}
	}
	if len(group) == 0 {
		return nil, fmt.Errorf("process group %d has no process", leaderPID)
	}
	return group, nil
}

// OpenProcess returns the Group that consists of pid.
func OpenProcess(pid int) (Group, error) {
	process, err := procfs.NewProc(pid)
	return Group{process}, err
}

// ReadCPUTime returns the user and kernel time of g so far.
func (g Group) ReadCPUTime() (time.Duration, error) {
	var total time.Duration
	for _, process := range g {
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		total += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	return total, nil
}

// ReadMemory returns the resident bytes of g. The kernel's pages, such as the
// page cache and socket and pipe buffers, are not included.
func (g Group) ReadMemory() (int64, error) {
	var total int64
	for _, process := range g {
		status, err := process.NewStatus()
		if err != nil {
			return 0, err
		}
		total += int64(status.VmRSS)
	}
	return total, nil
}

var modelName = regexp.MustCompile(`model name\s*: (.*)`)

// DescribeMachine names the processor, the number of allowed cores and the kernel.
func DescribeMachine() string {
	model := "unknown processor"
	processors, _ := os.ReadFile("/proc/cpuinfo")
	if match := modelName.FindSubmatch(processors); match != nil {
		model = string(match[1])
	}
	cores, _ := network.ListAllowedCPUs()
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	version, _, _ := strings.Cut(strings.TrimSpace(string(release)), "-")
	return fmt.Sprintf("%s, %d cores, Linux %s", model, len(cores), version)
}
