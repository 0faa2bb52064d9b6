package loadtest

import (
	"fmt"
	"maps"
	"testing"

	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/testutil"
)

// CheckPromisesExceptStalls returns result.Err(), or nil if stalls are its only violations.
func CheckPromisesExceptStalls(result *report.Report) error {
	remaining := report.Report{Measurements: result.Measurements, Violations: maps.Clone(result.Violations)}
	// Each stall that neither a failover nor an encoder outage explains is one violation.
	if result.Violations[report.RefusesJoinsOnly].Count == result.Stalls-result.FailoverStalls-result.EncoderStalls {
		delete(remaining.Violations, report.RefusesJoinsOnly)
	}
	return remaining.Err()
}

// RequireNoStall fails the test if result has a broken promise or a stall. Only stalls go to testutil.FailUnlessPaused.
func RequireNoStall(t testing.TB, result *report.Report) {
	t.Helper()
	if err := CheckPromisesExceptStalls(result); err != nil {
		t.Errorf("expected no broken promise, got %v\n%v", err, result)
	} else if result.Stalls > 0 {
		testutil.FailUnlessPaused(t, result.Start, result.StallDuration.Max(), fmt.Errorf("expected no stall, got %d\n%v", result.Stalls, result))
	}
}
