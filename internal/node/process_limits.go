package node

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/segrelay/segrelay/internal/transport"
)

// sessionMemoryBytes is what a session with its connection needs in the process and the kernel.
const sessionMemoryBytes = 48 << 10

// readProcessLimits returns admission.Limits.CPUQuota and MaxSessions.
func readProcessLimits() (cpuQuota float64, maxSessions int) {
	cpuQuota, memoryBytes := readControlGroupLimits(os.DirFS("/"))
	if math.IsInf(cpuQuota, 1) {
		cpuQuota = 0
	}
	connectionCount, _ := transport.ReadConnectionLimit() // The viewer port reports the error.
	return cpuQuota, int(min(float64(connectionCount), memoryBytes/sessionMemoryBytes))
}

// readControlGroupLimits returns the lowest limits of the process's control groups and their ancestors, in version 1 or 2. No limit is infinite.
func readControlGroupLimits(root fs.FS) (cores, memoryBytes float64) {
	cores, memoryBytes = math.Inf(1), math.Inf(1)
	membership, _ := fs.ReadFile(root, "proc/self/cgroup") // Only Linux has it.
	for line := range strings.Lines(string(membership)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		for group := path.Join("/", fields[len(fields)-1]); len(fields) == 3; group = path.Dir(group) {
			readLimit := func(name string, index int) float64 {
				content, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", fields[1], group, name)) // Each version has only its own files.
				if words := strings.Fields(string(content)); index < len(words) {
					if limit, err := strconv.ParseFloat(words[index], 64); err == nil && limit > 0 {
						return limit
					}
				}
				return math.Inf(1)
			}
			if quota := min(readLimit("cpu.max", 0), readLimit("cpu.cfs_quota_us", 0)); !math.IsInf(quota, 1) {
				cores = min(cores, quota/min(readLimit("cpu.max", 1), readLimit("cpu.cfs_period_us", 0)))
			}
			memoryBytes = min(memoryBytes, readLimit("memory.max", 0), readLimit("memory.limit_in_bytes", 0))
			if group == "/" {
				break
			}
		}
	}
	return cores, memoryBytes
}
