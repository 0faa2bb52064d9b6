package admission

import (
	"math"
	"testing"
)

func TestReserveIsWhatArrivalsMayAddToTheJoinLimit(t *testing.T) {
	demand := Demand{ByteRate: 100_000, RequestRate: 2}
	for name, test := range map[string]struct {
		limits             Limits
		linkRate, workRate float64
	}{
		"max_viewers":   {Limits{MaxViewers: 40, ReserveRatio: 1}, math.Inf(1), 1e15},
		"max_bandwidth": {Limits{MaxBitsPerSecond: 80e6, ReserveRatio: 0.1}, math.Inf(1), 1e15},
		"link":          {Limits{IsMeasured: true, ReserveRatio: 1}, 20e6, 1e15},
		"CPU":           {Limits{IsMeasured: true, ReserveRatio: 0.5}, math.Inf(1), 20e6},
	} {
		c := NewController(test.limits)
		budget := Budget{Cores: test.workRate, Costs: Costs{Byte: 1, Request: requestCostBytes}, LinkRate: test.linkRate}
		c.latest.Store(&snapshot{Measurements: Measurements{Budget: budget, JoinBudget: budget}})
		for c.AdmitJoin(Claim{Demand: demand}) {
		}
		actual, arrivalCount := c.GetReserve().CountFitting(c.GetViewerDemand()), 0.0
		for c.AdmitWatching(Claim{Demand: demand}) {
			arrivalCount++
		}
		if test.limits.IsMeasured {
			actual /= measuredReserveRatio
		}
		if !(math.Abs(actual-arrivalCount) <= 1) {
			t.Errorf("%s: expected a reserve for %v viewers, got %v", name, arrivalCount, actual)
		}
	}
}
