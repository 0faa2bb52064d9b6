package node

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestControlGroupLimitsAreTheLowestOfAllAncestors(t *testing.T) {
	for name, test := range map[string]struct {
		files              map[string]string
		cores, memoryBytes float64
	}{
		"no control groups": {nil, math.Inf(1), math.Inf(1)},
		"version 2": {map[string]string{
			"proc/self/cgroup":             "0::/a/b\n",
			"sys/fs/cgroup/a/b/cpu.max":    "max 100000\n",
			"sys/fs/cgroup/a/cpu.max":      "150000 100000\n",
			"sys/fs/cgroup/a/b/memory.max": "1000000\n",
			"sys/fs/cgroup/a/memory.max":   "max\n",
		}, 1.5, 1e6},
		"version 1 in a container": {map[string]string{
			"proc/self/cgroup":                            "4:memory:/docker/1\n1:cpu,cpuacct:/docker/1\n",
			"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us":  "25000\n",
			"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us": "50000\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes":  "2000000\n",
		}, 0.5, 2e6},
		"version 1 without a quota": {map[string]string{
			"proc/self/cgroup":                    "1:cpu:/\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us":  "-1\n",
			"sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
		}, math.Inf(1), math.Inf(1)},
	} {
		root := fstest.MapFS{}
		for path, content := range test.files {
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		if cores, memoryBytes := readControlGroupLimits(root); cores != test.cores || memoryBytes != test.memoryBytes {
			t.Errorf("%s: expected %g cores and %g bytes, got %g and %g", name, test.cores, test.memoryBytes, cores, memoryBytes)
		}
	}
}
