package watchdog

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// measureHangTime returns the time from the last heartbeat to the verdict, or 0 if there is none within a minute.
// getState returns the state of the edge in each interval, and the share of one CPU that it receives.
func measureHangTime(getState func() (isRunnable bool, cpuShare float64)) time.Duration {
	var current silence
	for elapsed, cpuTime := time.Duration(0), time.Duration(0); elapsed < time.Minute; {
		interval := current.getSampleDelay()
		isRunnable, cpuShare := getState()
		elapsed, cpuTime = elapsed+interval, cpuTime+time.Duration(cpuShare*float64(interval))
		if current.addSample(sample{isRunnable, cpuTime}) {
			return elapsed
		}
	}
	return 0
}

func TestOnlyTimeWithoutAWaitForACPUCounts(t *testing.T) {
	for name, testCase := range map[string]struct {
		isRunnable bool
		cpuShare   float64
		expected   time.Duration
	}{
		"stopped or deadlocked":    {false, 0, Timeout},
		"spinning":                 {true, 1, Timeout},
		"spinning on eight CPUs":   {true, 8, Timeout},
		"spinning on a tenth":      {true, 0.1, firstSampleDelay + 10*(Timeout-firstSampleDelay)},
		"waiting for a CPU always": {true, 0, 0},
	} {
		if actual := measureHangTime(func() (bool, float64) { return testCase.isRunnable, testCase.cpuShare }); actual != testCase.expected {
			t.Errorf("%s: expected the verdict after %v, got %v", name, testCase.expected, actual)
		}
	}
}

func TestVerdictIsNeverEarlierThanTimeout(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		actual := measureHangTime(func() (bool, float64) {
			return rapid.Bool().Draw(t, "isRunnable"), rapid.Float64Range(0.01, 32).Draw(t, "cpuShare")
		})
		if actual < Timeout {
			t.Fatalf("expected the verdict after at least %v, got %v", Timeout, actual)
		}
	})
}
