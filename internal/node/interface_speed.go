package node

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// readInterfaceSpeed returns the total bits a second of the machine's connected network adapters.
// It returns 0 if one of them has no known speed, as in most virtual machines, and outside Linux.
func readInterfaceSpeed() int64 {
	var total int64
	devicePaths, _ := filepath.Glob("/sys/class/net/*/device") // The pattern is valid.
	for _, devicePath := range devicePaths {
		content, err := os.ReadFile(filepath.Join(filepath.Dir(devicePath), "speed"))
		if err != nil {
			continue // The adapter is down.
		}
		megabitsPerSecond, _ := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 32)
		if megabitsPerSecond <= 0 {
			return 0
		}
		total += megabitsPerSecond * 1e6
	}
	return total
}
