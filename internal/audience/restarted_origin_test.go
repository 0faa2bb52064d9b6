package audience

import (
	"maps"
	"testing"
	"time"
)

// An edge reports a closed session until it is idle.
func TestRestartedOriginIgnoresAnOverlapThatEndedBeforeItsStart(t *testing.T) {
	const restartSecond = 12
	for lastSecond, expectedCount := range map[int]int{restartSecond - 2: 0, 20: 1} {
		edge, table, rules := newTestTracker(), NewSubjectTable(), Rules{}
		for second := range 20 {
			now := startTime.Add(time.Duration(second) * time.Second)
			if requestSegment(edge, Identity{"older", "final", "fan", startTime}, now); second >= 2 && second <= lastSecond {
				requestSegment(edge, Identity{"newer", "final", "fan", startTime.Add(2 * time.Second)}, now)
			}
			if edge.Tick(now); second >= restartSecond {
				maps.Copy(rules, table.AddReports([]Report{edge.GetReport()}, func(string) int { return 1 }, now))
			}
		}
		if len(rules) != expectedCount {
			t.Errorf("second session until %d s: expected %d rules, got %v", lastSecond, expectedCount, rules)
		}
	}
}
