package audience

import (
	"maps"
	"testing"
	"time"
)

func TestOriginsWithDifferentDelaysEndTheSameOfTwoSimultaneousSessions(t *testing.T) {
	edges, origins := []*Tracker{newTestTracker(), newTestTracker()}, []*SubjectTable{NewSubjectTable(), NewSubjectTable()}
	rules := Rules{}
	for second := range 10 {
		for edgeIndex, edge := range edges {
			joinTime := startTime.Add(time.Duration(edgeIndex) * 10 * time.Millisecond)
			now := joinTime.Add(time.Duration(second) * time.Second)
			requestSegment(edge, Identity{[]string{"older", "newer"}[edgeIndex], "final", "fan", joinTime}, now)
			edge.Tick(now)
			for originIndex, origin := range origins {
				delay := map[bool]time.Duration{false: 80 * time.Millisecond}[originIndex == edgeIndex]
				maps.Copy(rules, origin.AddReports([]Report{edge.GetReport()}, func(string) int { return 1 }, now.Add(delay)))
			}
		}
	}
	if _, isEnded := rules[edges[0].Find("older").Keys.id]; !isEnded || len(rules) != 1 {
		t.Errorf("expected one rule, for the older session, got %v", rules)
	}
}

func TestNewLimitIgnoresAnOverlapThatEndedBeforeIt(t *testing.T) {
	for lastSecond, expectedCount := range map[int]int{10: 0, 40: 1} {
		edge, table, rules := newTestTracker(), NewSubjectTable(), Rules{}
		for second := range 40 {
			now := startTime.Add(time.Duration(second) * time.Second)
			if requestSegment(edge, Identity{"older", "final", "fan", startTime}, now); second >= 2 && second <= lastSecond {
				requestSegment(edge, Identity{"newer", "final", "fan", startTime.Add(2 * time.Second)}, now)
			}
			edge.Tick(now)
			maps.Copy(rules, table.AddReports([]Report{edge.GetReport()}, func(string) int { return second / 25 }, now))
		}
		if len(rules) != expectedCount {
			t.Errorf("second session until %d s, limit from 25 s: expected %d rules, got %v", lastSecond, expectedCount, rules)
		}
	}
}

func TestHeldRequestOfAReloadedPageIsNoOverlap(t *testing.T) {
	edge, table := newTestTracker(), NewSubjectTable()
	for second := range 30 {
		now := startTime.Add(time.Duration(second) * time.Second)
		if second <= 10 {
			requestSegment(edge, Identity{"before", "final", "fan", startTime}, now)
		} else {
			requestSegment(edge, Identity{"after", "final", "fan", startTime.Add(11 * time.Second)}, now)
		}
		if second > 10 && second <= 16 {
			edge.Find("before").ObserveWait(now)
		}
		edge.Tick(now)
		if rules := table.AddReports([]Report{edge.GetReport()}, func(string) int { return 1 }, now); len(rules) > 0 {
			t.Fatalf("second %d: expected no rule, got %v", second, rules)
		}
	}
}
