package loadtest

import (
	"maps"

	"github.com/segrelay/segrelay/internal/loadgen/report"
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
