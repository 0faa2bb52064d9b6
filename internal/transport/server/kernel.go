package server

import (
	"io/fs"
	"slices"
	"strconv"
	"strings"
)

// kernelSettings lists the settings of deploy/debian/60-segrelay.conf.
var kernelSettings = []struct{ key, value string }{
	{"net.ipv4.tcp_allowed_congestion_control", "reno cubic bbr"},
	{"net.ipv4.tcp_slow_start_after_idle", "0"},
	{"net.ipv4.tcp_tso_rtt_log", "20"},
	{"net.core.somaxconn", "16384"},
	{"net.ipv4.tcp_max_syn_backlog", "16384"},
}

// ListMissingKernelSettings returns the keys of the packaged kernel settings that are not in force.
// sysctl is /proc/sys. A key that the kernel lacks is listed with a remark, because no file can set it.
func ListMissingKernelSettings(sysctl fs.FS) (keys []string) {
	for _, setting := range kernelSettings {
		actual, err := fs.ReadFile(sysctl, strings.ReplaceAll(setting.key, ".", "/"))
		if err != nil {
			keys = append(keys, setting.key+" (not in this kernel)")
		} else if !isSufficient(strings.TrimSpace(string(actual)), setting.value) {
			keys = append(keys, setting.key)
		}
	}
	return keys
}

// isSufficient reports whether actual is at least a positive number expected, or else has its last word.
func isSufficient(actual, expected string) bool {
	if minimum, _ := strconv.Atoi(expected); minimum > 0 {
		number, _ := strconv.Atoi(actual)
		return number >= minimum
	}
	return slices.Contains(strings.Fields(actual), expected[strings.LastIndexByte(expected, ' ')+1:])
}
