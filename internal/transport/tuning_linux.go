package transport

import (
	"os"
	"strconv"
)

// envInt reads an experimental switch. The switches exist to measure each trade-off by itself.
func envInt(name string, value int) int {
	if v, err := strconv.Atoi(os.Getenv("TUNE_" + name)); err == nil {
		return v
	}
	return value
}

var tuning = struct {
	copy, rr                 bool
	wake, hold, batch, yield int
}{envInt("COPY", 0) == 1, envInt("RR", 0) == 1, envInt("WAKE", waitersPerTurn), envInt("HOLD", 1), envInt("BATCH", recordsPerWrite), envInt("YIELD", 1)}
