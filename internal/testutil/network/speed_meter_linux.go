package network

import (
	"crypto/sha512"
	"time"

	"golang.org/x/sys/unix"
)

// smoothingUnitCount units of work take about 20 ms.
const smoothingUnitCount = 4000

// speedMeter times a fixed unit of work. A virtual CPU needs up to twice as long for it while another tenant uses the same core.
type speedMeter struct {
	// unitTime is a moving average in nanoseconds, without the units that were interrupted.
	unitTime float64
	input    [2048]byte
}

func newSpeedMeter() *speedMeter {
	m := &speedMeter{unitTime: float64(50 * time.Microsecond)}
	for range 8 * smoothingUnitCount {
		m.runUnit()
	}
	return m
}

func (m *speedMeter) runUnit() {
	start := time.Now()
	m.input[0] = sha512.Sum512(m.input[:])[0] + byte(unix.Getppid())
	if elapsed := float64(time.Since(start)); elapsed < 2.5*m.unitTime {
		m.unitTime += (elapsed - m.unitTime) / smoothingUnitCount
	}
}
