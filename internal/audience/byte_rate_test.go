package audience

import (
	"testing"
	"time"
)

func TestByteRateIsDividedOnlyAmongEdgesThatUseItUpTogether(t *testing.T) {
	for name, test := range map[string]struct {
		subject string
		// demands holds, for each edge, the share of the session's byte rate that its clients request.
		demands  []float64
		expected int
	}{
		"five clients on each edge":  {"fan", []float64{0.9, 0.9, 0.9, 0.9, 0.9, 0.9}, 6},
		"the same without a subject": {"", []float64{0.9, 0.9, 0.9, 0.9, 0.9, 0.9}, 6},
		"one client on each edge":    {"fan", []float64{0.3, 0.3, 0.3, 0.3}, 4},
		"a recorder with its audio":  {"fan", []float64{0.9, 0.02, 0}, 1},
		"one player on three edges":  {"fan", []float64{0.11, 0.11, 0.11}, 1},
	} {
		table, edges, identity := NewSubjectTable(), []*Tracker{}, Identity{"token", "final", test.subject, startTime}
		for range test.demands {
			edges = append(edges, newTestTracker())
		}
		var rules Rules
		for second := range 400 {
			now, reports := startTime.Add(time.Duration(second)*time.Second), []Report{}
			for index, edge := range edges {
				record := requestSegment(edge, identity, now)
				divisor := record.GetByteRateDivisor()
				if second > 15 && divisor != test.expected {
					t.Fatalf("%s: expected the divisor %d on edge %d at second %d, got %d", name, test.expected, index, second, divisor)
				}
				record.ObserveByteRateUse(time.Duration(min(test.demands[index], 1/float64(divisor)) * float64(time.Second)))
				edge.Limits.Merge(rules)
				edge.Limits.Expire(now)
				edge.Tick(now)
				reports = append(reports, edge.GetReport())
			}
			rules = table.AddReports(reports, func(string) int { return 1 }, now)
		}
	}
}
